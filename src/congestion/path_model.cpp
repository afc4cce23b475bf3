#include "congestion/path_model.hpp"

#include <algorithm>
#include <cmath>

namespace rankcast {
namespace {

// The targets at 1,000 packets/s, which is about 10 Mbit/s. From 5 Mbit/s the target delay is below CoDel's,
// so that CoDel does not drop the packets of other flows.
constexpr double kReferenceDelaySeconds = 0.0022;
constexpr double kReferenceLoss = 0.005;

/// Covers the scheduling delays of the hosts.
constexpr double kMinTargetDelaySeconds = 0.0016;
constexpr double kTargetDelayPerJitter = 1.8;

/// Without it, the flows with the shortest RTT on a shared link would absorb every disturbance.
constexpr double kSharedLoopMarginSeconds = 0.016;

// How far the signals of a flow can exceed those of its crowd by chance. The first is in target delays.
constexpr double kCrowdDelayMargin = 2.5;
constexpr double kCrowdLossMargin = 0.035;

constexpr double kLossWindowPackets = 230;
constexpr double kMaxLossWindowSeconds = 0.25;
constexpr double kMinSampleSeconds = 0.004;

/// One feedback packet per 24 Data packets is 0.3% of the content.
constexpr double kPacketsPerFeedback = 24;

/// Returns the factor of both targets. It falls twice as steeply near the fair rate, which lowers the effect
/// of an error in the base delay.
double compute_target_factor(const PathModel& model) {
  const double rate_ratio = model.is_link_shared() ? std::clamp(model.get_fair_rate_ratio(), 0.25, 4.0) : 1;
  return std::pow(1000 * rate_ratio * model.relative_weight / model.get_goodput_pps(), 0.5);
}

}  // namespace

double PathModel::get_target_delay_s() const {
  return std::max(kMinTargetDelaySeconds, kTargetDelayPerJitter * jitter_s) +
         (kReferenceDelaySeconds * compute_target_factor(*this));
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
  return kReferenceLoss * std::pow(compute_target_factor(*this), 0.5);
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
