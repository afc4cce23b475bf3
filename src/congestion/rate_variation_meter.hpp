// Detects a link whose rate changes faster than the control loop can follow, such as a cellular one.
#pragma once

#include "congestion/path_model.hpp"
#include "congestion/path_sampler.hpp"

namespace rankcast {

/// A relative change of the link's rate changes the delay by as many seconds per second.
class RateVariationMeter {
 public:
  void add_sample(const PathSample& sample, const PathModel& model);

  /// Returns the queue that keeps the link busy from an increase of its rate until the sender has followed.
  /// Is 0 for a link of constant rate.
  [[nodiscard]] double compute_reserve_delay_s(const PathModel& model) const;

 private:
  double interval_s_ = 0;
  double first_delay_s_ = NAN;
  double mean_slope_ = 0;
};

}  // namespace rankcast
