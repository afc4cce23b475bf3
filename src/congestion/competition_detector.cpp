#include "congestion/competition_detector.hpp"

#include <algorithm>
#include <utility>

namespace rankcast {
namespace {

constexpr double kMaxShare = 0.48;

/// After this time the competitor must be detected again, so a false detection does not persist.
constexpr double kShareLifetimeSeconds = 5;
constexpr double kShareLifetimeLoopDelays = 50;

constexpr double kCheckpointLoopDelays = 2.5;
constexpr double kSuppressionSeconds = 2;

/// A policer drops packets without delaying any.
constexpr double kMaxPolicerDelaySeconds = 0.002;

/// A delay or a rate has clearly fallen when it is below this fraction of its reference.
constexpr double kDecreaseRatio = 0.7;

// The share falls multiplicatively while congestion loss is high, so any number of flows fit the link.
constexpr double kMaxCongestionLossRate = 0.1;
constexpr double kShareDecreaseFactor = 0.8;
constexpr double kShareIncrementPerSecond = 0.05;
constexpr double kMinLossWindowPackets = 200;

}  // namespace

void CompetitionDetector::add_sample(const PathSample& sample, const ControlState& state) {
  if (remaining_time_s_ > 0) {
    remaining_time_s_ -= sample.duration_s;
    adapt_share(sample, state);
    // The other traffic neither yielded to loss nor took the released capacity: it has a constant rate.
    if (share_ < kMaxShare * kShareDecreaseFactor && state.queue_delay_s < state.target_delay_s) {
      remaining_time_s_ = 0;
      suppression_time_s_ = kSuppressionSeconds * (1 << std::min(false_detection_count_++, 5));
    }
  } else if (suppression_time_s_ > 0) {
    suppression_time_s_ -= sample.duration_s;
  } else if (detect_competitor(sample, state)) {
    start_competing(state);
  }
}

void CompetitionDetector::handle_overflow(const ControlState& state) {
  if (remaining_time_s_ <= 0 && suppression_time_s_ <= 0 && state.link_share < kMaxShare &&
      state.queue_delay_s > kMaxPolicerDelaySeconds) {
    start_competing(state);
  }
}

void CompetitionDetector::start_competing(const ControlState& state) {
  share_ = kMaxShare;
  remaining_time_s_ = kShareLifetimeSeconds + (kShareLifetimeLoopDelays * state.loop_delay_s);
  episode_ = {};
  loss_window_ = {};
}

bool CompetitionDetector::detect_competitor(const PathSample& sample, const ControlState& state) {
  if (state.queue_delay_s < kDecreaseRatio * state.target_delay_s) {
    episode_ = {};
    return false;
  }
  episode_.loop_count += sample.duration_s / state.loop_delay_s;
  episode_.max_capacity_pps = std::max(episode_.max_capacity_pps, state.capacity_pps);
  if (episode_.loop_count < kCheckpointLoopDelays) {
    return false;
  }
  episode_.loop_count = 0;
  const bool is_draining =
      state.queue_delay_s < 0.97 * std::exchange(episode_.checkpoint_queue_delay_s, state.queue_delay_s);
  const bool has_rate_fallen = state.capacity_pps < kDecreaseRatio * episode_.max_capacity_pps;
  return !is_draining && state.link_share < kMaxShare &&
         state.queue_delay_s > (has_rate_fallen ? 1 : 1.5) * state.target_delay_s;
}

void CompetitionDetector::adapt_share(const PathSample& sample, const ControlState& state) {
  loss_window_.duration_s += sample.duration_s;
  loss_window_.sent_count += sample.sent_count;
  loss_window_.received_count += sample.received_count;
  if (loss_window_.duration_s < 2 * state.loop_delay_s || loss_window_.sent_count < kMinLossWindowPackets) {
    return;
  }
  const double loss_rate = 1 - (loss_window_.received_count / loss_window_.sent_count);
  share_ = loss_rate > state.random_loss_rate + kMaxCongestionLossRate
               ? share_ * kShareDecreaseFactor
               : std::min(kMaxShare, share_ + (kShareIncrementPerSecond * loss_window_.duration_s));
  loss_window_ = {};
}

}  // namespace rankcast
