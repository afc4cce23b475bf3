#include "testbed/simulator/simulated_daemon.hpp"

#include <nlohmann/json.hpp>

#include "testbed/baselines/full_rank_only.hpp"
#include "testbed/workload/client_paths.hpp"

namespace rankcast::testbed {

SimulatedDaemon::SimulatedDaemon(SimulationContext& context, size_t host_index, RunRecord& record)
    : SimulatedProcess(context, host_index),
      record_(&record),
      meter_(record.nodes[host_index], record.series) {
  record.nodes[host_index].node_index = host_index;
}

std::vector<std::string> SimulatedDaemon::list_quarantined_addresses() const {
  std::vector<std::string> addresses;
  for (const nlohmann::json& neighbor : get_status().value("neighbors", nlohmann::json::array())) {
    if (neighbor.at("state") == "quarantined") addresses.push_back(neighbor.at("address"));
  }
  return addresses;
}

MetricList SimulatedDaemon::get_metrics() const {
  MetricList metrics;
  if (origin_) origin_->collect_metrics(metrics);
  if (baseline_router_) baseline_router_->collect_metrics(metrics);
  if (router_) router_->get_worker(0).collect_metrics(metrics);
  return metrics;
}

nlohmann::json SimulatedDaemon::get_status() const {
  if (origin_) return origin_->get_status();
  return router_ ? router_->get_status() : nlohmann::json::object();
}

uint64_t SimulatedDaemon::record_metrics() {
  return meter_.update_metrics(get_context().get_time_s(), get_metrics());
}

Node* SimulatedDaemon::create_node() {
  meter_.reset_counters();
  const Result<Node*> node =
      get_host().role == HostRole::kOrigin
          ? create_origin()
          : create_router().map([this](Node* router) { return add_tcp_model(*router); });
  if (!node) {
    record_->unscheduled_exits.push_back(
        fmt::format("{}: {}", get_context().scenario->get_host_name(get_host_index()), node.error().message));
  }
  return node.value_or(nullptr);
}

void SimulatedDaemon::destroy_node() {
  record_metrics();
  origin_.reset();
  router_.reset();
  baseline_router_.reset();
}

Result<Node*> SimulatedDaemon::create_origin() {
  SimulationContext& context = get_context();
  const Scenario& scenario = *context.scenario;
  OriginOptions options;
  options.faces = make_simulated_face_options(context, Role::kOrigin, get_host_id(), get_start_count());
  options.get_unix_time = [this](TimePoint now) {
    return static_cast<uint64_t>(std::max(now.time_since_epoch() + get_clock_offset(), Duration()) / 1us);
  };
  options.trust_store = context.node_trust_store;
  options.peers = context.list_peers(get_host_index());
  options.store_directory = kSimulatedStoreDirectory;
  options.origin_count =
      static_cast<uint16_t>(std::ranges::count(scenario.hosts, HostRole::kOrigin, &ScenarioHost::role));
  options.label = scenario.get_host_name(get_host_index());
  options.name_prefixes.clear();
  for (const ContentGroup& content : scenario.contents) {
    if (std::ranges::count(content.origin_host_indices, get_host_index()) > 0) {
      options.name_prefixes.push_back(content.name_prefix);
    }
  }
  if (get_host().cache_bytes > 0) options.cache_size_bytes = get_host().cache_bytes;
  if (context.options.configure_origin) context.options.configure_origin(get_host_index(), options);

  auto origin = OriginNode::open(std::move(options), disk_, context.network.get_executor(get_host_id()));
  RANKCAST_RETURN_IF_ERROR(origin);
  origin_ = std::move(*origin);
  return origin_.get();
}

Result<Node*> SimulatedDaemon::create_router() {
  SimulationContext& context = get_context();
  RouterOptions options;
  options.faces = make_simulated_face_options(context, Role::kRouter, get_host_id(), get_start_count());
  options.faces.member_id = make_simulated_face_options(context, Role::kRouter, get_host_id(), 0).node_id;
  options.faces.probe_clock = ProbeClock(get_clock_offset());
  options.cache_size_bytes = get_host().cache_bytes;
  options.egress_limit_bps = get_host().egress_limit_bps;
  if (get_host().disk_cache_bytes > 0)
    options.disk_cache = {&disk_, &context.network.get_executor(get_host_id()), "/cache",
                          get_host().disk_cache_bytes};
  if (const std::optional<size_t> area_index = get_host().service_area_index) {
    options.discovery = {
        context.network.get_address(get_host_id()),
        list_client_prefixes(
            get_host(),
            IpPrefix::from_ipv4(get_block_address(get_address_block(*area_index)), kAddressBlockLength))};
  }
  if (const RouterService service = context.scenario->run.service; service != RouterService::kDefault)
    options.service_policy =
        service == RouterService::kOrdered ? ServicePolicy::kOrdered : ServicePolicy::kEqual;
  if (context.scenario->run.baseline == Baseline::kFullRankOnly)
    options.faces.hooks.edit_interest = require_full_rank;
  for (const Fault& fault : context.scenario->faults) {
    if (fault.action == FaultAction::kCorruptPayload &&
        std::ranges::count(fault.host_indices, get_host_index()) > 0) {
      options.faces.hooks.wrap_source = [this](auto source) {
        return make_corrupting_source(std::move(source), corruption_);
      };
    }
  }
  if (context.options.configure_router) context.options.configure_router(get_host_index(), options);

  if (const Baseline baseline = context.scenario->run.baseline; uses_baseline_router(baseline)) {
    baseline_router_ = std::make_unique<BaselineRouter>(baseline, options.faces, context.node_trust_store,
                                                        context.list_peers(get_host_index()));
    return baseline_router_.get();
  }
  auto router = Router::create(options, context.node_trust_store);
  RANKCAST_RETURN_IF_ERROR(router);
  router_ = std::move(*router);
  router_->set_peers(context.list_peers(get_host_index()));
  return &router_->get_worker(0);
}

}  // namespace rankcast::testbed
