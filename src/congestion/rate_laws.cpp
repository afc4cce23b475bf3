#include "congestion/rate_laws.hpp"

#include <algorithm>
#include <cmath>

namespace rankcast {
namespace {

/// The fraction of the delay error that one loop delay removes.
constexpr double kDelayGain = 1.2;

// A step is the relative change of the rate in one loop delay, or in one loss window.
constexpr double kMaxStep = 0.51;
constexpr double kMaxLossStep = 0.31;

/// The drift's step grows with the loop delay only up to this. On a longer path, the swing of the queue from
/// one step would distort the next probe, and sustain an oscillation.
constexpr double kMaxDriftLoopSeconds = 0.1;

/// The limit on one increase towards an earlier share of the link.
constexpr double kMaxLinkRateGain = 3;

// The loss law's step per unit of the hint's error: upwards, and downwards per unit of loss.
constexpr double kHintIncreaseGain = 0.5;
constexpr double kHintDecreaseGain = 2.5;
constexpr double kPairDivisor = 2;

/// The time in which an increase fades if it does not succeed.
constexpr double kHintFadeSeconds = 20;

}  // namespace

double DelayLaw::update_rate(const PathSample& sample, const PathModel& model, double drift) {
  const double loop_delay_s = model.get_loop_delay_s();
  const double target_delay_s = model.get_target_delay_s();
  const double error_s = target_delay_s - model.queue_delay_s;
  if (error_s < 0 || model.congestion_loss > 0) record_congestion(model);

  // Until its first baseline, a face takes the queue of the faces that it joins for base delay.
  const bool is_probing = (model.has_baseline || model.coupled_goodput_pps == 0) && model.is_queue_empty() &&
                          model.mean_queue_delay_s < kEmptyQueueFraction * target_delay_s;
  const double loop_count = sample.was_sender_idle() ? 0 : sample.duration_s / loop_delay_s;
  boost_ = is_probing ? std::min(boost_ * std::exp2(loop_count), 1e6) : 1;
  // Other flows never lower a rate at which the queue is empty.
  if (drift < 0 && !model.is_background) drift *= std::min(1.0, model.queue_delay_s / target_delay_s);
  const double step =
      std::clamp((boost_ * kDelayGain * error_s / loop_delay_s) +
                     ((1 + kRateSmoothingLoops) * std::min(loop_delay_s, kMaxDriftLoopSeconds) * drift),
                 -kMaxStep / (1 + kMaxStep), kMaxStep);
  const double rate_pps = std::min(model.rate_pps, model.max_link_rate_pps) * (1 + step);
  if (!model.is_queue_empty()) return rate_pps;

  const double previous_share_pps = congested_rate_pps_ * model.link_rate_pps / congested_link_rate_pps_;
  if (!std::isfinite(previous_share_pps)) return rate_pps;
  return std::max(rate_pps, std::min(previous_share_pps, kMaxLinkRateGain * model.rate_pps));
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

  // The law is linear, so the errors of a group's flows cancel at their bottleneck. Those of a flow that is
  // alone, or far above its hint, do not, and must not lower its rate.
  const double independence =
      model.hint_pps == 0 ? 1 : std::pow(std::min(0.0, model.compute_hint_error()), 2);
  const double loss =
      std::max(model.excess_loss, model.congestion_loss > 0 ? model.congestion_loss : -model.loss_noise) -
      (independence * model.loss_noise);
  mean_loss_ = std::lerp(mean_loss_, std::min(loss, kSupportedLoss), std::min(1.0, window_count));
  const double share_step = update_share_step(window_count, model);

  const double target_loss = model.get_target_loss();
  if (model.congestion_loss > target_loss) growth_ = 0;
  if (model.congestion_loss == 0 && model.is_buffer_deep()) growth_ = INFINITY;
  const double headroom = std::clamp(1 - (loss / target_loss), -1.0, 1.0);
  const bool has_spare_capacity =
      model.time_since_overflow_s > to_seconds(kProbePeriod) &&
      (independence == 1 || model.recent_loss < kSupportedLoss / 2 || model.has_heavy_random_loss);
  growth_ = std::max(target_loss, growth_ * std::exp2((has_spare_capacity ? 2 : headroom) * window_count));
  if (growth_ >= kMaxLossStep) return growth_ = INFINITY;
  return packet_count_ / duration_s_ * std::max(1 + growth_ - loss + share_step, 1 - (2 * kMaxStep));
}

double LossLaw::update_share_step(double window_count, const PathModel& model) {
  // Without a hint, a flow whose link queues other traffic assumes one other flow.
  const double pair_error = model.is_link_shared() && model.has_queueing_noise()
                                ? std::min(1.0, -std::log(2 * model.get_link_share())) / kPairDivisor
                                : 0;
  const double error = model.hint_pps > 0 ? model.compute_hint_error() : pair_error;
  lasting_hint_error_ = std::lerp(lasting_hint_error_, model.is_loss_limited ? std::max(error, 0.0) : 0,
                                  std::min(1.0, window_count * model.get_loss_window_s() / kHintFadeSeconds));

  // The other flows can have policers of their own. So an increase fades unless it succeeds, and only the
  // flow's own loss supports a decrease. The many short windows of an overshoot must not multiply that.
  if (error > 0) return kHintIncreaseGain * std::max(0.0, error - lasting_hint_error_);
  return error * std::clamp(kHintDecreaseGain * mean_loss_, 0.0,
                            kHintIncreaseGain * model.get_loss_window_s() / to_seconds(kProbePeriod));
}

}  // namespace rankcast
