// Time types. Protocol logic receives the time from its caller and never reads a clock.
#pragma once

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

}  // namespace rankcast
