// The router's port: one FIFO for the consoles of all threads, because ordered service loads them unequally.
#pragma once

#include <atomic>
#include <optional>

#include "base/time.hpp"

namespace rankcast {

class SharedPort {
 public:
  explicit SharedPort(double rate_bps) : rate_bps_(rate_bps) {}

  /// Returns when the first byte leaves, or nullopt if the queue is full. Messages leave in the order of the
  /// calls, so the polling interval of a thread appears as jitter.
  std::optional<TimePoint> enqueue_message(TimePoint send_time, size_t size_bytes) {
    TimePoint idle_time = idle_time_;
    while (idle_time <= send_time + kBuffer) {
      const TimePoint start_time = std::max(idle_time, send_time);
      if (idle_time_.compare_exchange_weak(idle_time, start_time + get_transmission_time(size_bytes)))
        return start_time;
    }
    return std::nullopt;
  }

  [[nodiscard]] Duration get_transmission_time(size_t size_bytes) const {
    return from_seconds(8 * static_cast<double>(size_bytes) / rate_bps_);
  }

 private:
  static constexpr Duration kBuffer = 20ms;

  double rate_bps_;
  std::atomic<TimePoint> idle_time_;
};

}  // namespace rankcast
