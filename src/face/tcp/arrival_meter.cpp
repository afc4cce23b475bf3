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

ArrivalMeter::ArrivalMeter(Duration min_rtt) : slice_count_(kInitialSlicesPerRound) { set_min_rtt(min_rtt); }

void ArrivalMeter::set_min_rtt(Duration min_rtt) {
  round_ = std::max(min_rtt, kMinArrivalRound);
  if (busy_time_ == 0ns) duration_s_ = to_seconds(std::max<Duration>(min_rtt, 1ms));
}

void ArrivalMeter::skip_sender_idle_time(TimePoint now, Duration send_time) {
  min_delay_ = std::min(min_delay_, now.time_since_epoch() - send_time);
  skip_idle_time(TimePoint{send_time + min_delay_});
}

void ArrivalMeter::count_slice(TimePoint now) {
  if (now > arrival_time_) {
    const Duration pause = now - std::exchange(arrival_time_, now);
    busy_time_ += std::min(pause, round_);
    is_in_startup_ = is_in_startup_ && busy_time_ < kStartupRoundCount * round_;
    const double round_count = to_seconds(pause) / to_seconds(round_);
    // One pause counts for no more than all earlier ones, because a face with a low estimate may get no
    // further request.
    const double decay = std::exp(-std::min(round_count, 1.0) / (is_in_startup_ ? 2 : kAveragedRoundCount));
    slice_count_ *= decay;
    duration_s_ = (duration_s_ * decay) + std::min(to_seconds(pause), duration_s_);
    longest_pause_s_ = std::max(longest_pause_s_ * std::exp(-round_count / kPauseMemoryRoundCount),
                                to_seconds(std::min(pause, kMaxPauseRoundCount * round_)));
  }
  slice_count_ += 1;
}

LinkEstimate ArrivalMeter::get_estimate() const {
  return {.delivery_rate_pps = slice_count_ / duration_s_,
          .is_in_startup = is_in_startup_,
          .delivery_pause = from_seconds(longest_pause_s_)};
}

}  // namespace rankcast
