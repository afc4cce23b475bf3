// The control law for a bottleneck with a queue. It multiplies the arrival rate by a gain. The arrival rates
// add up to the capacity, so the loop gain does not depend on the number of flows.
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

}  // namespace rankcast
