#include "testbed/report/capacity_model.hpp"

#include <algorithm>

#include "testbed/report/cache_fills.hpp"
#include "testbed/report/flow_network.hpp"

namespace rankcast::testbed {
namespace {

/// Stands for an unlimited rate, which flow arithmetic cannot represent.
constexpr double kMaxCapacityBps = 1e13;

/// A modelled fetch that takes longer than this multiple of timeout_s after the last fault never completes.
constexpr int kHorizonFactor = 10;

Capacity get_capacity(const DirectionParameters& direction, Duration time, double rate_factor,
                      PrivateLinkShare share = PrivateLinkShare::kAll) {
  const size_t flow_count =
      1 + (share == PrivateLinkShare::kFair ? direction.tcp_flows.get_active_count(time) : 0);
  const double rate_bps = rate_factor > 0 ? direction.get_capacity_bps(time, rate_factor) : 0;
  return {std::clamp(rate_bps / static_cast<double>(flow_count), 0.0, kMaxCapacityBps),
          std::min(direction.rate_cycle.get_next_change(time), direction.tcp_flows.get_next_change(time))};
}

/// One interface of a client.
struct AccessPath {
  double capacity_bps = 0;           ///< Of the access link and the shared link.
  std::vector<SinkArc> egress_arcs;  ///< One per usable router.
};

}  // namespace

/// Maximum flows through the origins and routers, while none of their links changes.
class CapacityModel::Backbone {
 public:
  Backbone(const CapacityModel& capacities, Duration time)
      : scenario_(capacities.scenario_),
        faults_(&capacities.faults_),
        cache_fills_(capacities.cache_fills_.get()),
        version_(faults_->get_backbone_version()),
        network_(faults_->get_node_count()) {
    std::map<size_t, std::vector<size_t>> egress_users;  // The links that cross each egress link.
    for (size_t node_index = 0; node_index < faults_->get_node_count(); ++node_index) {
      for (const size_t link_index : scenario_->hosts[node_index].link_indices) {
        const ScenarioLink& link = scenario_->links[link_index];
        if (link.downstream_host_index != node_index) break;
        if (!faults_->is_link_usable(link_index)) continue;
        if (link.egress_link_index) {
          egress_users[*link.egress_link_index].push_back(link_index);
        } else {
          add_downlink(link_index, link.upstream_host_index, time, capacities.share_, kMaxCapacityBps);
        }
        add_direction(node_index, link.upstream_host_index,
                      get_capacity(link.parameters.uplink, time, faults_->get_link_rate_factor(link_index)));
      }
    }
    for (const auto& [egress_index, link_indices] : egress_users) {
      const SharedLink& egress = scenario_->shared_links[egress_index];
      const Capacity capacity =
          get_capacity(egress.parameters.downlink, time, faults_->get_shared_link_rate_factor(egress_index),
                       capacities.share_);
      next_change_ = std::min(next_change_, capacity.end_time);
      const size_t vertex_index = network_.add_vertex();
      network_.add_arc(egress.router_index, vertex_index, capacity.rate_bps);
      // In a crowd, each neighbor needs its own copy.
      const size_t copy_count = capacities.share_ == PrivateLinkShare::kFair ? link_indices.size() : 1;
      for (const size_t link_index : link_indices)
        add_downlink(link_index, vertex_index, time, capacities.share_,
                     capacity.rate_bps / static_cast<double>(copy_count));
    }
  }

  [[nodiscard]] Duration get_next_change() const { return next_change_; }
  [[nodiscard]] bool is_valid_at(Duration time) const {
    return time < next_change_ && version_ == faults_->get_backbone_version();
  }

  double compute_node_flow_bps(size_t content_index, size_t node_index) {
    return get_content_flows(content_index).get_node_flow_bps(node_index);
  }

  double compute_flow_bps(size_t content_index, std::span<const AccessPath> paths) {
    ContentFlows& flows = get_content_flows(content_index);
    double access_capacity = 0;
    double min_node_flow = kInfinity;
    for (const AccessPath& path : paths) {
      double best_node_flow = 0;
      for (const SinkArc& arc : path.egress_arcs) {
        best_node_flow =
            std::max(best_node_flow, std::min(flows.get_node_flow_bps(arc.vertex_index), arc.capacity));
      }
      if (best_node_flow <= 0) continue;
      access_capacity += path.capacity_bps;
      min_node_flow = std::min(min_node_flow, best_node_flow);
    }
    // Any other cut separates all routers of a path from the origins, so its capacity is at least
    // min_node_flow.
    return access_capacity <= min_node_flow ? access_capacity : compute_path_flow_bps(flows.network, paths);
  }

