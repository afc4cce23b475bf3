#include "congestion/sender_clock.hpp"

#include <algorithm>
#include <utility>

namespace rankcast {
namespace {

/// Linux slews a clock by at most 10%. Two clocks can differ by twice that.
constexpr double kMaxClockRateError = 0.25;

/// A local clock that has stopped gives negative round-trip times, which wrap around.
constexpr Duration kMaxRoundTripTime = 10s;

/// After a jump, the backlog still echoes timestamps from before it.
constexpr Duration kSettlingTime = 500ms;

// The lowest delays of two noisy directions occur in different packets. Drift must exceed that effect, which
// is at most the range of the steadier direction.
constexpr double kMinDriftSeconds = 0.001;
constexpr double kRangePerMeanChange = 4;
constexpr double kMinDriftSamples = 8;
constexpr double kChangeHistorySamples = 16;

}  // namespace

void SenderClock::DelayHistory::add_delay(TimePoint now, double delay_s, double weight) {
  mean_change_s = std::lerp(mean_change_s, std::abs(delay_s - std::exchange(last_s, delay_s)), weight);
  if (delay_s >= min_s) return;
  min_s = delay_s;
  min_time = now;
}

void SenderClock::add_round_trip(TimePoint now, Duration send_time, Duration rtt) {
  const TimePoint converted_time = convert_time(now);
  const double delay_s = to_seconds(converted_time.time_since_epoch() - send_time);
  if (rtt > kMaxRoundTripTime || has_clock_jumped(now, delay_s, to_seconds(rtt) - delay_s)) {
    clear_history();
    settling_end_time_ = now + kSettlingTime;
  }
  sample_time_ = now;
  if (now < settling_end_time_) return;
  const double weight = sample_count_ == 0 ? 0 : 1 / std::min(sample_count_, kChangeHistorySamples);
  ++sample_count_;
  downlink_.add_delay(now, delay_s, weight);
  uplink_.add_delay(now, to_seconds(rtt) - delay_s, weight);
  min_rtt_s_ = std::min(min_rtt_s_, to_seconds(rtt));

  noise_s_ =
      std::max(noise_s_, kRangePerMeanChange * std::min(downlink_.mean_change_s, uplink_.mean_change_s));
  const double drift_s = min_rtt_s_ - downlink_.min_s - uplink_.min_s;
  if (sample_count_ < kMinDriftSamples || drift_s < kMinDriftSeconds + noise_s_) return;

  const double rate_error = rate_error_ + (drift_s / to_seconds(uplink_.min_time - downlink_.min_time));
  // The base delay follows a decrease by itself. Only an increase has to be undone.
  const Duration step = uplink_.min_time > downlink_.min_time ? from_seconds(drift_s) : Duration{};
  if (std::abs(rate_error) <= kMaxClockRateError) {  // Otherwise one of the clocks has jumped.
    rate_error_ = rate_error;
    offset_ = now - converted_time + step;
    correction_time_ = now;
    min_converted_time_ = converted_time;
  }
  clear_history();
}

// Only the clocks move the two delays in opposite directions, and their drift does so gradually.
bool SenderClock::has_clock_jumped(TimePoint now, double downlink_delay_s, double uplink_delay_s) const {
  const double downlink_change_s = downlink_delay_s - downlink_.last_s;
  const double uplink_change_s = uplink_delay_s - uplink_.last_s;
  return sample_count_ > 0 && downlink_change_s * uplink_change_s < 0 &&
         std::min(std::abs(downlink_change_s), std::abs(uplink_change_s)) >
             kMinDriftSeconds + noise_s_ + (kMaxClockRateError * to_seconds(now - sample_time_));
}

void SenderClock::clear_history() {
  downlink_ = uplink_ = {};
  min_rtt_s_ = INFINITY;
  sample_count_ = noise_s_ = 0;
}

TimePoint SenderClock::convert_time(TimePoint now) const {
  return std::max(min_converted_time_,
                  now - offset_ - from_seconds(rate_error_ * to_seconds(now - correction_time_)));
}

}  // namespace rankcast
