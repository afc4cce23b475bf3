#include "testbed/report/ideal_time.hpp"

#include <algorithm>
#include <numeric>

#include "testbed/report/flow_network.hpp"

namespace rankcast::testbed {
namespace {

/// Stands for an unlimited rate, which flow arithmetic cannot represent.
constexpr double kMaxCapacityBps = 1e13;

/// An ideal fetch that takes longer than this multiple of timeout_s after the last fault never completes.
constexpr int kHorizonFactor = 10;

double get_capacity_bps(const DirectionParameters& direction, Duration time) {
  return std::clamp(direction.get_capacity_bps(time), 0.0, kMaxCapacityBps);
}

/// Maximum flows through the origins and routers, while none of their links changes.
class Backbone {
 public:
  Backbone(const Scenario& scenario, const FaultState& faults, Duration time)
      : scenario_(&scenario),
        faults_(&faults),
        version_(faults.get_backbone_version()),
        network_(faults.get_node_count()) {
    for (size_t node_index = 0; node_index < faults.get_node_count(); ++node_index) {
      for (const size_t link_index : scenario.hosts[node_index].link_indices) {
        const ScenarioLink& link = scenario.links[link_index];
        if (link.downstream_host_index != node_index) break;
        if (!faults.is_link_usable(link_index)) continue;
        add_direction(link.upstream_host_index, node_index, link.parameters.downlink, time);
        add_direction(node_index, link.upstream_host_index, link.parameters.uplink, time);
      }
    }
  }

  [[nodiscard]] Duration get_next_change() const { return next_change_; }
  [[nodiscard]] bool is_valid_at(Duration time) const {
    return time < next_change_ && version_ == faults_->get_backbone_version();
  }

  double compute_flow_bps(size_t content_index, std::span<const SinkArc> access_links) {
    ContentFlows& flows = get_content_flows(content_index);
    double access_capacity = 0;
    double min_node_flow = kInfinity;
    for (const SinkArc& link : access_links) {
      std::optional<double>& node_flow = flows.node_flows[link.vertex_index];
      if (!node_flow) node_flow = flows.network.compute_max_flow({{{link.vertex_index, kMaxCapacityBps}}});
      if (*node_flow <= 0) continue;
      access_capacity += link.capacity;
      min_node_flow = std::min(min_node_flow, *node_flow);
    }
    // Any other cut separates a router from the origins, so its capacity is at least min_node_flow.
    if (access_capacity <= min_node_flow) return access_capacity;
    return flows.network.compute_max_flow(access_links);
  }

 private:
  struct ContentFlows {
    FlowNetwork network;
    std::vector<std::optional<double>> node_flows;  ///< The maximum flow into each node alone.
  };

  void add_direction(size_t tail_index, size_t head_index, const DirectionParameters& direction,
                     Duration time) {
    if (scenario_->hosts[head_index].role != HostRole::kRouter) return;
    network_.add_arc(tail_index, head_index, get_capacity_bps(direction, time));
    next_change_ = std::min(next_change_, direction.rate_cycle.get_next_change(time));
  }

  ContentFlows& get_content_flows(size_t content_index) {
    if (const auto found = contents_.find(content_index); found != contents_.end()) return found->second;
    ContentFlows flows{network_, std::vector<std::optional<double>>(faults_->get_node_count())};
    for (const size_t origin_index : scenario_->contents[content_index].origin_host_indices)
      flows.network.add_source(origin_index);
    return contents_.emplace(content_index, std::move(flows)).first->second;
  }

  const Scenario* scenario_;
  const FaultState* faults_;
  uint64_t version_;
  FlowNetwork network_;
  Duration next_change_ = Duration::max();
  std::map<size_t, ContentFlows> contents_;
};

/// Sweeps the timeline once, and advances every client that has arrived through each interval.
class IdealTimeSweep {
 public:
  IdealTimeSweep(const Scenario& scenario, const RunRecord& record)
      : scenario_(&scenario),
        faults_(scenario),
        backbone_(scenario, faults_, {}),
        publish_times_(scenario.objects.size()) {
    for (size_t index = 0; index < scenario.objects.size(); ++index) {
      if (scenario.contents[scenario.objects[index].content_index].timed_publish)
        publish_times_[index] = Duration::max();
    }
    for (const PublishRecord& publish : record.publishes) {
      if (publish.outcome == Outcome::kSuccess)
        publish_times_[publish.object_index] = from_seconds(publish.end_s);
    }
    for (const ClientRecord& client : record.clients) add_client(client);
    std::ranges::sort(waiting_clients_, std::greater{}, &Client::time);
  }

