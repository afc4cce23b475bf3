// Shares a CorruptionControl between the harness and a router that the testbed's own binary runs.
#pragma once

#include <filesystem>

#include "testbed/workload/corrupting_source.hpp"

namespace rankcast::testbed {

/// Maps the file, which is created with a probability of 0 if it does not exist. Throws std::system_error.
std::shared_ptr<CorruptionControl> map_corruption_file(const std::filesystem::path& path);

}  // namespace rankcast::testbed
