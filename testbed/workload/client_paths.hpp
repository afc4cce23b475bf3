// The paths with which a client of a scenario fetches, and the prefixes by which it is referred to routers.
#pragma once

#include "client/path_options.hpp"
#include "discovery/ip_prefix.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// Returns `area_prefix`, which is that of the router's service area, and the prefix of its zone if it has
/// one.
inline std::vector<IpPrefix> list_client_prefixes(const ScenarioHost& router, const IpPrefix& area_prefix) {
  if (router.zone_bit_count == 0) return {area_prefix};
  return {area_prefix,
          IpPrefix::from_address(area_prefix.address, area_prefix.length - router.zone_bit_count)};
}

/// Returns one path per interface. `get_router_path` maps a link index to the NetworkPath of its router, and
/// is called in the order of Scenario::list_host_links().
std::vector<PathOptions> make_client_paths(const Scenario& scenario, const ScenarioHost& client,
                                           const std::invocable<size_t> auto& get_router_path) {
  std::vector<PathOptions> paths;
  for (const size_t primary_index : client.link_indices) {
    PathOptions& path = paths.emplace_back();
    const ScenarioLink& link = scenario.links[primary_index];
    path.label = scenario.get_host_name(link.upstream_host_index);
    path.is_backup = link.is_backup;
    path.budget_bytes = link.budget_bytes;
    path.is_pinned = !link.service_area_index && scenario.service_area_count > 0;
    for (const size_t link_index : scenario.list_interface_links(primary_index)) {
      const NetworkPath router = get_router_path(link_index);
      if (!link.service_area_index) {
        path.routers.push_back(router);
      } else if (const std::optional<size_t> index = scenario.links[link_index].bootstrap_index) {
        path.routers.resize(std::max(path.routers.size(), *index + 1));
        path.routers[*index] = router;
      }
    }
  }
  return paths;
}

}  // namespace rankcast::testbed
