// The two control laws. Each multiplies the arrival rate by a gain, and the lower result is the pacing rate.
// The arrival rates add up to the capacity, so the loop gain does not depend on the number of flows.
#pragma once

#include "congestion/path_model.hpp"
#include "congestion/path_sampler.hpp"

namespace rankcast {

/// Steers the queueing delay to its target.
class DelayLaw {
 public:
  /// `drift` is the result of ShareEstimator::compute_drift().
  double update_rate(const PathSample& sample, const PathModel& model, double drift);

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
  /// Returns the part of the step that leads to the rate of the other flows.
  double update_share_step(double window_count, const PathModel& model);

  /// The step without loss. It starts at the target, and grows exponentially while the loss is below that.
  double growth_ = INFINITY;

  // The mean rate has the same window as the loss, so that a reduction is not repeated.
  double packet_count_ = 0;
  double duration_s_ = 0;

  double mean_loss_ = 0;
  double lasting_hint_error_ = 0;
};

}  // namespace rankcast
