// The two control laws. Each multiplies the arrival rate, or in a crowd the fair rate, by a gain, and the
// lower result is the pacing rate. Those rates add up to the capacity, so the loop gain does not depend on
// the number of flows.
#pragma once

#include "congestion/path_model.hpp"
#include "congestion/path_sampler.hpp"

namespace rankcast {

/// A factor that grows exponentially while an error keeps its sign. A flow with a small share hardly affects
/// its own error, and would converge slowly without it.
class ErrorBoost {
 public:
  void update_factor(double error, double doubling_count);
  void maximize_factor();

  /// Multiplies `step` by the factor, as far as its magnitude stays within `max_step`.
  [[nodiscard]] double amplify_step(double step, double max_step) const;

 private:
  double factor_ = 1;
  bool is_error_positive_ = true;
};

/// Steers the queueing delay to its target.
class DelayLaw {
 public:
  double update_rate(const PathSample& sample, const PathModel& model);

  /// Remembers the share of the link rate to return to when the queue is empty.
  void record_congestion(const PathModel& model);

  [[nodiscard]] bool has_link_rate_risen(const PathModel& model) const;

 private:
  [[nodiscard]] double get_previous_share_pps(const PathModel& model) const;

  ErrorBoost boost_;
  double congested_rate_pps_ = 0;
  double congested_link_rate_pps_ = 0;
};

/// Steers the congestion loss to its target, for a policer or a buffer that is shorter than the target delay.
class LossLaw {
 public:
  LossLaw() { boost_.maximize_factor(); }

  /// Returns infinity if there was no congestion loss for some time.
  double update_rate(const PathSample& sample, const PathModel& model);

  /// Starts from the present rate, which start-up has reached.
  void finish_startup(const PathModel& model);

 private:
  ErrorBoost boost_;
  double mean_rate_pps_ = 0;  ///< Over the same window as the loss, so that a reduction is not repeated.
};

}  // namespace rankcast
