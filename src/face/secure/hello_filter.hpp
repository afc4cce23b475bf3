// Bounds the replies to repeated Hellos. A starting client sends over 70, to outlast a loss burst.
#pragma once

#include <unordered_set>

#include "base/time.hpp"
#include "wire/packet_header.hpp"

namespace rankcast {

class HelloFilter {
 public:
  /// Returns false if the current interval has many replies, and one of them is to `token`.
  bool admit_hello(TimePoint now, SessionToken token) {
    if (now >= interval_end_time_) {
      interval_end_time_ = now + kInterval;
      tokens_.clear();
      hello_count_ = 0;
    }
    ++hello_count_;
    return tokens_.insert(token).second || hello_count_ <= kMaxUnfilteredCount;
  }

 private:
  /// The delay that a lost reply then causes.
  static constexpr Duration kInterval = 25ms;
  static constexpr size_t kMaxUnfilteredCount = 128;

  TimePoint interval_end_time_ = TimePoint::min();
  std::unordered_set<SessionToken> tokens_;
  size_t hello_count_ = 0;
};

}  // namespace rankcast
