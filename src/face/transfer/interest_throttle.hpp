// A token bucket for a client's Interests that end in a Cancel or an overload Nack. They cost the router CPU
// time and the client no bandwidth, so nothing else limits their rate.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.hpp"

namespace rankcast {

class InterestThrottle {
 public:
  /// `sent_slice_count` is the session's total. Sent slices add tokens too, so fast faces may cancel more.
  void count_wasted_interest(TimePoint now, uint64_t sent_slice_count) {
    const auto new_slice_count =
        static_cast<int64_t>(sent_slice_count - std::exchange(sent_slice_count_, sent_slice_count));
    empty_time_ -= kTokenInterval / kSlicesPerToken * new_slice_count;
    empty_time_ = std::max(empty_time_, now - (kMaxTokens * kTokenInterval)) + kTokenInterval;
  }

  [[nodiscard]] TimePoint get_resume_time() const { return empty_time_; }

 private:
  static constexpr Duration kTokenInterval = 20ms;
  static constexpr int kSlicesPerToken = 100;
  static constexpr int kMaxTokens = 512;  ///< More than the open requests of a gigabit client.

  TimePoint empty_time_ = TimePoint{} - (kMaxTokens * kTokenInterval);
  uint64_t sent_slice_count_ = 0;
};

}  // namespace rankcast
