// Round-trip time of one session, smoothed as in RFC 6298.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace rankcast {

class RttEstimator {
 public:
  void add_sample(Duration rtt) {
    // A much lower new minimum shows that all earlier samples included a pause of the neighbor.
    if (!has_sample_ || (rtt < minimum_ && 4 * rtt < smoothed_)) {
      has_sample_ = true;
      smoothed_ = minimum_ = rtt;
      deviation_ = rtt / 8;
      return;
    }
    minimum_ = std::min(minimum_, rtt);
    // A packet that waited in the socket of a paused process must not inflate the timeouts for long.
    rtt = std::min(rtt, (2 * smoothed_) + 50ms);
    deviation_ += (std::chrono::abs(smoothed_ - rtt) - deviation_) / 4;
    smoothed_ += (rtt - smoothed_) / 8;
  }

  [[nodiscard]] Duration get_smoothed() const { return smoothed_; }
  [[nodiscard]] Duration get_minimum() const { return minimum_; }

  /// Returns the time after which an immediate reply is overdue.
  [[nodiscard]] Duration get_timeout() const { return smoothed_ + std::max<Duration>(4 * deviation_, 3ms); }

 private:
  bool has_sample_ = false;
  Duration smoothed_ = 100ms;
  Duration minimum_ = 100ms;
  Duration deviation_ = 25ms;
};

}  // namespace rankcast
