#include "testbed/report/cache_fills.hpp"

#include <algorithm>

#include "testbed/report/fluid_client.hpp"

namespace rankcast::testbed {
namespace {

/// Caches that are full within this factor of the same time end one interval, which bounds the interval
/// count.
constexpr double kFillTimeTolerance = 1.01;

/// A fill that ends later never ends. It keeps times within the range of Duration.
constexpr double kMaxFillTimeS = 1e9;

struct ContentDemand {
  Duration first_request_time = Duration::max();
  std::set<size_t> object_indices;
};

}  // namespace

CacheFills::CacheFills(const Scenario& scenario, std::span<const Duration> publish_times) {
  std::map<size_t, ContentDemand> demands;
  for (const ScenarioHost& host : scenario.hosts) {
    if (host.role != HostRole::kClient) continue;
    ContentDemand& demand = demands[scenario.objects[host.fetch.object_index].content_index];
    demand.first_request_time = std::min(demand.first_request_time, host.fetch.arrival_time);
    demand.object_indices.insert(host.fetch.object_index);
  }
  for (const auto& [content_index, demand] : demands) {
    Fill fill{.content_index = content_index, .start_time = demand.first_request_time};
    uint64_t size_bytes = 0;
    for (const size_t index : demand.object_indices) {
      fill.start_time = std::max(fill.start_time, publish_times[index]);
      fill.size_bits += count_wire_bits(scenario.objects[index].size_bytes);
      size_bytes += scenario.objects[index].size_bytes;
    }
    const std::vector<size_t>& warm_indices = scenario.contents[content_index].warm_host_indices;
    for (; fill.router_index < scenario.hosts.size(); ++fill.router_index) {
      const ScenarioHost& host = scenario.hosts[fill.router_index];
      if (host.role != HostRole::kRouter || std::max(host.cache_bytes, host.disk_cache_bytes) < size_bytes)
        continue;
      fill.missing_bits = std::ranges::count(warm_indices, fill.router_index) > 0 ? 0 : fill.size_bits;
      fills_.push_back(fill);
    }
  }
}

std::vector<size_t> CacheFills::list_holders(size_t content_index) const {
  std::vector<size_t> router_indices;
  for (const Fill& fill : std::ranges::equal_range(fills_, content_index, {}, &Fill::content_index)) {
    if (fill.missing_bits <= 0) router_indices.push_back(fill.router_index);
  }
  return router_indices;
}

Duration CacheFills::start_interval(CapacityModel& capacities) {
  std::set<double> end_times_s;
  for (Fill& fill : fills_) {
    fill.rate_bps =
        fill.missing_bits > 0 ? capacities.compute_node_flow_bps(fill.content_index, fill.router_index) : 0;
    if (fill.rate_bps > 0)
      end_times_s.insert(to_seconds(std::max(time_, fill.start_time)) + (fill.missing_bits / fill.rate_bps));
  }
  if (end_times_s.empty() || *end_times_s.begin() > kMaxFillTimeS) return Duration::max();
  const double end_s = *std::prev(end_times_s.upper_bound(*end_times_s.begin() * kFillTimeTolerance));
  return std::max(time_, from_seconds(end_s)) + 1us;
}

bool CacheFills::finish_interval(Duration end_time) {
  bool has_new_holder = false;
  for (Fill& fill : fills_) {
    if (fill.rate_bps <= 0 || end_time <= fill.start_time) continue;
    fill.missing_bits -= fill.rate_bps * to_seconds(end_time - std::max(time_, fill.start_time));
    has_new_holder = has_new_holder || fill.missing_bits <= 0;
  }
  time_ = end_time;
  return has_new_holder;
}

void CacheFills::clear_crashed_caches(const FaultState& faults) {
  for (Fill& fill : fills_) {
    if (faults.get_host_state(fill.router_index).is_crashed) fill.missing_bits = fill.size_bits;
  }
}

}  // namespace rankcast::testbed
