#include "face/burst_scaler.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "face/pacer.hpp"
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

// The bursts of a crowd meet in a queue at random, so they delay each other for much less than their
// interval. It grows with the table's rate, because below a few hundred Mbit/s there is little CPU time to
// save.
constexpr size_t kMinCrowdFaceCount = 16;
constexpr double kCrowdIntervalSeconds = 0.012;
constexpr double kCrowdRatePps = 50'000;

constexpr double kWakeUpsPerBurst = 4;

double limit_interval(double interval_s, double max_interval_s) {
  return interval_s > kMinBurstIntervalSeconds ? std::min(interval_s, max_interval_s) : 0;
}

}  // namespace

void BurstScaler::record_poll(TimePoint now, TimePoint next_deadline, size_t face_count, size_t slice_count) {
  slice_count_ += slice_count;
  if (now > due_time_) busy_time_ += now - due_time_;
  due_time_ = std::max(now, next_deadline);
  if (now < sample_start_time_ + kLoadSampleDuration) return;
  const double sample_duration_s = to_seconds(now - std::exchange(sample_start_time_, now));
  load_ = to_seconds(std::exchange(busy_time_, {})) / sample_duration_s;
  // One pause of the process counts as one sample, and a long idle time as many.
  const double sample_count = load_ > kTargetLoad ? 1 : sample_duration_s / to_seconds(kLoadSampleDuration);
  const double interval_s =
      std::max(load_interval_s_, kMinBurstIntervalSeconds) * std::exp(sample_count * (load_ - kTargetLoad));
  load_interval_s_ = limit_interval(interval_s, to_seconds(kMaxBurstInterval));
  const double rate_pps = static_cast<double>(std::exchange(slice_count_, 0)) / sample_duration_s;
  crowd_interval_s_ = limit_interval(kCrowdIntervalSeconds * rate_pps / kCrowdRatePps,
                                     face_count < kMinCrowdFaceCount ? 0 : kCrowdIntervalSeconds);
}

double BurstScaler::get_irreducible_load() const {
  return load_interval_s_ < to_seconds(kMaxBurstInterval) ? 0 : load_;
}

size_t BurstScaler::scale_burst(double rate_pps, size_t min_packets, size_t max_packets) const {
  if (!prefers_long_bursts()) return min_packets;
  const auto limit_packets = static_cast<double>(max_packets);
  // On average, a burst grows for half of the slack.
  const double slack_packets = std::isinf(rate_pps) ? 0 : rate_pps * to_seconds(get_slack()) / 2;
  return static_cast<size_t>(std::max(static_cast<double>(min_packets),
                                      std::min(rate_pps * get_interval_s(), limit_packets - slack_packets)));
}

Duration BurstScaler::get_slack() const {
  return std::min(from_seconds(get_interval_s() / kWakeUpsPerBurst), Pacer::kMaxSlack);
}

}  // namespace rankcast
