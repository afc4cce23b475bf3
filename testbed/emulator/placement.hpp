// Assigns hosts to shards, and links to emulator threads. Every shard computes the same result.
#pragma once

#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

struct Placement {
  std::vector<size_t> host_shard_indices;

  /// All links of one client have the same thread. A link between shards has the same thread index in both.
  std::vector<size_t> link_thread_indices;
};

/// Keeps each client with the router of its first interface, and the routers of a region that serve clients
/// with each other. The origins of timed publishes share a shard. Balances the bytes that the clients fetch,
/// and spreads the other nodes evenly.
Placement place_hosts(const Scenario& scenario, size_t shard_count, size_t thread_count);

}  // namespace rankcast::testbed
