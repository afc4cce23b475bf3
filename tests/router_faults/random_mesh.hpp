// Scenarios with router faults on random graphs that have cycles.
#pragma once

#include <cstdint>
#include <string>

namespace rankcast::testbed {

/// Returns a scenario with 2 origins, 3 to 10 routers and 4 clients with one or two links. In its first 12 s,
/// routers crash, pause, lose links or are partitioned in one or both directions, some of them repeatedly.
std::string make_random_mesh_scenario(uint64_t seed);

}  // namespace rankcast::testbed
