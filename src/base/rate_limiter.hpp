// A token bucket that holds one second of tokens, stored as one time point.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace rankcast {

class RateLimiter {
 public:
  /// Returns false, and takes nothing, if the bucket is empty.
  bool take_token(TimePoint now, int tokens_per_second) {
    const TimePoint full_time = std::max(full_time_, now) + (Duration(1s) / tokens_per_second);
    if (full_time > now + 1s) return false;
    full_time_ = full_time;
    return true;
  }

 private:
  TimePoint full_time_ = TimePoint::min();
};

}  // namespace rankcast
