#include "testbed/harness/thread_counts.hpp"

#include <algorithm>
#include <cmath>

#include "testbed/scenario/peak_load.hpp"

namespace rankcast::testbed {
namespace {

/// What one thread sustains with headroom: this rate of fast links, or this count of slow ones.
struct ThreadCapacity {
  double rate_bps = 0;
  double link_count = 0;

  [[nodiscard]] double get_thread_share(double link_rate_bps) const {
    return std::max(link_rate_bps / rate_bps, 1 / link_count);
  }
};

constexpr ThreadCapacity kEmulatorThread{.rate_bps = 1e9, .link_count = 256};
constexpr ThreadCapacity kSharedLinkEmulatorThread{.rate_bps = 0.5e9, .link_count = 128};
constexpr ThreadCapacity kRouterThread{.rate_bps = 3e9, .link_count = 1024};
constexpr double kRouterCoreShare = 0.5;

}  // namespace

size_t choose_emulator_thread_count(const Scenario& scenario, size_t available_core_count) {
  PeakLoad load(scenario);
  for (const ScenarioLink& link : scenario.links) {
    const ScenarioHost& host = scenario.hosts[link.downstream_host_index];
    if (host.role != HostRole::kClient || link.primary_link_index) continue;
    const ThreadCapacity& capacity =
        link.list_shared_links().empty() ? kEmulatorThread : kSharedLinkEmulatorThread;
    load.add_fetch(host, capacity.get_thread_share(load.estimate_rate_bps(link)));
  }
  const size_t thread_count =
      std::max(scenario.run.cores, static_cast<size_t>(std::lround(load.compute_peak())));
  return std::clamp<size_t>(scenario.links.size(), 1, std::min(thread_count, available_core_count));
}

size_t choose_router_thread_count(const Scenario& scenario, const ScenarioHost& router) {
  PeakLoad load(scenario);
  double client_count = 0;
  for (const size_t link_index : router.link_indices) {
    const ScenarioLink& link = scenario.links[link_index];
    const ScenarioHost& client = scenario.hosts[link.downstream_host_index];
    if (client.role != HostRole::kClient || link.primary_link_index) continue;
    load.add_fetch(client, kRouterThread.get_thread_share(load.estimate_rate_bps(link)));
    client_count += 1 / static_cast<double>(client.link_indices.size());
  }
  if (client_count == 0) return 1;
  const double core_share = kRouterCoreShare * static_cast<double>(scenario.run.cores) * client_count /
                            static_cast<double>(scenario.count_hosts(HostRole::kClient));
  return static_cast<size_t>(std::ceil(std::min(core_share, load.compute_peak())));
}

}  // namespace rankcast::testbed
