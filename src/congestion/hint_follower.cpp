#include "congestion/hint_follower.hpp"

#include <utility>

namespace rankcast {
namespace {

// In the logarithm of the rate. A smaller step than the minimum has no measurable effect.
constexpr double kMinStep = 0.12;
constexpr double kMaxIncrease = 0.4;
constexpr double kTestStep = 0.2;

/// The fraction of a lead over the hint, or of a small deficit, that one period removes.
constexpr double kFollowingGain = 0.5;

/// An increase has succeeded if the delivery rate follows by this fraction.
constexpr double kMinElasticity = 0.33;

constexpr double kBackoffFactor = 3;
constexpr double kSharedDrop = 0.08;
constexpr double kSharedSigma = 1;
constexpr double kDecreaseMemory = 0.8;

/// Without a hint, a flow whose link queues other traffic assumes one other flow.
double compute_share_error(double rate_pps, const PathModel& model) {
  const bool has_other_traffic =
      model.is_link_shared() && model.is_dispersion_regular() && model.jitter_s > kIdleNoiseSeconds / 2;
  if (model.hint_pps > 0 || !has_other_traffic) return model.compute_hint_error(rate_pps);
  return -std::log(2 * model.get_link_share());
}

}  // namespace

double HintFollower::update_step(const LossPeriod& period, const PathModel& model) {
  const double total_rate_pps = period.delivery_rate_pps + model.coupled_goodput_pps;
  const double margin = kSharedDrop + (kSharedSigma / std::sqrt(period.packet_count + 1));
  const bool was_displaced = period.has_overload && total_rate_pps < (1 - margin) * peak_rate_pps_.value_or(0);
  peak_rate_pps_ = peak_rate_pps_ ? std::max(*peak_rate_pps_, period.delivery_rate_pps) : 0;
  if (was_displaced) sharing_ = Sharing::kShared;

  if (const double increase = std::exchange(increase_, 0); increase > 0) {
    if (period.delivery_rate_pps < rate_before_increase_pps_ * std::exp(kMinElasticity * increase)) {
      record_failure();
      if (sharing_ == Sharing::kUnknown) sharing_ = Sharing::kPrivate;
    } else if (period.has_overload) {
      backoff_periods_ = 1;
      sharing_ = Sharing::kShared;
    }
  }
  if (period.has_headroom && decrease_ > kMinStep) {
    record_failure();
    sharing_ = Sharing::kPrivate;
    peak_rate_pps_.reset();
    return std::exchange(decrease_, 0);
  }
  decrease_ *= period.has_overload ? 0 : kDecreaseMemory;

  const double error = compute_share_error(total_rate_pps, model);
  const bool is_shared = sharing_ == Sharing::kShared;
  if (--delay_periods_ > 0 && (error > 0 || !is_shared)) return 0;
  if (is_shared && error < kMinStep) {
    const double step = period.has_headroom ? 0 : kFollowingGain * error;
    decrease_ = std::max(0.0, decrease_ - step);
    return step;
  }
  if (sharing_ == Sharing::kPrivate && error < kMinStep) return 0;
  rate_before_increase_pps_ = period.delivery_rate_pps;
  return increase_ = std::clamp(error, kTestStep, std::max(kTestStep, kMaxIncrease));
}

void HintFollower::record_failure() { delay_periods_ = backoff_periods_ *= kBackoffFactor; }

}  // namespace rankcast
