// Decides how long an event loop leaves its sockets unread, as a network device moderates its interrupts. A
// wake-up costs as much CPU time as serving 20 slices (journal/wake-ups.md).
#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.hpp"

namespace rankcast {

class InputModerator {
 public:
  void count_input(TimePoint now, size_t message_count, size_t size_bytes) {
    const double decay = get_decay(now);
    message_count_ = (decay * message_count_) + static_cast<double>(message_count);
    size_bytes_ = (decay * size_bytes_) + static_cast<double>(size_bytes);
    update_time_ = now;
  }

  [[nodiscard]] double get_byte_rate(TimePoint now) const {
    return get_decay(now) * size_bytes_ / to_seconds(kRateWindow);
  }

  /// Returns how long to sleep without watching the sockets. It is at most `max_delay`, and ends by
  /// `deadline`.
  [[nodiscard]] Duration get_delay(TimePoint now, TimePoint deadline, Duration max_delay) const {
    if (deadline <= now) return {};
    const double decay_per_second = get_decay(now) / to_seconds(kRateWindow);
    const double byte_rate = decay_per_second * size_bytes_;
    if (byte_rate * to_seconds(max_delay) > kMaxQueuedBytes)
      max_delay = from_seconds(kMaxQueuedBytes / byte_rate);
    const double expected_message_count = decay_per_second * message_count_ * to_seconds(max_delay);
    return expected_message_count > 1 ? std::min(max_delay, deadline - now) : Duration{};
  }

 private:
  static constexpr Duration kRateWindow = 16ms;

  /// Fits Linux's default limit on a receive buffer, and the L2 cache.
  static constexpr double kMaxQueuedBytes = 128 * 1024;

  [[nodiscard]] double get_decay(TimePoint now) const {
    return std::exp(-to_seconds(now - update_time_) / to_seconds(kRateWindow));
  }

  TimePoint update_time_;
  double message_count_ = 0;  // This and `size_bytes_` decay exponentially.
  double size_bytes_ = 0;
};

}  // namespace rankcast
