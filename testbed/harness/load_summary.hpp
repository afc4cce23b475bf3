// The part of a progress line that shows whether a run is still valid.
#pragma once

#include <span>

#include "testbed/record/run_record.hpp"

namespace rankcast::testbed {

class LoadSummary {
 public:
  /// Both arguments count from time 0. The result covers the time since the last call.
  std::string describe_interval(const EmulatorRecord& counters, std::span<const CpuTimes> cpu_samples);

 private:
  EmulatorRecord last_counters_;
  size_t last_sample_count_ = 0;
};

}  // namespace rankcast::testbed
