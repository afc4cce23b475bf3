#include "congestion/rate_laws.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rankcast {
namespace {

/// The fraction of the delay error that one loop delay removes. The loop oscillates from about 0.7.
constexpr double kDelayGain = 0.55;

/// The fair rate is a mean over many flows, so it follows the reductions of one flow much less.
constexpr double kCrowdDelayGain = 1.15;

// A step is the relative change of the rate in one loop delay, or in one loss window.
constexpr double kMaxStep = 0.33;
constexpr double kMaxBoostedStep = 0.03;
constexpr double kMaxLossStep = 0.2;

// The time per doubling of a boost. It is one loop delay while the queue is empty.
constexpr double kBoostLoops = 3;
constexpr double kLossBoostWindows = 1.5;
constexpr double kMaxBoost = 1024;

constexpr double kMaxLinkRateGain = 3.5;

/// In overload, a flow approaches the fair rate at least this fast, whatever the confidence is.
constexpr double kOverloadExponent = 0.16;
constexpr double kMaxFairRateGain = 2.2;

/// Returns the rate that a law multiplies by its gain: the fair rate in a crowd, and otherwise
/// `own_rate_pps`.
double compute_base_rate_pps(const PathModel& model, double own_rate_pps) {
  const double ratio =
      std::clamp(model.get_fair_rate_pps() / own_rate_pps, 1 / kMaxFairRateGain, kMaxFairRateGain);
  // A flow that fills its link with the help of other routers leaves a congested one to its crowd.
  if (!model.may_be_in_crowd() && model.is_crowd_congested())
    return own_rate_pps * std::pow(model.get_own_fraction(), kOverloadExponent * model.crowd_confidence);
  if (!model.may_be_in_crowd() || (ratio < 1 && model.is_own_link_congested())) return own_rate_pps;
  // The delay does not show whether a fair rate applies, but without one, it shows other traffic.
  const bool is_overloaded =
      model.congestion_loss > 0 ||
      (model.summary.fair_rate_pps > 0 ? model.get_unexpected_loss() > 0
                                       : model.mean_queue_delay_s > model.get_target_delay_s());
  return own_rate_pps * std::pow(ratio, std::max(model.crowd_confidence * model.get_signal_support(ratio),
                                                 is_overloaded ? kOverloadExponent : 0));
}

}  // namespace

void ErrorBoost::update_factor(double error, double doubling_count) {
  const bool has_same_sign = (error > 0) == std::exchange(is_error_positive_, error > 0);
  factor_ = has_same_sign ? std::min(factor_ * std::exp2(doubling_count), kMaxBoost) : 1;
}

void ErrorBoost::maximize_factor() { factor_ = kMaxBoost; }

double ErrorBoost::amplify_step(double step, double max_step) const {
  return std::abs(step) > max_step ? step : std::clamp(factor_ * step, -max_step, max_step);
}

double DelayLaw::update_rate(const PathSample& sample, const PathModel& model) {
  const double loop_delay_s = model.get_loop_delay_s();
  const double target_delay_s = model.get_target_delay_s();
  const double error_s = target_delay_s - model.queue_delay_s;
  const double mean_error_s = target_delay_s - model.mean_queue_delay_s;
  if (error_s < 0 || model.congestion_loss > 0) {
    // The smoothed rate lags behind a link that becomes faster while its queue drains.
    const double previous_share_pps = get_previous_share_pps(model);
    const double recent_rate_pps = has_link_rate_risen(model) ? INFINITY : sample.get_active_rate_pps();
    record_congestion(model);
    congested_rate_pps_ = std::max(congested_rate_pps_, std::min(previous_share_pps, recent_rate_pps));
  }

  const bool is_probing = std::max(model.queue_delay_s, model.mean_queue_delay_s) < target_delay_s / 4;
  const double loop_count = sample.was_sender_idle() ? 0 : sample.duration_s / loop_delay_s;
  boost_.update_factor(mean_error_s, is_probing ? loop_count : loop_count / kBoostLoops);
  // A flow near its link rate builds a queue of its own.
  const double crowd_fraction = model.crowd_confidence * std::min(1.0, 2 * (1 - model.get_peak_link_share()));
  double step = std::lerp(kDelayGain, kCrowdDelayGain, crowd_fraction) * error_s / loop_delay_s;
  if (error_s * mean_error_s > 0) step = boost_.amplify_step(step, is_probing ? kMaxStep : kMaxBoostedStep);

  const double rate_pps =
      compute_base_rate_pps(model, model.rate_pps) * (1 + std::clamp(step, -kMaxStep, kMaxStep));

  if (!model.is_queue_empty()) return rate_pps;
  return std::max(rate_pps, std::min(get_previous_share_pps(model), kMaxLinkRateGain * model.rate_pps));
}

void DelayLaw::record_congestion(const PathModel& model) {
  congested_rate_pps_ = model.rate_pps;
  congested_link_rate_pps_ = model.link_rate_pps;
}

double DelayLaw::get_previous_share_pps(const PathModel& model) const {
  // In a crowd behind fair queueing, the spacing of a burst depends on the other flows.
  if (is_crowd_dominant(model.summary) && model.get_fair_rate_ratio() < 1.5)
    return std::lerp(congested_rate_pps_, std::min(congested_rate_pps_, model.get_fair_rate_pps()),
                     model.crowd_confidence);
  const double rate_pps = congested_rate_pps_ * model.link_rate_pps / congested_link_rate_pps_;
  return std::isfinite(rate_pps) ? rate_pps : 0;
}

bool DelayLaw::has_link_rate_risen(const PathModel& model) const {
  return model.link_rate_pps > 1.25 * congested_link_rate_pps_ &&
         model.max_link_rate_pps < 2 * model.link_rate_pps;
}

double LossLaw::update_rate(const PathSample& sample, const PathModel& model) {
  const double window_count = sample.active_duration_s / model.get_loss_window_s();
  const double rate_pps = sample.was_sender_idle() ? model.rate_pps : sample.get_active_rate_pps();
  mean_rate_pps_ = std::lerp(rate_pps, mean_rate_pps_, mean_rate_pps_ > 0 ? std::exp(-window_count) : 0);

  const double error = model.get_target_loss() - model.congestion_loss;
  boost_.update_factor(error, window_count / kLossBoostWindows);
  if (model.congestion_loss == 0 && model.is_buffer_deep()) boost_.maximize_factor();

  const double step = boost_.amplify_step(error, error > 0 ? kMaxLossStep : kMaxBoostedStep);
  if (step >= kMaxLossStep) return INFINITY;
  return compute_base_rate_pps(model, mean_rate_pps_) * (1 + step);
}

void LossLaw::finish_startup(const PathModel& model) {
  if (model.crowd_loss > 0) boost_ = {};
  if (model.congestion_loss < kSupportedLoss) mean_rate_pps_ = model.rate_pps;
}

}  // namespace rankcast
