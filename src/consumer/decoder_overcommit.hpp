// A generation needs no decoder until its first slice arrives, one round trip after its Interest. More
// generations than decoders may therefore be active, if enough of the earlier ones complete in that time.
#pragma once

#include <algorithm>
#include <deque>

#include "base/time.hpp"

namespace rankcast {

class DecoderOvercommit {
 public:
  explicit DecoderOvercommit(size_t decoder_count)
      : min_decoder_count_(decoder_count), decoder_count_(decoder_count) {}

  /// Raises the decoder count to `count`, at most to kMaxGrowthFactor times its initial value.
  void reserve_decoders(size_t count) {
    decoder_count_ = std::clamp(count, decoder_count_, kMaxGrowthFactor * min_decoder_count_);
  }
  [[nodiscard]] size_t get_decoder_count() const { return decoder_count_; }

  void record_completion(TimePoint now) {
    completion_times_.push_back(now);
    if (completion_times_.size() > decoder_count_) completion_times_.pop_front();
  }

  /// Returns how many generations beyond the initial decoder count may be active.
  [[nodiscard]] size_t get_extra_count(TimePoint now, Duration rtt) const {
    const auto recent_count =
        completion_times_.end() - std::ranges::upper_bound(completion_times_, now - rtt);
    const auto decoder_count = static_cast<double>(decoder_count_);
    const double count =
        (kExpectedFraction * static_cast<double>(recent_count)) - (kReserveFraction * decoder_count);
    return decoder_count_ - min_decoder_count_ +
           static_cast<size_t>(std::clamp(count, 0.0, kMaxExtraFraction * decoder_count));
  }

 private:
  // The next round trip can complete fewer generations than the last, and a slice without a decoder is
  // wasted.
  static constexpr double kExpectedFraction = 0.8;
  static constexpr double kReserveFraction = 0.08;
  static constexpr double kMaxExtraFraction = 0.5;

  // Keeps a path of 1 Gbit/s and 300 ms above half of its rate at 10% loss.
  static constexpr size_t kMaxGrowthFactor = 2;

  size_t min_decoder_count_;
  size_t decoder_count_;
  std::deque<TimePoint> completion_times_;
};

}  // namespace rankcast
