#include "congestion/rate_laws.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rankcast {
namespace {

/// The fraction of the delay error that one loop delay removes. The loop oscillates from about 0.7.
constexpr double kDelayGain = 0.55;

// A step is the relative change of the rate in one loop delay, or in one loss window.
constexpr double kMaxStep = 0.33;
constexpr double kMaxBoostedStep = 0.03;
constexpr double kMaxLossStep = 0.2;

/// The step of a flow that has half of the fair rate. The steps of the flows of one bottleneck cancel.
constexpr double kFairnessStep = 0.065;

// In overload, the flows above the fair rate yield faster: per target delay of excess queue, and per unit of
// loss.
constexpr double kFairnessPerQueue = 1.5;
constexpr double kFairnessPerLoss = 6;

// The time per doubling of a boost. It is one loop delay while the queue is empty.
constexpr double kBoostLoops = 3;
constexpr double kLossBoostWindows = 1.5;
constexpr double kMaxBoost = 1024;

constexpr double kMaxLinkRateGain = 3.5;

double compute_fairness_step(const PathModel& model) {
  return model.is_link_shared() ? kFairnessStep * std::min(1.0, model.get_fair_rate_ratio() - 1) : 0;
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
  double step = kDelayGain * error_s / loop_delay_s;
  if (error_s * mean_error_s > 0) step = boost_.amplify_step(step, is_probing ? kMaxStep : kMaxBoostedStep);

  // The fair rate can be that of another bottleneck, so it counts only if the delay agrees.
  const double excess_queue = std::clamp(-mean_error_s / target_delay_s, 0.0, 3.0);
  const double fairness_step = compute_fairness_step(model) * (1 + (kFairnessPerQueue * excess_queue));
  if (fairness_step * mean_error_s > 0) step += fairness_step;
  const double rate_pps = model.rate_pps * (1 + std::clamp(step, -kMaxStep, kMaxStep));

  if (!model.is_queue_empty()) return rate_pps;
  return std::max(rate_pps, std::min(get_previous_share_pps(model), kMaxLinkRateGain * model.rate_pps));
}

void DelayLaw::record_congestion(const PathModel& model) {
  congested_rate_pps_ = model.rate_pps;
  congested_link_rate_pps_ = model.link_rate_pps;
}

double DelayLaw::get_previous_share_pps(const PathModel& model) const {
  // In a crowd behind fair queueing, the spacing of a burst depends on the other flows.
  if (model.summary.shared_rate_pps > 0 && model.get_fair_rate_ratio() < 1.5) return congested_rate_pps_;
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
  const double fairness_step =
      model.summary.excess_loss + model.congestion_loss > 0 ? compute_fairness_step(model) : 0;
  const double fairness_factor =
      std::pow(std::min(model.get_fair_rate_ratio(), 2.0),
               kFairnessPerLoss * std::min(model.summary.excess_loss, model.congestion_loss));
  return mean_rate_pps_ * (1 + step) * (1 + fairness_step) * fairness_factor;
}

void LossLaw::finish_startup(const PathModel& model) {
  if (model.summary.excess_loss > 0) boost_ = {};
  if (model.congestion_loss < kSupportedLoss) mean_rate_pps_ = model.rate_pps;
}

}  // namespace rankcast
