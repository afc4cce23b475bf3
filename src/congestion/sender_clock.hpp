// Follows the rate of the sender's clock. A rate error makes the one-way delay drift, which would look like a
// queue that grows without end, or would hide one.
#pragma once

#include <cmath>

#include "base/time.hpp"

namespace rankcast {

/// Without drift, the lowest delays of the two directions add up to the lowest round-trip time. A queue or a
/// longer route only raises delays. Drift lowers one of them without lowering their sum.
class SenderClock {
 public:
  /// Adds a packet that has left at `send_time` on the sender's clock, and has completed a round trip.
  void add_round_trip(TimePoint now, Duration send_time, Duration rtt);

  /// Returns `now` on a clock that has the sender's rate and an arbitrary offset. It never decreases.
  [[nodiscard]] TimePoint convert_time(TimePoint now) const;

 private:
  /// One direction's delays, which include the offset between the clocks.
  struct DelayHistory {
    double min_s = INFINITY;
    TimePoint min_time;
    double last_s = 0;
    double mean_change_s = 0;

    void add_delay(TimePoint now, double delay_s, double weight);
  };

  [[nodiscard]] bool has_clock_jumped(TimePoint now, double downlink_delay_s, double uplink_delay_s) const;
  void clear_history();

  TimePoint sample_time_;
  TimePoint settling_end_time_ = TimePoint::min();  ///< Earlier samples are ignored.

  // Since the last correction or jump.
  DelayHistory downlink_;
  DelayHistory uplink_;
  double min_rtt_s_ = INFINITY;
  double noise_s_ = 0;
  double sample_count_ = 0;

  double rate_error_ = 0;  ///< The part of each local second that the sender's clock does not count.
  TimePoint correction_time_;
  Duration offset_{};  ///< The local time minus the converted time, at `correction_time_`.
  TimePoint min_converted_time_ = TimePoint::min();
};

}  // namespace rankcast
