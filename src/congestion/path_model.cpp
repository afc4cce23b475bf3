#include "congestion/path_model.hpp"

#include <algorithm>
#include <cmath>

#include "congestion/congestion_controller.hpp"

namespace rankcast {
namespace {

constexpr double kMinRatePps = 4;
constexpr double kMaxRatePps = 1e7;

// The target is a time plus a packet count. The count gives the slower of two flows the higher target, so
// that their rates converge.
constexpr double kBaseTargetSeconds = 0.004;
constexpr double kTargetPackets = 16;
constexpr double kMaxBaseTargetSeconds = 0.010;
constexpr double kMinTargetSeconds = 0.0005;

// A flow that started later counts the standing queue as base delay. A margin for minor shares offsets that.
constexpr double kMaxMarginSeconds = 0.010;
constexpr double kFullMarginShare = 0.3;
constexpr double kNoMarginShare = 0.5;

/// The rest of a shallow buffer is for bursts, and for a TCP flow to grow into.
constexpr double kTargetBufferFraction = 0.3;

// Jitter that preserves order makes each packet wait for the slowest earlier one. The higher the rate is, the
// more of it is a constant delay and the less of it is measured as jitter.
constexpr double kMarginPerJitter = 8;
constexpr double kJitterReferenceRatePps = 3000;
constexpr double kMaxJitterRateFactor = 2.2;

constexpr double kMinLoopDelaySeconds = 0.015;
constexpr double kMinSampleIntervalSeconds = 0.004;
constexpr double kMaxSampleIntervalSeconds = 0.05;

/// One feedback packet per 24 Data packets is 0.3% of the content.
constexpr double kPacketsPerFeedback = 24;
constexpr double kMaxFeedbackIntervalSeconds = 0.25;

double compute_jitter_margin_s(const PathModel& model) {
  const double rate_factor =
      std::clamp(std::sqrt(model.capacity_pps / kJitterReferenceRatePps), 1.0, kMaxJitterRateFactor);
  return std::max(2 * model.jitter_s,
                  rate_factor * std::min(kMarginPerJitter * model.jitter_s, kMaxMarginSeconds));
}

double compute_shallow_buffer_target_s(const PathModel& model, double share_deficit) {
  // The full margin can overflow the buffer, which starves a loss-based flow unless random loss already does.
  const bool can_overflow = model.is_lossy() && !model.is_competing();
  const double target_s =
      std::max((1 + share_deficit) * kTargetBufferFraction * model.peak_queue_delay_s, kMinTargetSeconds);
  return can_overflow ? target_s + compute_jitter_margin_s(model) : std::max(target_s, 3 * model.jitter_s);
}

}  // namespace

double PathModel::get_target_delay_s() const {
  const double share_deficit =
      std::clamp((kNoMarginShare - get_link_share()) / (kNoMarginShare - kFullMarginShare), 0.0, 1.0);
  const double share_margin_s = share_deficit * kMaxMarginSeconds;
  const double margin_s = std::max(share_margin_s, compute_jitter_margin_s(*this) + (share_margin_s / 2));
  const double target_s =
      std::min(kBaseTargetSeconds + (kTargetPackets / capacity_pps), kMaxBaseTargetSeconds) + margin_s;
  return has_shallow_buffer ? std::min(target_s, compute_shallow_buffer_target_s(*this, share_deficit))
                            : target_s;
}

double PathModel::get_loop_delay_s() const {
  // A large change of the rate does not wait for periodic feedback.
  const double feedback_delay_s = std::min(get_feedback_interval_s(), kMaxSampleIntervalSeconds);
  return std::max(kMinLoopDelaySeconds, base_rtt_s + queue_delay_s + sample_duration_s + feedback_delay_s);
}

double PathModel::get_min_sample_interval_s() const {
  return std::clamp(base_rtt_s / 4, kMinSampleIntervalSeconds, kMaxSampleIntervalSeconds);
}

double PathModel::get_feedback_interval_s() const {
  return std::clamp(kPacketsPerFeedback / get_send_rate_pps(), get_min_sample_interval_s() / 2,
                    kMaxFeedbackIntervalSeconds);
}

double PathModel::get_capacity_ratio() const { return capacity_pps / std::max(capacity_pps, link_rate_pps); }

double PathModel::get_send_rate_pps(double gain) const {
  return std::clamp(std::max(gain * capacity_pps, min_share * link_rate_pps), kMinRatePps, kMaxRatePps);
}

bool PathModel::is_lossy() const { return random_loss_rate > kNegligibleLossRate; }

}  // namespace rankcast
