// The clock of the probe schedule. Routers that feed one bottleneck must probe at the same time, so each node
// advances its clock to the latest one among its neighbors. The wall clock is only the initial value.
#pragma once

#include <atomic>
#include <memory>

#include "base/time.hpp"

namespace rankcast {

/// Copies are the same clock, and different threads can use different copies.
class ProbeClock {
 public:
  ProbeClock() : ProbeClock(Duration{}) {}

  /// `offset` is the initial time minus the monotonic time.
  explicit ProbeClock(Duration offset);

  /// Returns the time to tell the neighbors.
  [[nodiscard]] Duration get_time(TimePoint now) const;

  /// Handles the result of get_time() of a neighbor whose lowest round-trip time is `min_rtt`.
  void handle_neighbor_time(TimePoint now, Duration neighbor_time, Duration min_rtt);

  /// Returns what Data timestamps add to the monotonic time. It has the phase of get_time(), and only grows,
  /// by less than kProbePeriod at a time. A receiver therefore sees a step as a shorter path, never as a
  /// queue.
  Duration update_timestamp_offset();

 private:
  struct SharedState {
    std::atomic<Duration> offset;
    std::atomic<TimePoint> next_step_time{TimePoint::min()};
  };

  std::shared_ptr<SharedState> state_;
  Duration timestamp_offset_;
};

}  // namespace rankcast
