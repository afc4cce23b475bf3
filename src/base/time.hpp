// Time types. Protocol logic receives the time from its caller and never reads a clock.
#pragma once

#include <algorithm>
#include <chrono>

namespace rankcast {

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

/// The deadline of a timer that is not set.
inline constexpr TimePoint kNoDeadline = TimePoint::max();

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

/// Doubles `duration` `count` times, but at most `max_count` times. A negative `count` leaves it unchanged.
constexpr Duration apply_doublings(Duration duration, int64_t count, int64_t max_count) {
  return duration * (int64_t{1} << std::clamp<int64_t>(count, 0, max_count));
}

}  // namespace rankcast