 private:
  struct ContentFlows {
    FlowNetwork network;
    std::vector<std::optional<double>> node_flows;  ///< The maximum flow into each node alone.

    double get_node_flow_bps(size_t node_index) {
      std::optional<double>& flow_bps = node_flows[node_index];
      if (!flow_bps) flow_bps = network.compute_max_flow({{{node_index, kMaxCapacityBps}}});
      return *flow_bps;
    }
  };

  static double compute_path_flow_bps(FlowNetwork& network, std::span<const AccessPath> paths) {
    const FlowNetwork::Size backbone_size = network.get_size();
    std::map<size_t, size_t> egress_vertices;  // By router.
    std::vector<SinkArc> sink_arcs;
    for (const AccessPath& path : paths) {
      sink_arcs.push_back({network.add_vertex(), path.capacity_bps});
      for (const SinkArc& arc : path.egress_arcs) {
        const auto [egress, is_new] = egress_vertices.try_emplace(arc.vertex_index);
        if (is_new) {
          egress->second = network.add_vertex();
          network.add_arc(arc.vertex_index, egress->second, arc.capacity);
        }
        network.add_arc(egress->second, sink_arcs.back().vertex_index, kInfinity);
      }
    }
    const double flow_bps = network.compute_max_flow(sink_arcs);
    network.shrink_to(backbone_size);
    return flow_bps;
  }

  void add_downlink(size_t link_index, size_t tail_index, Duration time, PrivateLinkShare share,
                    double max_rate_bps) {
    const ScenarioLink& link = scenario_->links[link_index];
    Capacity capacity =
        get_capacity(link.parameters.downlink, time, faults_->get_link_rate_factor(link_index), share);
    capacity.rate_bps = std::min(capacity.rate_bps, max_rate_bps * (1 - link.parameters.downlink.loss_rate)) *
                        faults_->get_downlink_delivery_ratio(link_index);
    add_direction(tail_index, link.downstream_host_index, capacity);
  }

  void add_direction(size_t tail_index, size_t head_index, const Capacity& capacity) {
    if (scenario_->hosts[head_index].role != HostRole::kRouter) return;
    network_.add_arc(tail_index, head_index, capacity.rate_bps);
    next_change_ = std::min(next_change_, capacity.end_time);
  }

  ContentFlows& get_content_flows(size_t content_index) {
    if (const auto found = contents_.find(content_index); found != contents_.end()) return found->second;
    ContentFlows flows{network_, std::vector<std::optional<double>>(faults_->get_node_count())};
    for (const size_t origin_index : scenario_->contents[content_index].origin_host_indices)
      flows.network.add_source(origin_index);
    if (cache_fills_ != nullptr) {
      for (const size_t router_index : cache_fills_->list_holders(content_index))
        flows.network.add_source(router_index);
    }
    return contents_.emplace(content_index, std::move(flows)).first->second;
  }

