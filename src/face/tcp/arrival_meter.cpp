#include "face/tcp/arrival_meter.hpp"

#include <cmath>

namespace rankcast {
namespace {

/// About the second window of TCP's slow start.
constexpr double kInitialSlicesPerRound = 24;

/// A round is one RTT, but at least this long.
constexpr Duration kMinArrivalRound = 20ms;
constexpr int kStartupRoundCount = 12;
constexpr int kAveragedRoundCount = 8;
constexpr int kPauseMemoryRoundCount = 64;

/// A longer pause is an outage or a wait for the upstream, which a larger request window does not cover.
constexpr int kMaxPauseRoundCount = 6;

}  // namespace

ArrivalMeter::ArrivalMeter(Duration rtt)
    : slice_count_(kInitialSlicesPerRound), duration_s_(to_seconds(std::max<Duration>(rtt, 1ms))) {}

void ArrivalMeter::count_slice(TimePoint now, Duration min_rtt) {
  if (now > arrival_time_) {
    const Duration round = std::max(min_rtt, kMinArrivalRound);
    const Duration pause = now - std::exchange(arrival_time_, now);
    busy_time_ += std::min(pause, round);
    is_in_startup_ = is_in_startup_ && busy_time_ < kStartupRoundCount * round;
    const double round_count = to_seconds(pause) / to_seconds(round);
    // One pause must not erase the history, because a face with a low estimate may get no further request.
    const double decay = std::exp(-std::min(round_count, 1.0) / (is_in_startup_ ? 2 : kAveragedRoundCount));
    slice_count_ *= decay;
    duration_s_ = (duration_s_ * decay) + to_seconds(pause);
    longest_pause_s_ = std::max(longest_pause_s_ * std::exp(-round_count / kPauseMemoryRoundCount),
                                to_seconds(std::min(pause, kMaxPauseRoundCount * round)));
  }
  slice_count_ += 1;
}

LinkEstimate ArrivalMeter::get_estimate() const {
  return {.delivery_rate_pps = slice_count_ / duration_s_,
          .is_in_startup = is_in_startup_,
          .delivery_pause = from_seconds(longest_pause_s_)};
}

}  // namespace rankcast
