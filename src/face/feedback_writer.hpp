// Turns the allowance of a congestion controller into feedback, for any transport.
#pragma once

#include <cmath>

#include "congestion/congestion_controller.hpp"
#include "wire/control_packet.hpp"

namespace rankcast {

class FeedbackWriter {
 public:
  /// nullopt removes the limit.
  void set_rate_limit(std::optional<double> rate_pps) { rate_limit_pps_ = rate_pps.value_or(INFINITY); }

  /// Leaves the credit at 0.
  Feedback make_feedback(const SendAllowance& allowance);

  /// Is infinite without a limit.
  [[nodiscard]] double get_rate_limit_pps() const { return rate_limit_pps_; }

  /// Returns whether the limit has lowered the rate of the last feedback.
  [[nodiscard]] bool is_rate_limited() const { return is_rate_limited_; }

 private:
  double rate_limit_pps_ = INFINITY;
  double rounding_error_pps_ = 0;  ///< Carried over, because 1 packet/s is much of a low rate.
  bool is_rate_limited_ = false;
};

}  // namespace rankcast
