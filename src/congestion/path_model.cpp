#include "congestion/path_model.hpp"

#include <algorithm>
#include <cmath>

namespace rankcast {
namespace {

// The targets at 1,000 packets/s, which is about 10 Mbit/s. From 1.4 Mbit/s the target delay is below
// CoDel's, so that CoDel does not drop the packets of other flows.
constexpr double kReferenceRatePps = 1000;
constexpr double kReferenceDelaySeconds = 0.0013;
constexpr double kReferenceLoss = 0.009;

/// Covers the scheduling delays of the hosts.
constexpr double kMinTargetDelaySeconds = 0.0015;

constexpr double kMinPrivateLinkShare = 0.93;
constexpr double kMinPeakLinkShare = 0.9;
constexpr double kMaxDispersionError = 0.15;

constexpr double kLossWindowPackets = 160;
constexpr double kMaxLossWindowSeconds = 0.65;
constexpr double kHeavyLoss = 0.16;
constexpr double kMinSampleSeconds = 0.004;

/// One feedback packet per 24 Data packets is 0.3% of the content.
constexpr double kPacketsPerFeedback = 24;

// Each feedback packet costs a router CPU time. After the packets of a small fetch, the interval doubles, up
// to this time (journal/feedback-rate.md).
constexpr double kBulkFeedbackSeconds = 0.012;
constexpr double kMinBulkPackets = 10'000;

}  // namespace

double PathModel::get_target_delay_s() const {
  const double noise_s = std::max(kMinTargetDelaySeconds, kTargetDelayPerJitter * jitter_s);
  // Jitter beside regular dispersion comes from the traffic to which a face in the background yields.
  if (is_background) return is_dispersion_regular() ? kMinTargetDelaySeconds : noise_s;
  return noise_s + reserve_delay_s +
         (kReferenceDelaySeconds * std::sqrt(kReferenceRatePps / get_goodput_pps()));
}

double PathModel::get_target_loss() const {
  return kReferenceLoss * std::sqrt(std::sqrt(kReferenceRatePps / get_goodput_pps()));
}

double PathModel::compute_hint_error() const {
  if (hint_pps == 0) return 0;
  return std::clamp(std::log(hint_pps / (get_reported_goodput_pps() + 1)), -1.0, 1.0);
}

bool PathModel::is_dispersion_regular() const {
  return max_link_rate_pps < (1 + kMaxDispersionError) * link_rate_pps;
}

double PathModel::get_link_jitter_s() const {
  // Without any dispersion, as over TCP, the jitter is more likely that of a queue.
  return is_dispersion_regular() || std::isinf(link_rate_pps) ? std::min(jitter_s, kMinTargetDelaySeconds / 2)
                                                              : jitter_s;
}

double PathModel::get_loop_delay_s() const {
  // A large change of the rate does not wait for periodic feedback.
  const double feedback_delay_s = std::min(get_feedback_interval_s(), kMaxSampleSeconds);
  return base_rtt_s + queue_delay_s + sample_duration_s + feedback_delay_s + kMinSampleSeconds;
}

double PathModel::get_loss_window_s() const {
  // A heavy overload needs few packets to show.
  return std::max(get_loop_delay_s(), std::min(kLossWindowPackets / rate_pps, kMaxLossWindowSeconds) /
                                          (1 + (congestion_loss / kHeavyLoss)));
}

double PathModel::get_min_sample_interval_s() const {
  return std::clamp(base_rtt_s / 4, kMinSampleSeconds, kMaxSampleSeconds);
}

double PathModel::get_feedback_interval_s() const {
  const double interval_s = kPacketsPerFeedback / rate_pps;
  const double max_interval_s = packet_count < kMinBulkPackets ? interval_s : 2 * interval_s;
  return std::clamp(std::clamp(kBulkFeedbackSeconds, interval_s, max_interval_s),
                    get_min_sample_interval_s() / 2, to_seconds(kMaxFeedbackInterval));
}

double PathModel::get_link_share() const {
  const double total_rate_pps = get_goodput_pps() / (1 - random_loss);
  return total_rate_pps / std::max(total_rate_pps, link_rate_pps);
}

bool PathModel::is_link_shared() const { return get_link_share() < kMinPrivateLinkShare; }

bool PathModel::has_private_link() const { return peak_rate_pps >= kMinPeakLinkShare * link_rate_pps; }

bool PathModel::is_queue_empty() const { return queue_delay_s < kEmptyQueueFraction * get_target_delay_s(); }

}  // namespace rankcast
