// Assigns hosts to shards, and links and hops to emulator threads. Every shard computes the same result.
#pragma once

#include "testbed/link/hop_plan.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

struct Location {
  size_t shard_index = 0;
  size_t thread_index = 0;
  bool operator==(const Location&) const = default;
};

struct Placement {
  std::vector<size_t> host_shard_indices;

  /// By link. Both ends of a link have this thread, each in the shard of its host. All links of one client
  /// have the same thread.
  std::vector<size_t> link_thread_indices;

  /// An egress link is in the shard of its router. Any other hop is with one of its downstream hosts.
  std::vector<Location> hop_locations;

  /// By hop: the shard of its downlink. A link between nodes runs each direction with its sender, so that its
  /// packets cross between machines during their delay.
  std::vector<size_t> downlink_shard_indices;

  [[nodiscard]] Location locate_hop(size_t directed_hop_index) const {
    Location location = hop_locations[directed_hop_index / 2];
    if (get_direction(directed_hop_index) == Direction::kDownlink)
      location.shard_index = downlink_shard_indices[directed_hop_index / 2];
    return location;
  }

  /// The link can be implicit.
  [[nodiscard]] Location locate_receiver(const Scenario& scenario, LinkDirection link_direction) const {
    return {host_shard_indices[scenario.get_link_ends(link_direction).second],
            link_thread_indices[scenario.get_primary_index(link_direction.link_index)]};
  }
};

/// Keeps each client with the router of its first interface, and the routers of a region that serve clients
/// with each other. The origins of timed publishes share a shard. Balances the bytes that the clients fetch,
/// and spreads the other nodes evenly. place_ports() overrides that for its hosts.
Placement place_hosts(const Scenario& scenario, const HopPlan& hop_plan, size_t shard_count,
                      size_t thread_count);

}  // namespace rankcast::testbed
