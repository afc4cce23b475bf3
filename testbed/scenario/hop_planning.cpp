#include "testbed/scenario/hop_planning.hpp"

#include <set>

namespace rankcast::testbed {
namespace {

/// Gives the TCP flows of each hop the mean RTT of the routes that cross the hop.
void set_tcp_flow_rtts(HopPlan& plan) {
  std::vector<Duration> rtt_sums(plan.hops.size());
  std::vector<int64_t> route_counts(plan.hops.size());
  for (size_t link_index = 0; link_index < plan.routes.size(); ++link_index) {
    const HopRoute& route = plan.routes[link_index];
    Duration rtt = 2 * plan.route_delays[link_index];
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

HopRoute list_shared_hops(const ScenarioLink& link) {
  const std::vector<size_t> indices = link.list_shared_links();
  return {indices.begin(), indices.end()};
}

void add_implicit_route_parts(const Scenario& scenario, HopPlan& plan) {
  if (scenario.implicit_primary_indices.empty()) return;
  std::set<HopRoute> upstream_parts;
  for (const ScenarioHost& host : scenario.hosts) {
    if (host.service_area_index)
      upstream_parts.insert(list_shared_hops({.egress_link_index = host.egress_link_index}));
  }
  plan.upstream_parts.assign(upstream_parts.begin(), upstream_parts.end());
  for (const size_t index : scenario.implicit_primary_indices) {
    const HopRoute& route = plan.routes[index];
    plan.downstream_parts.emplace_back(route.begin() + (scenario.links[index].egress_link_index ? 1 : 0),
                                       route.end());
  }
}

}  // namespace

HopRoute make_alternate_route(const HopPlan& plan, const ScenarioLink& link) {
  HopRoute route = list_shared_hops(link);
  route.push_back(plan.routes[link.primary_link_index.value()].back());
  return route;
}

HopPlan plan_hops(const Scenario& scenario) {
  std::vector<bool> needs_hop(scenario.links.size());
  for (const Fault& fault : scenario.faults) {
    for (const size_t link_index : fault.rate_link_indices) needs_hop[link_index] = true;
  }
  const std::vector<bool> has_rate_fault = needs_hop;
  for (const size_t link_index : scenario.implicit_primary_indices) needs_hop[link_index] = true;
  HopPlan plan;
  for (const SharedLink& link : scenario.shared_links)
    plan.hops.push_back({.parameters = link.parameters,
                         .seed = link.seed,
                         .is_egress = link.is_egress,
                         .options = {.has_rate_changes = false}});
  for (const Fault& fault : scenario.faults) {
    for (const size_t index : fault.egress_link_indices) plan.hops[index].options.has_rate_changes = true;
  }
  for (size_t index = 0; index < scenario.links.size(); ++index) {
    const ScenarioLink& link = scenario.links[index];
    HopRoute& route = plan.routes.emplace_back(list_shared_hops(link));
    plan.route_delays.push_back(get_route_delay(link));
    if (link.primary_link_index) {
      route = make_alternate_route(plan, link);
    } else if (!route.empty() || link.alternate_count > 0 || needs_hop[index] ||
               link.parameters.downlink.queue != QueueKind::kFifo ||
               link.parameters.downlink.tcp_flows.count > 0) {
      route.push_back(static_cast<uint32_t>(plan.hops.size()));
      // The links between nodes change their rates to warm caches.
      const bool is_node_link = scenario.hosts[link.downstream_host_index].role != HostRole::kClient;
      plan.hops.push_back(
          {.parameters = link.parameters,
           .seed = link.downlink_seed,
           .options = {.has_load_series = false, .has_rate_changes = has_rate_fault[index] || is_node_link}});
      // The link's own model applies the MTU, which a fault can raise.
      LinkParameters& parameters = plan.hops.back().parameters;
      parameters.downlink.mtu_bytes = parameters.uplink.mtu_bytes = SIZE_MAX;
    }
  }
  add_implicit_route_parts(scenario, plan);
  set_tcp_flow_rtts(plan);
  return plan;
}

}  // namespace rankcast::testbed
