// The file that the harness and the preloaded library of one node both map.
#pragma once

#include <atomic>
#include <cstdint>

namespace rankcast::testbed {

/// The environment variable with the path of the file.
inline constexpr const char* kClockControlVariable = "RANKCAST_TESTBED_CLOCK";

struct ClockControl {
  std::atomic<int64_t> offset_ns;
  std::atomic<bool> is_library_loaded;
};

}  // namespace rankcast::testbed
