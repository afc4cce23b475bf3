#include "congestion/competition_detector.hpp"

#include <algorithm>

namespace rankcast {
namespace {

constexpr double kMaxShare = 0.48;

/// After this time the competitor must be detected again, so a false detection does not persist.
constexpr double kShareLifetimeSeconds = 15;

constexpr double kMinEpisodeLoopDelays = 4;

/// A delay or a rate has clearly fallen when it is below this fraction of its reference.
constexpr double kDecreaseRatio = 0.7;

// The share falls multiplicatively while congestion loss is high, so any number of flows fit the link.
constexpr double kMaxCongestionLossRate = 0.05;
constexpr double kShareDecreaseFactor = 0.8;
constexpr double kShareIncrement = 0.01;
constexpr double kMinLossWindowPackets = 200;

}  // namespace

void CompetitionDetector::add_sample(const PathSample& sample, const ControlState& state,
                                     double random_loss_rate) {
  if (remaining_time_s_ > 0) {
    remaining_time_s_ -= sample.duration_s;
    adapt_share(sample, state, random_loss_rate);
  } else if (detect_competitor(sample, state)) {
    share_ = kMaxShare;
    remaining_time_s_ = kShareLifetimeSeconds;
    episode_ = {};
    loss_window_ = {};
  }
}

bool CompetitionDetector::detect_competitor(const PathSample& sample, const ControlState& state) {
  if (state.queue_delay_s < kDecreaseRatio * state.target_delay_s) {
    episode_ = {};
    return false;
  }
  episode_.loop_count += sample.duration_s / state.loop_delay_s;
  episode_.max_capacity_pps = std::max(episode_.max_capacity_pps, state.capacity_pps);
  episode_.max_queue_delay_s = std::max(episode_.max_queue_delay_s, state.queue_delay_s);
  const bool is_draining = state.queue_delay_s < kDecreaseRatio * episode_.max_queue_delay_s;
  return episode_.loop_count >= (is_draining ? 3 : 1) * kMinEpisodeLoopDelays &&
         state.queue_delay_s > state.target_delay_s &&
         state.capacity_pps < kDecreaseRatio * episode_.max_capacity_pps;
}

void CompetitionDetector::adapt_share(const PathSample& sample, const ControlState& state,
                                      double random_loss_rate) {
  loss_window_.duration_s += sample.duration_s;
  loss_window_.sent_count += sample.sent_count;
  loss_window_.received_count += sample.received_count;
  if (loss_window_.duration_s < 2 * state.loop_delay_s || loss_window_.sent_count < kMinLossWindowPackets) {
    return;
  }
  const double loss_rate = 1 - (loss_window_.received_count / loss_window_.sent_count);
  share_ = loss_rate > random_loss_rate + kMaxCongestionLossRate
               ? share_ * kShareDecreaseFactor
               : std::min(kMaxShare, share_ + kShareIncrement);
  loss_window_ = {};
}

}  // namespace rankcast
