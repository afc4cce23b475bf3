// Measures what each drain does to the delay of one face.
#pragma once

#include "congestion/path_sampler.hpp"

namespace rankcast {

struct DrainResult {
  double pause_s = 0;         ///< What this face requested.
  double mean_delay_s = 0;    ///< Of DrainPhase::kMeasure.
  double delay_before_s = 0;  ///< Of the last burst before the pause.
  double delay_after_s = 0;   ///< Of the first burst after it.
};

class DrainMeter {
 public:
  /// Returns the result of a drain at the first sample after it. `plan` is what the sender applies.
  std::optional<DrainResult> add_sample(const PathSample& sample, const DrainPlan& plan);

 private:
  std::optional<DrainResult> drain_;
  double measured_burst_count_ = 0;
  std::optional<double> previous_delay_s_;
};

}  // namespace rankcast
