#include "testbed/emulator/port_placement.hpp"

#include <cmath>

namespace rankcast::testbed {
namespace {

/// Most bytes of a moved client cross between machines, so a small excess stays.
constexpr double kMaxLoadRatio = 1.05;

/// Returns 0 for a host that place_ports() ignores.
double get_port_rate_bps(const Scenario& scenario, const ScenarioHost& host) {
  if (!host.service_area_index || !host.egress_link_index) return 0;
  const double rate_bps = scenario.shared_links[*host.egress_link_index].parameters.downlink.rate_bps;
  return std::isfinite(rate_bps) ? rate_bps : 0;
}

/// Hosts that share a shard, with their rate or their bytes.
struct HostSet {
  std::vector<size_t> host_indices;
  double load = 0;

  void add_host(size_t host_index, double host_load) {
    host_indices.push_back(host_index);
    load += host_load;
  }

  void assign_shard(size_t shard_index, std::vector<size_t>& shard_indices) const {
    for (const size_t index : host_indices) shard_indices[index] = shard_index;
  }
};

void place_routers(const Scenario& scenario, size_t shard_count, std::vector<size_t>& shard_indices) {
  std::map<size_t, HostSet> regions;
  std::map<size_t, HostSet> routers;
  double total_bps = 0;
  for (size_t index = 0; index < scenario.hosts.size(); ++index) {
    const double rate_bps = get_port_rate_bps(scenario, scenario.hosts[index]);
    if (rate_bps == 0) continue;
    regions[*scenario.hosts[index].service_area_index].add_host(index, rate_bps);
    routers[index].add_host(index, rate_bps);
    total_bps += rate_bps;
  }
  double assigned_bps = 0;
  for (const auto& [key, hosts] : regions.size() >= shard_count ? regions : routers) {
    const double position = (assigned_bps + (hosts.load / 2)) / total_bps;
    hosts.assign_shard(static_cast<size_t>(position * static_cast<double>(shard_count)), shard_indices);
    assigned_bps += hosts.load;
  }
}

/// `clients` are those of the routers of `group`.
void place_clients(const Scenario& scenario, const HostGroup& group, const std::map<size_t, HostSet>& clients,
                   std::vector<size_t>& shard_indices) {
  std::map<size_t, double> capacities;  // By shard: first its rate, then the bytes that it can still take.
  double total_bps = 0;
  for (size_t index = group.first_host_index; index < group.first_host_index + group.count; ++index) {
    capacities[shard_indices[index]] += get_port_rate_bps(scenario, scenario.hosts[index]);
    total_bps += get_port_rate_bps(scenario, scenario.hosts[index]);
  }
  double total_bytes = 0;
  for (const auto& [key, hosts] : clients) total_bytes += hosts.load;
  for (auto& [shard_index, capacity] : capacities) capacity *= kMaxLoadRatio * total_bytes / total_bps;

  std::vector<const HostSet*> moved_clients;
  for (const auto& [key, hosts] : clients) {
    const size_t link_index = scenario.hosts[hosts.host_indices.front()].link_indices.front();
    const size_t shard_index = shard_indices[scenario.links[link_index].upstream_host_index];
    if (hosts.load > capacities[shard_index]) {
      moved_clients.push_back(&hosts);
      continue;
    }
    capacities[shard_index] -= hosts.load;
    hosts.assign_shard(shard_index, shard_indices);
  }
  for (const HostSet* hosts : moved_clients) {
    const auto shard =
        std::ranges::max_element(capacities, {}, [](const auto& entry) { return entry.second; });
    shard->second -= hosts->load;
    hosts->assign_shard(shard->first, shard_indices);
  }
}

}  // namespace

void place_ports(const Scenario& scenario, size_t shard_count, std::vector<size_t>& shard_indices) {
  place_routers(scenario, shard_count, shard_indices);
  // By router group. The clients of a shared link come first, and stay together.
  std::map<size_t, std::map<size_t, HostSet>> clients;
  for (size_t index = 0; index < scenario.hosts.size(); ++index) {
    const ScenarioHost& host = scenario.hosts[index];
    if (host.role != HostRole::kClient) continue;
    const ScenarioLink& link = scenario.links[host.link_indices.front()];
    const ScenarioHost& router = scenario.hosts[link.upstream_host_index];
    if (get_port_rate_bps(scenario, router) == 0) continue;
    clients[router.group_index][link.shared_link_index.value_or(scenario.shared_links.size() + index)]
        .add_host(index, static_cast<double>(scenario.objects[host.fetch.object_index].size_bytes));
  }
  for (const auto& [group_index, group_clients] : clients)
    place_clients(scenario, scenario.groups[group_index], group_clients, shard_indices);
}

}  // namespace rankcast::testbed
