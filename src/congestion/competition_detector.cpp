#include "congestion/competition_detector.hpp"

#include <algorithm>
#include <utility>

namespace rankcast {
namespace {

constexpr double kMaxShare = 0.48;

// After the sum of these the competitor must be detected again, so that a false detection does not persist.
constexpr double kLifetimeSeconds = 5;
constexpr double kLifetimeLoopDelays = 50;

constexpr double kCheckpointLoopDelays = 2.5;

/// A delay or a rate has clearly fallen when it is below this fraction of its reference.
constexpr double kDecreaseRatio = 0.7;

/// A policer drops packets without delaying any.
constexpr double kMaxPolicerDelaySeconds = 0.002;

/// Seconds of queue per second. This flow's rate is constant, so only the other traffic can drain it this
/// fast.
constexpr double kResponsiveDrainRate = 0.25;

// With this much loss and no response, the other traffic has a constant rate and leaves less than the share.
constexpr double kPersistentLossRate = 0.03;

// The share falls multiplicatively while congestion loss is high, so any number of flows fit the link. BBR
// alone causes 10 to 15% in a buffer of one round trip.
constexpr double kMaxCongestionLossRate = 0.2;
constexpr double kShareDecreaseFactor = 0.8;
constexpr double kShareIncrementPerSecond = 0.1;
constexpr double kMinLossWindowPackets = 100;
constexpr double kMinLossWindowSeconds = 0.25;

}  // namespace

void CompetitionDetector::add_sample(const PathSample& sample, const PathModel& model) {
  if (competition_) {
    continue_competition(sample, model);
  } else if (detect_competitor(sample, model)) {
    start_competition(model);
  }
}

void CompetitionDetector::handle_overflow(const PathModel& model) {
  if (!competition_ && model.queue_delay_s > kMaxPolicerDelaySeconds) {
    start_competition(model);
  }
}

bool CompetitionDetector::detect_competitor(const PathSample& sample, const PathModel& model) {
  if (model.queue_delay_s < kDecreaseRatio * model.get_target_delay_s()) {
    episode_ = {};
    return false;
  }
  episode_.loop_count += sample.duration_s / model.get_loop_delay_s();
  episode_.max_capacity_pps = std::max(episode_.max_capacity_pps, model.capacity_pps);
  if (episode_.loop_count < kCheckpointLoopDelays) {
    return false;
  }
  episode_.loop_count = 0;
  const double previous_queue_delay_s = std::exchange(episode_.checkpoint_queue_delay_s, model.queue_delay_s);
  const bool is_draining = model.queue_delay_s < 0.97 * previous_queue_delay_s;
  const bool has_rate_fallen = model.capacity_pps < kDecreaseRatio * episode_.max_capacity_pps;
  return !is_draining && model.queue_delay_s > (has_rate_fallen ? 1 : 1.5) * model.get_target_delay_s();
}

void CompetitionDetector::start_competition(const PathModel& model) {
  if (model.get_link_share() >= kMaxShare) {
    return;
  }
  episode_ = {};
  competition_ = {.share = kMaxShare,
                  .remaining_time_s = kLifetimeSeconds + (kLifetimeLoopDelays * model.get_loop_delay_s())};
}

void CompetitionDetector::continue_competition(const PathSample& sample, const PathModel& model) {
  const double decrease_s =
      std::exchange(competition_->queue_delay_s, model.queue_delay_s) - model.queue_delay_s;
  const double idle_time_s = sample.duration_s - sample.active_duration_s;
  const bool has_reached_share = model.get_link_share() > kDecreaseRatio * competition_->share;
  if (has_reached_share && idle_time_s <= 0 &&
      decrease_s > (kResponsiveDrainRate * sample.duration_s) + model.get_target_delay_s() / 4) {
    competition_->is_responsive = true;
  }
  LossWindow& window = competition_->loss_window;
  window.duration_s += sample.duration_s;
  window.sent_count += sample.sent_count;
  window.min_queue_delay_s = std::min(window.min_queue_delay_s, model.queue_delay_s);
  window.max_queue_delay_s = std::max(window.max_queue_delay_s, model.queue_delay_s);
  window.received_count += sample.received_count;
  competition_->remaining_time_s -= sample.duration_s;
  if (competition_->remaining_time_s <= 0) {
    competition_.reset();
  } else if (window.duration_s >= std::max(kMinLossWindowSeconds, 2 * model.get_loop_delay_s()) &&
             window.sent_count >= kMinLossWindowPackets) {
    adapt_share(model);
  }
}

void CompetitionDetector::adapt_share(const PathModel& model) {
  Competition& competition = *competition_;
  const LossWindow window = std::exchange(competition.loss_window, {});
  const double congestion_loss_rate =
      1 - (window.received_count / window.sent_count) - model.random_loss_rate;
  const bool is_queue_constant = window.min_queue_delay_s > 0.85 * window.max_queue_delay_s;
  if (!competition.is_responsive && is_queue_constant && congestion_loss_rate > kPersistentLossRate) {
    competition.share *= kDecreaseRatio * (1 - congestion_loss_rate);
  } else if (congestion_loss_rate > kMaxCongestionLossRate) {
    competition.share *= kShareDecreaseFactor;
  } else if (competition.is_responsive) {
    competition.share =
        std::min(kMaxShare, competition.share + (kShareIncrementPerSecond * window.duration_s));
  }
}

}  // namespace rankcast