  std::vector<IdealFetch> run_sweep(const std::vector<FaultEvent>& events) && {
    for (const FaultEvent& event : events) {
      advance_to(event.time);
      faults_.apply_event(event);
    }
    advance_to(time_ + kHorizonFactor * scenario_->run.timeout);
    return std::move(results_);
  }

 private:
  struct Client {
    const ScenarioHost* host = nullptr;
    size_t result_index = 0;
    Duration time{};
    Duration error_time{};  ///< Zero unless the fetch has failed.
    double remaining_bits = 0;
    bool has_path = false;
    bool is_complete = false;

    [[nodiscard]] bool is_finished() const { return is_complete && time >= error_time; }
  };

  void add_client(const ClientRecord& record) {
    const ScenarioHost& host = scenario_->hosts[record.client_index];
    const bool has_failed = record.outcome == Outcome::kUnavailable || record.outcome == Outcome::kError;
    waiting_clients_.push_back(
        {.host = &host,
         .result_index = results_.size(),
         .time = host.fetch.arrival_time,
         .error_time = from_seconds(has_failed ? record.end_s : 0),
         .remaining_bits = 8 * static_cast<double>(scenario_->objects[host.fetch.object_index].size_bytes)});
    results_.push_back({.last_path_loss_s = to_seconds(host.fetch.arrival_time)});
  }

  void advance_to(Duration end_time) {
    while (time_ < end_time && !(waiting_clients_.empty() && active_clients_.empty())) {
      if (!backbone_.is_valid_at(time_)) backbone_ = Backbone(*scenario_, faults_, time_);
      time_ = std::min(end_time, backbone_.get_next_change());
      for (; !waiting_clients_.empty() && waiting_clients_.back().time < time_; waiting_clients_.pop_back()) {
        active_clients_.push_back(waiting_clients_.back());
      }
      for (Client& client : active_clients_) {
        while (client.time < time_ && !client.is_finished()) advance_client(client);
      }
      std::erase_if(active_clients_, [](const Client& client) { return client.is_finished(); });
    }
  }

  /// Advances the client to `time_` or to the next change of its own flow.
  void advance_client(Client& client) {
    const size_t object_index = client.host->fetch.object_index;
    if (client.time < publish_times_[object_index]) {
      client.time = std::min(time_, publish_times_[object_index]);
      return;
    }
    Duration end_time = time_;
    access_links_.clear();
    for (const size_t link_index : client.host->link_indices) {
      if (!faults_.is_link_usable(link_index)) continue;
      const ScenarioLink& link = scenario_->links[link_index];
      access_links_.push_back(
          {link.upstream_host_index, get_capacity_bps(link.parameters.downlink, client.time)});
      end_time = std::min(end_time, link.parameters.downlink.rate_cycle.get_next_change(client.time));
    }
    integrate_flow(client,
                   backbone_.compute_flow_bps(scenario_->objects[object_index].content_index, access_links_),
                   end_time);
  }

  void integrate_flow(Client& client, double flow_bps, Duration end_time) {
    IdealFetch& result = results_[client.result_index];
    if (client.has_path && flow_bps <= 0 && client.time < client.error_time)
      result.last_path_loss_s = to_seconds(client.time);
    client.has_path = flow_bps > 0;
    const double bits = flow_bps * to_seconds(end_time - client.time);
    if (client.has_path && !client.is_complete && bits >= client.remaining_bits) {
      client.is_complete = true;
      result.ideal_time_s =
          to_seconds(client.time - client.host->fetch.arrival_time) + (client.remaining_bits / flow_bps);
    }
    client.remaining_bits -= bits;
    client.time = end_time;
  }

  const Scenario* scenario_;
  FaultState faults_;
  Backbone backbone_;
  std::vector<Duration> publish_times_;  ///< By object.
  std::vector<Client> waiting_clients_;  ///< The latest arrival is first.
  std::vector<Client> active_clients_;
  std::vector<SinkArc> access_links_;
  std::vector<IdealFetch> results_;
  Duration time_{};
};

}  // namespace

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

std::vector<IdealFetch> compute_ideal_fetches(const Scenario& scenario, const RunRecord& record) {
  return IdealTimeSweep(scenario, record).run_sweep(list_fault_events(scenario, record));
}

}  // namespace rankcast::testbed
