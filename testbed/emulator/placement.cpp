#include "testbed/emulator/placement.hpp"

#include <algorithm>
#include <map>
#include <numeric>

namespace rankcast::testbed {
namespace {

/// Hosts that share a shard.
struct PlacementUnit {
  std::vector<size_t> host_indices;
  uint64_t load_bytes = 0;
};

std::vector<size_t> make_indices(size_t count) {
  std::vector<size_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  return indices;
}

bool has_clients(const Scenario& scenario, const ScenarioHost& node) {
  return std::ranges::any_of(node.link_indices, [&](size_t index) {
    const ScenarioLink& link = scenario.links[index];
    return !link.remote_rtt && scenario.hosts[link.downstream_host_index].role == HostRole::kClient;
  });
}

bool receives_timed_publish(const Scenario& scenario, size_t host_index) {
  return std::ranges::any_of(scenario.contents, [&](const ContentGroup& content) {
    return content.timed_publish && std::ranges::count(content.origin_host_indices, host_index) > 0;
  });
}

/// Returns the units in descending order of load.
std::vector<PlacementUnit> group_hosts(const Scenario& scenario) {
  // A publisher has links only to the origins of its own shard.
  const size_t publisher_unit_index = scenario.region_count;
  std::vector<PlacementUnit> units(publisher_unit_index + 1 + scenario.service_area_count);
  std::vector<size_t> node_unit_indices;
  for (size_t host_index = 0; host_index < scenario.hosts.size(); ++host_index) {
    const ScenarioHost& host = scenario.hosts[host_index];
    if (host.role == HostRole::kClient) {
      PlacementUnit& unit =
          units[node_unit_indices[scenario.links[host.link_indices.front()].upstream_host_index]];
      unit.host_indices.push_back(host_index);
      unit.load_bytes += scenario.objects[host.fetch.object_index].size_bytes;
    } else if (receives_timed_publish(scenario, host_index)) {
      node_unit_indices.push_back(publisher_unit_index);
      units[publisher_unit_index].host_indices.push_back(host_index);
    } else if (host.region_index && has_clients(scenario, host)) {
      node_unit_indices.push_back(
          host.service_area_index ? publisher_unit_index + 1 + *host.service_area_index : *host.region_index);
      units[node_unit_indices.back()].host_indices.push_back(host_index);
    } else {
      node_unit_indices.push_back(units.size());
      units.push_back({.host_indices = {host_index}});
    }
  }
  std::erase_if(units, [](const PlacementUnit& unit) { return unit.host_indices.empty(); });
  // Of the nodes without clients of their own, a bootstrap router has the most traffic.
  std::ranges::stable_sort(units, std::greater{}, [&](const PlacementUnit& unit) {
    return std::pair(unit.load_bytes, scenario.hosts[unit.host_indices.front()].link_indices.size());
  });
  return units;
}

std::vector<size_t> assign_shards(const Scenario& scenario, size_t shard_count) {
  std::vector<size_t> shard_indices(scenario.hosts.size());
  // The count of units without clients comes first: they all follow the units with clients, and their traffic
  // crosses between machines, so they must not accumulate on the shard with the lowest load.
  std::vector<std::pair<size_t, uint64_t>> counts_and_loads(shard_count);
  for (const PlacementUnit& unit : group_hosts(scenario)) {
    const auto shard = std::ranges::min_element(counts_and_loads);
    shard->first += unit.load_bytes == 0 ? 1 : 0;
    shard->second += unit.load_bytes;
    for (const size_t host_index : unit.host_indices)
      shard_indices[host_index] = static_cast<size_t>(shard - counts_and_loads.begin());
  }
  return shard_indices;
}

void place_downlinks(const Scenario& scenario, const HopPlan& hop_plan, Placement& placement) {
  for (const Location& location : placement.hop_locations)
    placement.downlink_shard_indices.push_back(location.shard_index);
  for (size_t index = 0; index < scenario.links.size(); ++index) {
    const ScenarioLink& link = scenario.links[index];
    if (hop_plan.has_route(index) && scenario.hosts[link.downstream_host_index].role != HostRole::kClient)
      placement.downlink_shard_indices[hop_plan.routes[index].back()] =
          placement.host_shard_indices[link.upstream_host_index];
  }
}

}  // namespace

Placement place_hosts(const Scenario& scenario, const HopPlan& hop_plan, size_t shard_count,
                      size_t thread_count) {
  Placement placement{assign_shards(scenario, shard_count), std::vector<size_t>(scenario.links.size()),
                      std::vector<Location>(hop_plan.hops.size())};
  // Round robin in the order of arrival gives each thread the same number of active clients.
  std::vector<size_t> host_indices = make_indices(scenario.hosts.size());
  std::ranges::stable_sort(host_indices, {},
                           [&](size_t index) { return scenario.hosts[index].fetch.arrival_time; });
  std::vector<size_t> assignment_counts = make_indices(shard_count);
  for (const size_t host_index : host_indices) {
    const ScenarioHost& host = scenario.hosts[host_index];
    const size_t shard_index = placement.host_shard_indices[host_index];
    size_t& count = assignment_counts[shard_index];
    for (const size_t link_index : scenario.list_host_links(host_index)) {
      if (scenario.links[link_index].downstream_host_index != host_index) break;
      if (host.role != HostRole::kClient || link_index == host.link_indices.front()) ++count;
      const Location location{shard_index, count % thread_count};
      placement.link_thread_indices[link_index] = location.thread_index;
      if (!hop_plan.has_route(link_index)) continue;
      for (const uint32_t hop_index : hop_plan.routes[link_index])
        placement.hop_locations[hop_index] = location;
    }
  }
  for (size_t index = 0; index < scenario.shared_links.size(); ++index) {
    const SharedLink& link = scenario.shared_links[index];
    const size_t shard_index = link.is_egress ? placement.host_shard_indices[link.router_index]
                                              : placement.hop_locations[index].shard_index;
    placement.hop_locations[index] = {shard_index, ++assignment_counts[shard_index] % thread_count};
  }
  place_downlinks(scenario, hop_plan, placement);
  return placement;
}

}  // namespace rankcast::testbed
