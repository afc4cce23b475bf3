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

}  // namespace

void QueueEstimator::add_sample(const PathSample& sample) {
  // The limit keeps one stall of the receiver from counting as jitter.
  jitter_s_ += kJitterSmoothing * (std::min(sample.jitter_s, (3 * jitter_s_) + 0.002) - jitter_s_);
  base_delay_s_ = std::min(base_delay_s_, sample.min_delay_s + jitter_s_);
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
  plateau_.reset();
  return uncongested_capacity_pps_;
}

}  // namespace rankcast
