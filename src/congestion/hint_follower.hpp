// Moves a flow that loss limits towards the mean rate of the other such flows of its sender.
#pragma once

#include "congestion/path_model.hpp"

namespace rankcast {

/// What one probe period has shown at the limit of the loss law.
struct LossPeriod {
  double delivery_rate_pps = 0;
  double packet_count = 0;
  bool has_overload = false;
  bool has_headroom = false;  ///< Several periods in a row had no overload.
};

/// The other flows can have policers of their own, so the flow tests what each step does. Behind a private
/// policer, an overload always delivers the same rate, and no other flow uses what a decrease frees.
class HintFollower {
 public:
  /// The values are signature columns. Those of unknown and shared flows are adjacent.
  enum class Sharing : uint8_t { kShared = 0, kUnknown = 1, kPrivate = 3 };

  /// Returns the logarithm of a factor for the limit.
  double update_step(const LossPeriod& period, const PathModel& model);

  [[nodiscard]] Sharing get_sharing() const { return sharing_; }

 private:
  /// Makes the next attempt wait longer than the last one.
  void record_failure();

  Sharing sharing_ = Sharing::kUnknown;
  std::optional<double> peak_rate_pps_;  ///< Without the first period, which includes a policer's burst.
  double rate_before_increase_pps_ = 0;
  double increase_ = 0;  ///< Of the last period.
  double decrease_ = 0;  ///< The sum since the last overload.
  int backoff_periods_ = 1;
  int delay_periods_ = 0;
};

}  // namespace rankcast
