// The two control laws. Each multiplies the arrival rate, or in a crowd the fair rate, by a gain, and the
// lower result is the pacing rate. Those rates add up to the capacity, so the loop gain does not depend on
// the number of flows.
#pragma once

#include "congestion/path_model.hpp"
#include "congestion/path_sampler.hpp"

namespace rankcast {

/// Steers the queueing delay to its target.
class DelayLaw {
 public:
  double update_rate(const PathSample& sample, const PathModel& model);

  /// Remembers the share of the link rate to return to when the queue is empty.
  void record_congestion(const PathModel& model);

 private:
  double boost_ = 1;  ///< Multiplies the step, and grows exponentially while the queue is empty.
  double congested_rate_pps_ = 0;
  double congested_link_rate_pps_ = 0;
};

/// Steers the congestion loss to its target, for a policer or a buffer that is shorter than the target delay.
class LossLaw {
 public:
  /// Returns infinity if there was no congestion loss for some time.
  double update_rate(const PathSample& sample, const PathModel& model);

 private:
  double boost_ =
      INFINITY;  ///< Multiplies the step, and grows exponentially while the loss is below its target.

  // The mean rate has the same window as the loss, so that a reduction is not repeated.
  double packet_count_ = 0;
  double duration_s_ = 0;
};

}  // namespace rankcast
