#include "testbed/simulator/simulation.hpp"

#include <utility>

#include "testbed/simulator/origin_disks.hpp"

namespace rankcast::testbed {
namespace {

/// Every scheduled action ends a window of the network, so clients are launched in batches and wait for their
/// arrival times. See journal/simulator.md.
constexpr Duration kLaunchInterval = 100ms;

}  // namespace

Simulation::Simulation(const Scenario& scenario, SimulationOptions options)
    : context_(scenario, std::move(options)),
      fault_state_(scenario),
      published_counts_(scenario.contents.size()) {
  record_.back_end = BackEnd::kSimulate;
  record_.seed = scenario.seed;
  record_.nodes.resize(fault_state_.get_node_count());
  record_.clients.resize(scenario.hosts.size() - record_.nodes.size());
  finished_progress_.client_count = record_.clients.size();
  while (daemons_.size() < record_.nodes.size()) daemons_.emplace_back(context_, daemons_.size(), record_);
  for (ClientRecord& client : record_.clients)
    clients_.emplace_back(context_, daemons_.size() + clients_.size(), client);
  for (size_t index = 0; index < scenario.objects.size(); ++index) {
    if (scenario.contents[scenario.objects[index].content_index].timed_publish)
      publishers_.emplace_back(context_, index);
  }
}

Result<> Simulation::run_setup() {
  if (context_.network_options.payload_mode == PayloadMode::kOmitted && needs_payload(*context_.scenario)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the payload cannot be omitted: a router has disk_cache_mib, or a fault corrupts the "
                      "payload or restarts a client with a file output");
  }
  RANKCAST_RETURN_IF_ERROR(pack_trees(context_));
  RANKCAST_RETURN_IF_ERROR(import_initial_contents(context_, daemons_));
  for (SimulatedDaemon& daemon : daemons_) daemon.launch_process();
  if (!record_.unscheduled_exits.empty())
    return make_error(ErrorCode::kInvalidArgument, "{}", record_.unscheduled_exits[0]);
  wait_for_routing();
  RANKCAST_RETURN_IF_ERROR(warm_caches());

  for (SimulatedDaemon& daemon : daemons_) daemon.record_metrics();
  update_link_totals();
  take_origin_bytes();
  context_.time_zero = get_network().get_time();
  get_network().start_measurement();
  schedule_faults(list_fault_events(*context_.scenario));
  schedule_workload();
  record_samples();
  return {};
}

const RunRecord& Simulation::run_to_end() {
  const TimePoint end_time = context_.time_zero + context_.scenario->run.timeout;
  get_network().run_until([this] { return is_workload_finished(); },
                          std::max(end_time - get_network().get_time(), Duration()));
  finish_record();
  const auto is_replicating = [this](const NodeRecord& node) {
    return sum_metric(daemons_[node.node_index].get_metrics(), "rankcast_origin_replication_backlog") > 0;
  };
  for (Duration wait{};
       wait < context_.options.replication_timeout && std::ranges::any_of(record_.nodes, is_replicating);
       wait += 1s)
    get_network().run_for(1s);
  get_network().run_for(context_.options.drain_time);
  for (NodeRecord& node : record_.nodes) {
    node.residual_pending_entries =
        static_cast<uint64_t>(sum_metric(daemons_[node.node_index].get_metrics(), "rankcast_pit_entries"));
  }

  if (context_.network_options.payload_mode == PayloadMode::kOmitted) {
    record_.notes.emplace_back(
        "Payload bytes were omitted: packets carry real coefficients and count at full size, but no content "
        "was hashed, compared or written to a file.");
  }
  if (context_.scenario->has_blocked_udp()) record_.notes.emplace_back(kTcpModelNote);
  record_.notes.push_back(fmt::format("Trace hash {:016x}, with a timer resolution of {} us.",
                                      get_network().get_trace_hash(),
                                      context_.network_options.timer_resolution / 1us));
  return record_;
}

SimulatedProcess& Simulation::get_process(size_t host_index) {
  if (host_index < daemons_.size()) return daemons_[host_index];
  return get_client(host_index);
}

void Simulation::wait_for_routing() {
  // A step is long enough for a handshake that loses several packets.
  Duration step = 1s;
  for (const ScenarioLink& link : context_.scenario->links) {
    if (link.downstream_host_index < daemons_.size())
      step = std::max(step, 20 * link.parameters.downlink.delay);
  }
  const Duration timeout = get_network().get_elapsed_time() + context_.scenario->run.setup_timeout;
  for (double previous_size = -1; get_network().get_elapsed_time() < timeout;) {
    get_network().run_for(std::min(step, timeout - get_network().get_elapsed_time()));
    double table_size = 0;
    for (const SimulatedDaemon& daemon : daemons_) {
      const MetricList metrics = daemon.get_metrics();
      for (const char* name :
           {"rankcast_routing_neighbors", "rankcast_routing_reachable_origins", "rankcast_catalog_names"}) {
        table_size += sum_metric(metrics, name);
      }
    }
    if (std::exchange(previous_size, table_size) == table_size) return;
  }
  record_.notes.emplace_back("Routing was still changing at setup_timeout_s.");
}

