// Exponential backoff of retransmissions and tail probes.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace rankcast {

/// The first attempts do not back off, because random loss is far more likely than an outage.
inline Duration apply_backoff(Duration timeout, int attempt_count) {
  constexpr Duration kMaxBackoff = 1s;
  return std::max(timeout, std::min(timeout * (1 << std::clamp(attempt_count - 2, 0, 10)), kMaxBackoff));
}

}  // namespace rankcast
