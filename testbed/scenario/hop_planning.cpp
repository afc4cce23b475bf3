#include "testbed/scenario/hop_planning.hpp"

#include <map>

namespace rankcast::testbed {
namespace {

/// Gives the TCP flows of each hop the mean RTT of the routes that cross the hop.
void set_tcp_flow_rtts(HopPlan& plan) {
  std::vector<Duration> rtt_sums(plan.hops.size());
  std::vector<int64_t> route_counts(plan.hops.size());
  for (const std::vector<uint32_t>& route : plan.routes) {
    Duration rtt{};
    for (const uint32_t index : route) rtt += 2 * plan.hops[index].parameters.downlink.delay;
    for (const uint32_t index : route) {
      rtt_sums[index] += rtt;
      ++route_counts[index];
    }
  }
  for (size_t index = 0; index < plan.hops.size(); ++index)
    plan.hops[index].parameters.downlink.tcp_flows.rtt =
        rtt_sums[index] / std::max<int64_t>(route_counts[index], 1);
}

}  // namespace

HopPlan plan_hops(const Scenario& scenario) {
  std::vector<bool> has_rate_fault(scenario.links.size());
  for (const Fault& fault : scenario.faults) {
    for (const size_t link_index : fault.rate_link_indices) has_rate_fault[link_index] = true;
  }
  HopPlan plan;
  for (const SharedLink& link : scenario.shared_links) plan.hops.push_back({link.parameters, link.seed});
  // By interface and RTT. Such a hop only delays.
  std::map<std::pair<std::optional<size_t>, Duration>, uint32_t> remote_hop_indices;
  plan.routes.resize(scenario.links.size());
  for (size_t index = 0; index < scenario.links.size(); ++index) {
    const ScenarioLink& link = scenario.links[index];
    std::vector<uint32_t>& route = plan.routes[index];
    for (const size_t hop_index : link.list_shared_links()) route.push_back(static_cast<uint32_t>(hop_index));
    if (link.remote_rtt > 0s) {
      const auto [entry, is_new] =
          remote_hop_indices.try_emplace({link.primary_link_index, *link.remote_rtt}, plan.hops.size());
      const DirectionParameters direction{.delay = *link.remote_rtt / 2, .mtu_bytes = SIZE_MAX};
      if (is_new) plan.hops.push_back({{direction, direction}});
      route.insert(route.begin() + (link.egress_link_index ? 1 : 0), entry->second);
    }
    if (link.primary_link_index) {
      route.push_back(plan.routes[*link.primary_link_index].back());
    } else if (!route.empty() || link.alternate_count > 0 || has_rate_fault[index] ||
               link.parameters.downlink.queue != QueueKind::kFifo ||
               link.parameters.downlink.tcp_flows.count > 0) {
      route.push_back(static_cast<uint32_t>(plan.hops.size()));
      plan.hops.push_back({link.parameters, link.downlink_seed});
      // The link's own model applies the MTU, which a fault can raise.
      LinkParameters& parameters = plan.hops.back().parameters;
      parameters.downlink.mtu_bytes = parameters.uplink.mtu_bytes = SIZE_MAX;
    }
  }
  set_tcp_flow_rtts(plan);
  return plan;
}

}  // namespace rankcast::testbed
