// Assigns the routers that have a port and that clients discover, and their clients, to shards. Overflow
// fills all ports, so their rates give the load of a machine, whichever region its clients are from.
#pragma once

#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// Gives each shard consecutive routers with an equal part of all rates. It splits a region only if there are
/// more shards than regions. A client stays with its router until that shard has its part of the group's
/// bytes. `shard_indices` is by host.
void place_ports(const Scenario& scenario, size_t shard_count, std::vector<size_t>& shard_indices);

}  // namespace rankcast::testbed
