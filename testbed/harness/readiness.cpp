#include "testbed/harness/readiness.hpp"

#include "testbed/faults/fault_state.hpp"
#include "testbed/record/meters.hpp"

namespace rankcast::testbed {

std::vector<GaugeMinimums> compute_readiness_conditions(const Scenario& scenario) {
  const FaultState state(scenario);
  std::vector<GaugeMinimums> conditions(state.get_node_count());
  const auto add_to_router = [&](size_t host_index, const char* gauge_name, size_t count) {
    if (scenario.hosts[host_index].role == HostRole::kRouter) conditions[host_index][gauge_name] += count;
  };
  const auto add_to_reachable_routers = [&](const std::vector<size_t>& origin_indices, const char* gauge_name,
                                            size_t count) {
    const std::vector<bool> is_reachable = state.find_reachable_nodes(origin_indices);
    for (size_t index = 0; index < conditions.size(); ++index)
      add_to_router(index, gauge_name, is_reachable[index] ? count : 0);
  };
  for (const ScenarioLink& link : scenario.links) {
    if (link.downstream_host_index >= conditions.size()) continue;
    for (const size_t host_index : {link.downstream_host_index, link.upstream_host_index})
      add_to_router(host_index, "rankcast_routing_neighbors", 1);
  }
  for (size_t index = 0; index < conditions.size(); ++index) {
    if (scenario.hosts[index].role == HostRole::kOrigin)
      add_to_reachable_routers({index}, "rankcast_routing_reachable_origins", 1);
  }
  for (const ContentGroup& content : scenario.contents) {
    if (content.timed_publish) continue;
    add_to_reachable_routers(content.origin_host_indices, "rankcast_catalog_names", content.count);
    for (const size_t origin_index : content.origin_host_indices)
      conditions[origin_index]["rankcast_store_publications"] += content.count;
  }
  return conditions;
}

Result<> check_gauges(const MetricList& metrics, const GaugeMinimums& minimums) {
  for (const auto& [name, minimum] : minimums) {
    const double value = sum_metric(metrics, name);
    if (value < static_cast<double>(minimum))
      return make_error(ErrorCode::kUnavailable, "{} is {}, expected {}", name, value, minimum);
  }
  return {};
}

}  // namespace rankcast::testbed
