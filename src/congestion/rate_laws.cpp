#include "congestion/rate_laws.hpp"

#include <algorithm>
#include <cmath>

namespace rankcast {
namespace {

/// The fraction of the delay error that one loop delay removes.
constexpr double kDelayGain = 0.8;

/// The fair rate is a mean over many flows, so it follows the reductions of one flow much less.
constexpr double kCrowdDelayGain = 1.6;

// A step is the relative change of the rate in one loop delay, or in one loss window.
constexpr double kMaxStep = 0.45;
constexpr double kMaxLossStep = 0.2;

/// The time per doubling of the loss law's boost.
constexpr double kLossBoostWindows = 1.7;

// The limits on one increase towards the fair rate, and towards an earlier share of the link.
constexpr double kMaxFairRateGain = 1.5;
constexpr double kMaxLinkRateGain = 3;

/// In overload, a flow approaches the fair rate at least this fast, whatever the confidence is.
constexpr double kOverloadExponent = 0.14;

/// Returns the rate that a law multiplies by its gain: the fair rate in a crowd, and otherwise
/// `own_rate_pps`.
double compute_base_rate_pps(const PathModel& model, double own_rate_pps) {
  const double ratio = std::min(model.get_fair_rate_pps() / own_rate_pps, kMaxFairRateGain);
  // A flow that fills its link with the help of other routers leaves a congested one to its crowd.
  if (!model.may_be_in_crowd() && model.is_crowd_congested())
    return own_rate_pps * std::pow(model.get_own_fraction(), kOverloadExponent * model.crowd_confidence);
  if (!model.may_be_in_crowd()) return own_rate_pps;
  // The delay does not show whether a fair rate applies, but without one, its jitter shows other traffic.
  const bool is_overloaded =
      model.congestion_loss > 0 || (model.summary.fair_rate_pps == 0 && model.jitter_s > kIdleNoiseSeconds &&
                                    model.mean_queue_delay_s > model.get_target_delay_s());
  return own_rate_pps * std::pow(ratio, std::max(model.crowd_confidence * model.get_signal_support(ratio),
                                                 is_overloaded ? kOverloadExponent : 0));
}

}  // namespace

double DelayLaw::update_rate(const PathSample& sample, const PathModel& model) {
  const double loop_delay_s = model.get_loop_delay_s();
  const double target_delay_s = model.get_target_delay_s();
  const double error_s = target_delay_s - model.queue_delay_s;
  if (error_s < 0 || model.congestion_loss > 0) record_congestion(model);

  const bool is_probing = std::max(model.queue_delay_s, model.mean_queue_delay_s) < target_delay_s / 4;
  const double loop_count = sample.was_sender_idle() ? 0 : sample.duration_s / loop_delay_s;
  boost_ = is_probing ? std::min(boost_ * std::exp2(loop_count), 1e6) : 1;
  const double step = std::clamp(
      boost_ *
          std::lerp(kDelayGain, kCrowdDelayGain, model.crowd_confidence * (1 - model.get_peak_link_share())) *
          error_s / loop_delay_s,
      -kMaxStep / (1 + kMaxStep), kMaxStep);
  const double rate_pps =
      compute_base_rate_pps(model, std::min(model.rate_pps, model.max_link_rate_pps)) * (1 + step);
  if (!model.is_queue_empty()) return rate_pps;

  const double previous_share_pps = congested_rate_pps_ * model.link_rate_pps / congested_link_rate_pps_;
  if (!std::isfinite(previous_share_pps)) return rate_pps;
  return std::max(rate_pps, (1 - model.crowd_confidence) *
                                std::min(previous_share_pps, kMaxLinkRateGain * model.rate_pps));
}

void DelayLaw::record_congestion(const PathModel& model) {
  congested_rate_pps_ = model.rate_pps;
  congested_link_rate_pps_ = model.link_rate_pps;
}

double LossLaw::update_rate(const PathSample& sample, const PathModel& model) {
  const double window_count = sample.active_duration_s / model.get_loss_window_s();
  const double rate_pps = sample.was_sender_idle() ? model.rate_pps : sample.get_active_rate_pps();
  const double weight = std::exp(-window_count);
  packet_count_ = (weight * packet_count_) + (rate_pps * sample.active_duration_s);
  duration_s_ = (weight * duration_s_) + sample.active_duration_s;

  const double error = model.get_target_loss() - model.congestion_loss;
  boost_ = error > 0 ? boost_ * std::exp2(window_count / kLossBoostWindows) : 1;
  if (model.congestion_loss == 0 && model.is_buffer_deep()) boost_ = INFINITY;

  const double step = boost_ * error;
  if (step >= kMaxLossStep) return INFINITY;
  return compute_base_rate_pps(model, packet_count_ / duration_s_) * (1 + step);
}

}  // namespace rankcast
