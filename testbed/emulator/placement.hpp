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

  /// A link is in the shard of its downstream host, and all links of one client have the same thread. The
  /// other end of a link between shards has the same thread index.
  std::vector<Location> link_locations;

  /// An egress or shared link is in the shard of its router. Any other hop is with its link.
  std::vector<Location> hop_locations;
};

/// Keeps each client with the router of its first interface, and the routers of a region that serve clients
/// with each other. The origins of timed publishes share a shard. Balances the bytes that the clients fetch,
/// and spreads the other nodes evenly.
Placement place_hosts(const Scenario& scenario, const HopPlan& hop_plan, size_t shard_count,
                      size_t thread_count);

}  // namespace rankcast::testbed
