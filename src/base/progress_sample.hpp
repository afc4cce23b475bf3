// The state of a long operation, for a progress display.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace rankcast {

struct ProgressSample {
  struct Path {
    std::string name;
    uint64_t transferred_bytes = 0;  ///< Cumulative.
  };

  std::string label;  ///< The phase, such as "fetching". A new label restarts the rate estimate.
  uint64_t completed_bytes = 0;
  uint64_t total_bytes = 0;  ///< 0 if unknown.
  std::vector<Path> paths;
  std::string note;      ///< If not empty, replaces the rates: the reason why the transfer waits.
  std::string forecast;  ///< The same, but a new value is not printed at once, so it can count down.
};

}  // namespace rankcast
