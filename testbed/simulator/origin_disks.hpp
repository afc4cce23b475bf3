// What the harness does to the origins' disks directly.
#pragma once

#include <deque>

#include "testbed/import/store_import.hpp"
#include "testbed/simulator/simulated_daemon.hpp"

namespace rankcast::testbed {

/// Fills SimulationContext::packed_trees.
Result<> pack_trees(SimulationContext& context);

/// Describes what origins store for an object.
ImportRequest make_import_request(const SimulationContext& context, size_t object_index);
Bytes read_stored_bytes(const ImportRequest& request);

/// Stores the contents that are published in setup. No origin may be running.
Result<> import_initial_contents(const SimulationContext& context, std::deque<SimulatedDaemon>& daemons);

/// Returns the path of the object's bytes in an origin's store. It hashes the object.
std::filesystem::path compute_payload_path(const ContentObject& object);

/// Applies a corrupt_storage fault to the bytes of its content that `disk` has.
void corrupt_storage(const SimulationContext& context, const Fault& fault, Random& random, FileSystem& disk);

}  // namespace rankcast::testbed
