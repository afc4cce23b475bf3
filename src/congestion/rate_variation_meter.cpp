#include "congestion/rate_variation_meter.hpp"

#include <utility>

namespace rankcast {
namespace {

constexpr double kSlopeIntervalSeconds = 0.1;
constexpr double kSlopeHistorySeconds = 2;
constexpr double kSlopeJitterMargin = 2;

constexpr double kMaxLinkRateError = 0.1;

/// Keeps a single change of the rate or the route from counting as variation.
constexpr double kMaxSlope = 0.25;

/// Other flows that adapt their rates cause less.
constexpr double kMinMeanSlope = 0.04;

// The delay shows only decreases of the rate while the queue is often empty, so the gain is above 1. The
// queue at a decrease is a multiple of the reserve (journal/varying-links.md).
constexpr double kReserveGain = 6;

}  // namespace

void RateVariationMeter::add_sample(const PathSample& sample, const PathModel& model) {
  if (model.is_in_startup || sample.phase < ProbePhase::kReference) {
    first_delay_s_ = NAN;
    return;
  }
  interval_s_ = std::isnan(first_delay_s_) ? 0 : interval_s_ + sample.duration_s;
  if (interval_s_ == 0) first_delay_s_ = sample.min_delay_s;
  if (interval_s_ < kSlopeIntervalSeconds) return;
  const double change_s = std::abs(sample.min_delay_s - std::exchange(first_delay_s_, sample.min_delay_s));
  const double slope =
      std::clamp((change_s - (kSlopeJitterMargin * model.jitter_s)) / interval_s_, 0.0, kMaxSlope);
  // Other flows change the delay too, but not the dispersion.
  // Much jitter makes the dispersion steady, but it then shows nothing about the link.
  const bool is_link_constant =
      (model.is_dispersion_regular() || model.jitter_s < kIdleNoiseSeconds) &&
      std::abs(std::log(model.link_rate_pps / model.mean_link_rate_pps)) < kMaxLinkRateError;
  mean_slope_ = std::lerp(mean_slope_, is_link_constant ? 0 : slope,
                          std::min(1.0, std::exchange(interval_s_, 0) / kSlopeHistorySeconds));
}

double RateVariationMeter::compute_reserve_delay_s(const PathModel& model) const {
  return std::clamp(kReserveGain * (mean_slope_ - kMinMeanSlope) * (model.base_rtt_s + kMaxSampleSeconds),
                    0.0, kMaxReserveSeconds);
}

}  // namespace rankcast
