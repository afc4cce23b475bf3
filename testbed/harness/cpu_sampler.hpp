// Records how the cores that this process may use spend their time, whichever processes run on them.
#pragma once

#include <sched.h>

#include <istream>

#include "testbed/record/run_record.hpp"

namespace rankcast::testbed {

/// Returns the sums over `cores` in the text of /proc/stat, in clock ticks.
CpuTimes parse_cpu_ticks(std::istream& statistics, const cpu_set_t& cores);

class CpuSampler {
 public:
  /// Construct it at time 0.
  CpuSampler();

  /// Adds a sample if one is due at `time`.
  void poll_sampler(Duration time);

  [[nodiscard]] const std::vector<CpuTimes>& get_samples() const { return samples_; }

  /// Adds the last, shorter sample, and returns all.
  std::vector<CpuTimes> finish_samples();

 private:
  void add_sample();
  [[nodiscard]] CpuTimes read_ticks() const;

  cpu_set_t cores_{};
  CpuTimes last_ticks_{};
  std::vector<CpuTimes> samples_;
};

}  // namespace rankcast::testbed
