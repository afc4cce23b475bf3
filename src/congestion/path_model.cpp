#include "congestion/path_model.hpp"

#include <algorithm>
#include <cmath>

namespace rankcast {
namespace {

// The targets at 1,000 packets/s, which is about 10 Mbit/s, and the powers of the rate that divide them. From
// 5 Mbit/s the target delay is below CoDel's, so that CoDel does not drop the packets of other flows.
constexpr double kReferenceDelaySeconds = 0.0025;
constexpr double kDelayExponent = 0.55;
constexpr double kReferenceLoss = 0.0065;
constexpr double kLossExponent = 0.25;

/// Covers the scheduling delays of the hosts.
constexpr double kMinTargetDelaySeconds = 0.0012;
constexpr double kTargetDelayPerJitter = 1.8;

/// Without it, the flows with the shortest RTT on a shared link would absorb every disturbance.
constexpr double kSharedLoopMarginSeconds = 0.02;

constexpr double kLossWindowPackets = 250;
constexpr double kMaxLossWindowSeconds = 0.3;
constexpr double kMinSampleSeconds = 0.004;

/// One feedback packet per 24 Data packets is 0.3% of the content.
constexpr double kPacketsPerFeedback = 24;

}  // namespace

double PathModel::get_target_delay_s() const {
  // A steeper slope around the fair rate lowers the effect of an error in the base delay.
  const double fairness_factor =
      is_link_shared() ? std::clamp(std::pow(get_fair_rate_ratio(), kDelayExponent), 0.5, 2.0) : 1;
  const double delay_s =
      kMinTargetDelaySeconds + (kReferenceDelaySeconds * std::pow(1000 / get_goodput_pps(), kDelayExponent));
  // The bursts of other flows cause some jitter, and most for the fastest flow.
  return (fairness_factor * delay_s) +
         std::max(0.0, (kTargetDelayPerJitter * jitter_s) - kMinTargetDelaySeconds);
}

double PathModel::get_target_loss() const {
  return kReferenceLoss * std::pow(1000 / get_goodput_pps(), kLossExponent);
}

double PathModel::get_fair_rate_ratio() const {
  if (summary.shared_rate_pps > 0) return summary.shared_rate_pps / get_goodput_pps();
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
