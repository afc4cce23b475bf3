// Estimates the rate of a TCP connection from the arrival of its slices, because the kernel's congestion
// controller is at the other end. A lost segment pauses the arrivals, and its retransmission releases a
// burst.
#pragma once

#include "face/face_options.hpp"

namespace rankcast {

class ArrivalMeter {
 public:
  explicit ArrivalMeter(Duration min_rtt);

  /// Until the first slice, it also determines the rate. A loss in the handshake inflates the first value.
  void set_min_rtt(Duration min_rtt);

  /// Reports that no slice was expected until `now`.
  void skip_idle_time(TimePoint now) { arrival_time_ = std::max(arrival_time_, now); }

  /// Reports that the next slice, which arrives at `now`, was the first after an empty queue at the sender.
  /// `send_time` is on the sender's clock.
  void skip_sender_idle_time(TimePoint now, Duration send_time);
  void count_slice(TimePoint now);

  [[nodiscard]] LinkEstimate get_estimate() const;

 private:
  Duration round_{};
  TimePoint arrival_time_;
  Duration min_delay_ = Duration::max();  ///< One-way, with the offset between the clocks.
  Duration busy_time_{};
  bool is_in_startup_ = true;

  // These decay exponentially over the busy time.
  double slice_count_;
  double duration_s_;
  double longest_pause_s_ = 0;
};

}  // namespace rankcast
