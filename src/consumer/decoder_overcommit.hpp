// A generation needs no decoder until its first slice arrives, one round trip after its Interest. More
// generations than decoders may therefore be active, if enough of the earlier ones complete in that time.
#pragma once

#include <algorithm>
#include <deque>

#include "base/time.hpp"

namespace rankcast {

class DecoderOvercommit {
 public:
  explicit DecoderOvercommit(size_t decoder_count) : decoder_count_(decoder_count) {}

  void record_completion(TimePoint now) {
    completion_times_.push_back(now);
    if (completion_times_.size() > decoder_count_) completion_times_.pop_front();
  }

  /// Returns how many generations beyond the decoder count may be active.
  [[nodiscard]] size_t get_extra_count(TimePoint now, Duration rtt) const {
    const auto recent_count =
        completion_times_.end() - std::ranges::upper_bound(completion_times_, now - rtt);
    const auto decoder_count = static_cast<double>(decoder_count_);
    const double count =
        (kExpectedFraction * static_cast<double>(recent_count)) - (kReserveFraction * decoder_count);
    return static_cast<size_t>(std::clamp(count, 0.0, kMaxExtraFraction * decoder_count));
  }

 private:
  // The next round trip can complete fewer generations than the last, and a slice without a decoder is
  // wasted.
  static constexpr double kExpectedFraction = 0.8;
  static constexpr double kReserveFraction = 0.08;
  static constexpr double kMaxExtraFraction = 0.5;

  size_t decoder_count_;
  std::deque<TimePoint> completion_times_;
};

}  // namespace rankcast