void Simulation::schedule_workload() {
  const Scenario& scenario = *context_.scenario;
  for (SimulatedClient& client : clients_) {
    const Duration arrival_time = scenario.hosts[client.get_record().client_index].fetch.arrival_time;
    get_network().schedule_action(context_.time_zero + arrival_time - (arrival_time % kLaunchInterval),
                                  [this, &client] {
                                    if (has_ended_) return;
                                    active_clients_.push_back(&client);
                                    client.launch_process();
                                  });
  }
  for (SimulatedPublisher& publisher : publishers_) {
    const ContentGroup& content =
        scenario.contents[scenario.objects[publisher.get_record().object_index].content_index];
    get_network().schedule_action(context_.time_zero + content.timed_publish->start_time, [this, &publisher] {
      if (has_ended_) return;
      active_publishers_.push_back(&publisher);
      publisher.start_publish();
    });
  }
}

void Simulation::record_samples() {
  if (has_ended_) return;
  for (SimulatedDaemon& daemon : daemons_) daemon.record_metrics();
  record_.series.add_value(Series::kOriginBytesSent, context_.get_time_s(),
                           static_cast<double>(take_origin_bytes()));
  uint64_t active_bytes = 0;
  for (SimulatedClient* client : active_clients_) {
    client->record_counters(get_network().get_time());
    for (const InterfaceRecord& interface : client->get_record().interfaces) {
      (client->is_finished() ? finished_progress_.received_bytes : active_bytes) += interface.bytes_received;
    }
    if (client->is_finished()) client->finish_record(record_.series);
  }
  finished_progress_.finished_count +=
      std::erase_if(active_clients_, std::mem_fn(&SimulatedClient::is_finished));

  if (context_.options.handle_progress) {
    RunProgress progress = finished_progress_;
    progress.time_s = context_.get_time_s();
    progress.active_count = active_clients_.size();
    progress.received_bytes += active_bytes;
    context_.options.handle_progress(progress);
  }
  get_network().schedule_action(get_network().get_time() + from_seconds(kSeriesIntervalS),
                                [this] { record_samples(); });
}

uint64_t Simulation::take_origin_bytes() {
  const Scenario& scenario = *context_.scenario;
  uint64_t total_bytes = 0;
  for (size_t host_index = 0; host_index < daemons_.size(); ++host_index) {
    if (scenario.hosts[host_index].role != HostRole::kOrigin) continue;
    for (const size_t index : scenario.list_host_links(host_index)) {
      const Direction direction =
          scenario.links[index].upstream_host_index == host_index ? Direction::kDownlink : Direction::kUplink;
      total_bytes += get_network().get_link_model(to_link_id(index), direction).get_counters().bytes_sent;
    }
  }
  return total_bytes - std::exchange(origin_bytes_, total_bytes);
}

void Simulation::collect_finished_publishes() {
  const Scenario& scenario = *context_.scenario;
  finished_publish_count_ += std::erase_if(active_publishers_, [&](const SimulatedPublisher* publisher) {
    const PublishRecord& publish = publisher->get_record();
    const size_t content_index = scenario.objects[publish.object_index].content_index;
    if (publish.outcome == Outcome::kSuccess &&
        ++published_counts_[content_index] == scenario.contents[content_index].count) {
      schedule_faults(list_fault_events(scenario, content_index, from_seconds(publish.end_s)));
    }
    return publish.outcome != Outcome::kUnfinished;
  });
}

bool Simulation::is_workload_finished() {
  collect_finished_publishes();
  while (first_unfinished_client_index_ < clients_.size() &&
         clients_[first_unfinished_client_index_].is_finished()) {
    ++first_unfinished_client_index_;
  }
  return first_unfinished_client_index_ == clients_.size() && finished_publish_count_ == publishers_.size();
}

void Simulation::update_link_totals() {
  const Scenario& scenario = *context_.scenario;
  std::map<size_t, NodeRecord> totals;
  for (size_t host_index = 0; host_index < scenario.hosts.size(); ++host_index) {
    for (const auto& [index, id] : context_.links.list_upstream_links(host_index)) {
      for (const Direction direction : kDirections) {
        const LinkCounters& counters = get_network().get_link_model(id, direction).get_counters();
        add_node_traffic(scenario, {index, direction}, counters.bytes_sent, counters.bytes_delivered, totals);
      }
    }
  }
  for (NodeRecord& node : record_.nodes) {
    for (const auto counter : kNodeByteCounters)
      node.*counter = totals[node.node_index].*counter - node.*counter;
  }
}

void Simulation::finish_record() {
  record_samples();
  has_ended_ = true;
  record_.end_s = context_.get_time_s();
  update_link_totals();
  for (ClientRecord& client : record_.clients) {
    for (const auto& [index, id] : context_.links.list_upstream_links(client.client_index)) {
      const LinkCounters& counters = get_network().get_link_model(id, Direction::kDownlink).get_counters();
      add_client_traffic(*context_.scenario, index, counters.bytes_sent, counters.bytes_delivered, client);
    }
  }
  for (size_t index = 0; index < context_.scenario->shared_links.size(); ++index)
    record_.shared_links.push_back({get_network().get_hop_load(index, Direction::kDownlink), index});
  for (SimulatedClient* client : active_clients_) client->finish_record(record_.series);
  for (const SimulatedPublisher& publisher : publishers_) record_.publishes.push_back(publisher.get_record());
}

Result<RunRecord> simulate_scenario(const Scenario& scenario, SimulationOptions options) {
  Simulation simulation(scenario, std::move(options));
  RANKCAST_RETURN_IF_ERROR(simulation.run_setup());
  return simulation.run_to_end();
}

}  // namespace rankcast::testbed
