// Estimates the rate of a TCP connection from the arrival of its slices, because the kernel's congestion
// controller is at the other end. A lost segment pauses the arrivals, and its retransmission releases a
// burst.
#pragma once

#include "face/face_options.hpp"

namespace rankcast {

class ArrivalMeter {
 public:
  explicit ArrivalMeter(Duration rtt);

  /// Reports that no slice was expected until `now`.
  void skip_idle_time(TimePoint now) { arrival_time_ = std::max(arrival_time_, now); }
  void count_slice(TimePoint now, Duration min_rtt);

  [[nodiscard]] LinkEstimate get_estimate() const;

 private:
  TimePoint arrival_time_;
  Duration busy_time_{};
  bool is_in_startup_ = true;

  // These decay exponentially over the busy time.
  double slice_count_;
  double duration_s_;
  double longest_pause_s_ = 0;
};

}  // namespace rankcast
