#include "congestion/delay_law.hpp"

#include <algorithm>
#include <cmath>

namespace rankcast {
namespace {

/// The fraction of the delay error that one loop delay removes.
constexpr double kDelayGain = 1.2;

/// A step is the relative change of the rate in one loop delay.
constexpr double kMaxStep = 0.51;

/// The limit on one increase towards an earlier share of the link.
constexpr double kMaxLinkRateGain = 3;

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
  if (drift < 0) drift *= std::min(1.0, model.queue_delay_s / target_delay_s);
  const double step = std::clamp(
      (boost_ * kDelayGain * error_s / loop_delay_s) + ((1 + kRateSmoothingLoops) * loop_delay_s * drift),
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

}  // namespace rankcast
