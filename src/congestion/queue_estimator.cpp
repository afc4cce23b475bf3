#include "congestion/queue_estimator.hpp"

#include <algorithm>
#include <cmath>

namespace rankcast {
namespace {

constexpr double kJitterSmoothing = 0.1;
constexpr double kMinPlateauToleranceSeconds = 0.0005;
constexpr double kMaxPlateauExcessLossRate = 0.04;
constexpr double kMinPlateauLoopDelays = 1.5;

/// A plateau is a new base delay when a real queue would have drained by this multiple of the tolerance.
constexpr double kExpectedDecreaseFactor = 6;

// Jitter that preserves order delays each packet until the slowest earlier one has arrived. The delay thus
// rises with the rate as a queue's does, but only up to the maximum that jitter also reaches at a low rate.
constexpr double kEnvelopeWindowPackets = 32;
constexpr double kEnvelopeMarginSeconds = 0.010;  ///< The target delay covers this much jitter.

// Such jitter delivers packets in batches, which a queue does not, and the measured jitter is about the
// square root of its range divided by the rate.
constexpr double kMinJitterBatchedFraction = 0.25;
constexpr double kJitterRangeFactor = 16;

}  // namespace

void QueueEstimator::add_sample(const PathSample& sample) {
  // The limit keeps one stall of the receiver from counting as jitter.
  jitter_s_ += kJitterSmoothing * (std::min(sample.jitter_s, (3 * jitter_s_) + 0.002) - jitter_s_);
  base_delay_s_ = std::min(base_delay_s_, sample.min_delay_s + jitter_s_);
  update_jitter_offset(sample);
}

void QueueEstimator::update_jitter_offset(const PathSample& sample) {
  envelope_.window_max_delay_s = std::max(envelope_.window_max_delay_s, sample.max_delay_s);
  envelope_.window_packet_count += sample.received_count;
  const double delay_s = std::isinf(envelope_.delay_s) ? envelope_.window_max_delay_s : envelope_.delay_s;
  if (envelope_.window_packet_count >= kEnvelopeWindowPackets) {
    envelope_ = {.delay_s = std::min(envelope_.delay_s, envelope_.window_max_delay_s)};
  }
  if (sample.batched_fraction > kMinJitterBatchedFraction) {
    jitter_range_s_ =
        std::max(jitter_range_s_, kJitterRangeFactor * jitter_s_ * jitter_s_ * sample.sustained_rate_pps);
  }
  jitter_offset_s_ = std::clamp(delay_s - base_delay_s_ - kEnvelopeMarginSeconds, 0.0, jitter_range_s_);
}

std::optional<double> QueueEstimator::detect_base_increase(const PathSample& sample, const PathModel& model) {
  if (model.queue_delay_s <= model.get_target_delay_s()) {
    uncongested_capacity_pps_ = model.capacity_pps;
    plateau_.reset();
    return std::nullopt;
  }
  const double tolerance_s = kMinPlateauToleranceSeconds + (2 * jitter_s_);
  if (!plateau_ || std::abs(sample.min_delay_s - plateau_->delay_s) > tolerance_s) {
    plateau_ = {.delay_s = sample.min_delay_s};
    return std::nullopt;
  }
  plateau_->duration_s += sample.duration_s;
  plateau_->expected_decrease_s += model.get_link_share() * sample.duration_s *
                                   (model.queue_delay_s - model.get_target_delay_s()) /
                                   (2 * model.get_loop_delay_s());
  // A full queue has a constant delay too, but it drops packets.
  plateau_->excess_loss_count +=
      (sample.sent_count * (1 - model.random_loss_rate - kMaxPlateauExcessLossRate)) - sample.received_count;
  if (plateau_->excess_loss_count > 0 ||
      plateau_->duration_s < kMinPlateauLoopDelays * model.get_loop_delay_s() ||
      plateau_->expected_decrease_s < kExpectedDecreaseFactor * tolerance_s) {
    return std::nullopt;
  }
  base_delay_s_ = sample.min_delay_s + jitter_s_;
  envelope_ = {.delay_s = sample.max_delay_s};
  jitter_offset_s_ = 0;
  plateau_.reset();
  return uncongested_capacity_pps_;
}

}  // namespace rankcast