  const Scenario* scenario_;
  const FaultState* faults_;
  const CacheFills* cache_fills_;
  uint64_t version_;
  FlowNetwork network_;
  Duration next_change_ = Duration::max();
  std::map<size_t, ContentFlows> contents_;
};

std::vector<FaultEvent> list_fault_events(const Scenario& scenario, const RunRecord& record) {
  std::vector<FaultEvent> events = list_fault_events(scenario);
  std::vector<PublishRecord> publishes = record.publishes;
  std::ranges::sort(publishes, {}, &PublishRecord::end_s);
  std::vector<size_t> published_counts(scenario.contents.size());
  for (const PublishRecord& publish : publishes) {
    if (publish.outcome != Outcome::kSuccess) continue;
    const size_t content_index = scenario.objects[publish.object_index].content_index;
    if (++published_counts[content_index] != scenario.contents[content_index].count) continue;
    std::ranges::copy(list_fault_events(scenario, content_index, from_seconds(publish.end_s)),
                      std::back_inserter(events));
  }
  std::ranges::stable_sort(events, {}, &FaultEvent::time);
  return events;
}

CapacityModel::CapacityModel(const Scenario& scenario, const RunRecord& record, PrivateLinkShare share,
                             RouterCaches caches)
    : scenario_(&scenario),
      share_(share),
      faults_(scenario),
      events_(list_fault_events(scenario, record)),
      publish_times_(scenario.objects.size()),
      egress_delivery_ratios_(scenario.shared_links.size(), 1) {
  for (size_t index = 0; index < scenario.objects.size(); ++index) {
    if (scenario.contents[scenario.objects[index].content_index].timed_publish)
      publish_times_[index] = Duration::max();
  }
  for (const PublishRecord& publish : record.publishes) {
    if (publish.outcome == Outcome::kSuccess)
      publish_times_[publish.object_index] = from_seconds(publish.end_s);
  }
  if (caches == RouterCaches::kFilled) cache_fills_ = std::make_unique<CacheFills>(scenario, publish_times_);
}

CapacityModel::~CapacityModel() = default;

void CapacityModel::sweep_timeline(const std::function<bool(Duration)>& advance_to) {
  Duration time{};
  const auto sweep_to = [&](Duration end_time) {
    while (time < end_time) {
      if (!backbone_ || !backbone_->is_valid_at(time)) backbone_ = std::make_unique<Backbone>(*this, time);
      time = std::min(end_time, backbone_->get_next_change());
      if (cache_fills_) time = std::min(time, cache_fills_->start_interval(*this));
      if (!advance_to(time)) return false;
      if (cache_fills_ && cache_fills_->finish_interval(time)) backbone_.reset();
    }
    return true;
  };
  for (const FaultEvent& event : events_) {
    if (!sweep_to(event.time)) return;
    faults_.apply_event(event);
    if (scenario_->faults[event.fault_index].action == FaultAction::kAddLoss) update_egress_delivery_ratios();
    if (cache_fills_) cache_fills_->clear_crashed_caches(faults_);
  }
  sweep_to(time + kHorizonFactor * scenario_->run.timeout);
}

Capacity CapacityModel::get_access_capacity(size_t link_index, Duration time) const {
  return get_capacity(scenario_->links[link_index].parameters.downlink, time,
                      faults_.get_link_rate_factor(link_index), share_);
}

Capacity CapacityModel::get_shared_capacity(std::optional<size_t> shared_link_index, Duration time) const {
  if (!shared_link_index) return {.rate_bps = kMaxCapacityBps};
  Capacity capacity = get_capacity(scenario_->shared_links[*shared_link_index].parameters.downlink, time,
                                   faults_.get_shared_link_rate_factor(*shared_link_index));
  capacity.rate_bps *= get_egress_delivery_ratio(shared_link_index);
  return capacity;
}

void CapacityModel::update_egress_delivery_ratios() {
  std::map<size_t, double> ratios;
  for (size_t index = 0; index < scenario_->links.size(); ++index) {
    const ScenarioLink& link = scenario_->links[index];
    if (!link.egress_link_index || scenario_->hosts[link.downstream_host_index].role != HostRole::kClient)
      continue;
    double& ratio = ratios[*link.egress_link_index];
    ratio = std::max(ratio, faults_.get_downlink_delivery_ratio(index));
  }
  for (const auto& [index, ratio] : ratios) egress_delivery_ratios_[index] = ratio;
}

double CapacityModel::compute_node_flow_bps(size_t content_index, size_t node_index) {
  return backbone_->compute_node_flow_bps(content_index, node_index);
}

Capacity CapacityModel::compute_client_flow(const ScenarioHost& client, Duration time) {
  const size_t object_index = client.fetch.object_index;
  if (time < publish_times_[object_index]) return {.end_time = publish_times_[object_index]};
  Capacity flow;
  const auto use_capacity = [&](const Capacity& capacity) {
    flow.end_time = std::min(flow.end_time, capacity.end_time);
    return capacity.rate_bps;
  };
  std::vector<AccessPath> paths;
  for (const size_t primary_index : client.link_indices) {
    AccessPath path;
    double delivery_ratio = 0;
    for (const size_t link_index : scenario_->list_interface_links(primary_index)) {
      if (!faults_.is_link_usable(link_index)) continue;
      const ScenarioLink& link = scenario_->links[link_index];
      delivery_ratio = std::max(delivery_ratio, faults_.get_downlink_delivery_ratio(link_index));
      path.egress_arcs.push_back(
          {link.upstream_host_index, use_capacity(get_shared_capacity(link.egress_link_index, time))});
    }
    if (path.egress_arcs.empty()) continue;
    path.capacity_bps =
        delivery_ratio *
        std::min(use_capacity(get_access_capacity(primary_index, time)),
                 use_capacity(get_shared_capacity(scenario_->links[primary_index].shared_link_index, time)));
    paths.push_back(std::move(path));
  }
  flow.rate_bps = backbone_->compute_flow_bps(scenario_->objects[object_index].content_index, paths);
  return flow;
}

}  // namespace rankcast::testbed
