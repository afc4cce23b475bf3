#include "face/burst_scaler.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "wire/probe_schedule.hpp"

namespace rankcast {
namespace {

constexpr Duration kLoadSampleDuration = kProbePeriod / 8;

// The pulses of the probes send up to twice the rate, and must leave on time.
constexpr double kTargetLoad = 0.5;

// Shorter intervals lengthen hardly any burst.
constexpr double kMinBurstIntervalSeconds = 0.002;

// Every baseline of the probes needs a burst.
constexpr Duration kMaxBurstInterval = get_phase_duration(ProbePhase::kBaseline);

}  // namespace

void BurstScaler::record_poll(TimePoint now, TimePoint next_deadline) {
  if (now > due_time_) busy_time_ += now - due_time_;
  due_time_ = std::max(now, next_deadline);
  if (now < sample_start_time_ + kLoadSampleDuration) return;
  const double sample_duration_s = to_seconds(now - std::exchange(sample_start_time_, now));
  load_ = to_seconds(std::exchange(busy_time_, {})) / sample_duration_s;
  // One pause of the process counts as one sample, and a long idle time as many.
  const double sample_count = load_ > kTargetLoad ? 1 : sample_duration_s / to_seconds(kLoadSampleDuration);
  const double interval_s =
      std::max(burst_interval_s_, kMinBurstIntervalSeconds) * std::exp(sample_count * (load_ - kTargetLoad));
  burst_interval_s_ =
      interval_s > kMinBurstIntervalSeconds ? std::min(interval_s, to_seconds(kMaxBurstInterval)) : 0;
}

double BurstScaler::get_irreducible_load() const {
  return burst_interval_s_ < to_seconds(kMaxBurstInterval) ? 0 : load_;
}

size_t BurstScaler::scale_burst(double rate_pps, size_t min_packets, size_t max_packets) const {
  if (!is_busy()) return min_packets;
  const double packets = std::min(rate_pps * burst_interval_s_, static_cast<double>(max_packets));
  return std::max(min_packets, static_cast<size_t>(packets));
}

}  // namespace rankcast
