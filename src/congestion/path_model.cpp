#include "congestion/path_model.hpp"

#include <algorithm>
#include <cmath>

namespace rankcast {
namespace {

// The targets at 1,000 packets/s, which is about 10 Mbit/s, and the powers of the rate that divide them. From
// 5 Mbit/s the target delay is below CoDel's, so that CoDel does not drop the packets of other flows.
constexpr double kReferenceDelaySeconds = 0.0025;
constexpr double kDelayExponent = 0.55;
constexpr double kReferenceLoss = 0.005;
constexpr double kLossExponent = 0.25;

/// The rates of a crowd move together, so it keeps the link busy with a shorter queue.
constexpr double kCrowdDelayReduction = 0.2;

/// Covers the scheduling delays of the hosts.
constexpr double kMinTargetDelaySeconds = 0.0012;
constexpr double kTargetDelayPerJitter = 1.8;

/// Without it, the flows with the shortest RTT on a shared link would absorb every disturbance.
constexpr double kSharedLoopMarginSeconds = 0.016;

// How far the signals of a flow can exceed those of its crowd by chance. The first is in target delays.
constexpr double kCrowdDelayMargin = 2.5;
constexpr double kCrowdLossMargin = 0.03;

constexpr double kLossWindowPackets = 250;
constexpr double kMaxLossWindowSeconds = 0.3;
constexpr double kMinSampleSeconds = 0.004;

/// One feedback packet per 24 Data packets is 0.3% of the content.
constexpr double kPacketsPerFeedback = 24;

}  // namespace

double PathModel::get_target_delay_s() const {
  // A steeper slope around the fair rate lowers the effect of an error in the base delay.
  const double exponent = kDelayExponent * (1 - (crowd_confidence / 2));
  const double fairness_factor =
      is_link_shared() ? std::clamp(std::pow(get_fair_rate_ratio(), exponent), 0.5, 2.0) : 1;
  const double delay_s =
      kMinTargetDelaySeconds + (kReferenceDelaySeconds * (1 - (crowd_confidence * kCrowdDelayReduction)) *
                                std::pow(1000 * relative_weight / get_goodput_pps(), kDelayExponent));
  // The bursts of other flows cause some jitter, and most for the fastest flow.
  return (fairness_factor * delay_s) +
         std::max(0.0, (kTargetDelayPerJitter * jitter_s) - kMinTargetDelaySeconds);
}

double PathModel::get_signal_support(double ratio) const {
  const double target_delay_s = get_target_delay_s();
  if (ratio < 1)
    return std::min(1.0, std::max(4 * std::max(queue_delay_s, mean_queue_delay_s) / target_delay_s,
                                  congestion_loss / get_target_loss()));
  const double delay_support =
      kCrowdDelayMargin - ((queue_delay_s - to_seconds(summary.queue_delay)) / target_delay_s);
  const double loss_support = 2 - ((congestion_loss - summary.excess_loss) / kCrowdLossMargin);
  return std::clamp(std::min(delay_support, loss_support), 0.0, 1.0);
}

double PathModel::get_link_jitter_s() const {
  return is_dispersion_regular() ? std::min(jitter_s, kMinTargetDelaySeconds / 2) : jitter_s;
}

double PathModel::get_peak_link_share() const {
  return std::min(get_link_share(),
                  get_goodput_pps() / (1 - random_loss) / std::max(peak_link_rate_pps, 1.0));
}

double PathModel::get_target_loss() const {
  return kReferenceLoss * std::pow(1000 * relative_weight / get_goodput_pps(), kLossExponent);
}

double PathModel::get_fair_rate_ratio() const {
  if (summary.fair_rate_pps > 0) return relative_weight * summary.fair_rate_pps / get_goodput_pps();
  return is_link_shared() ? std::clamp((1 / get_link_share()) - 1, 0.5, 1.0) : 1;
}

double PathModel::get_loop_delay_s() const {
  // A large change of the rate does not wait for periodic feedback.
  const double feedback_delay_s = std::min(get_feedback_interval_s(), kMaxSampleSeconds);
  return base_rtt_s + queue_delay_s + sample_duration_s + feedback_delay_s +
         std::lerp(kSharedLoopMarginSeconds, kMinSampleSeconds, get_link_share());
}

double PathModel::get_loss_window_s() const {
  return std::max(get_loop_delay_s(), std::min(kLossWindowPackets / rate_pps, kMaxLossWindowSeconds));
}

double PathModel::get_min_sample_interval_s() const {
  return std::clamp(base_rtt_s / 4, kMinSampleSeconds, kMaxSampleSeconds);
}

double PathModel::get_feedback_interval_s() const {
  return std::clamp(kPacketsPerFeedback / rate_pps, get_min_sample_interval_s() / 2,
                    to_seconds(kMaxFeedbackInterval));
}

double PathModel::get_link_share() const {
  const double total_rate_pps = rate_pps + (coupled_goodput_pps / (1 - random_loss));
  return total_rate_pps / std::max(total_rate_pps, link_rate_pps);
}

}  // namespace rankcast
