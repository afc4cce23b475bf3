// Exponential backoff of retransmissions and tail probes.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace rankcast {

/// The first attempts do not back off, because random loss is far more likely than an outage.
inline Duration apply_backoff(Duration timeout, int attempt_count) {
  constexpr Duration kMaxBackoff = 1s;
  return std::max(timeout, std::min(apply_doublings(timeout, attempt_count - 2, 10), kMaxBackoff));
}

}  // namespace rankcast
