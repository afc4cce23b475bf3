#include "congestion/loss_estimator.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rankcast {
namespace {

/// In standard errors.
constexpr double kLossMargin = 1.5;

/// The weight of the earlier baselines at each new one.
constexpr double kBaselineMemory = 0.71;

constexpr double kBaselineMargin = 0.45;

/// Per packet, if kSupportedLoss comes in bursts.
constexpr double kBurstLossVariance = 1.8;

constexpr double kLossRateHistoryPackets = 3000;

/// Some broken paths mark every packet. An AQM that marks this many has a long queue, which suffices.
constexpr double kMaxMarkRate = 0.9;

double get_lost_fraction(const PacketCounts& counts) {
  return std::max(0.0, counts.sent - counts.received) / std::max(counts.sent, 1.0);
}

/// Returns 0 up to `margin`, and approaches `value` above it.
double remove_noise(double value, double margin) {
  return value > margin ? value - (margin * margin / value) : 0;
}

}  // namespace

void LossEstimator::add_sample(const PathSample& sample, const ProbePlan& plan, const PathModel& model) {
  // The first packets cannot congest an idle path, and one loss burst among so few would end start-up.
  const bool is_early_burst = total_.sent < kClientInitialWindowPackets &&
                              model.jitter_s < kIdleNoiseSeconds &&
                              get_lost_fraction(sample.counts) > kMaxRandomLoss;
  total_.scale_counts(std::exp(-sample.counts.sent / kLossRateHistoryPackets));
  total_.add_counts(sample.counts);
  if (is_early_burst) return;
  if (sample.phase <= plan.get_last_reduced_phase() && !model.is_in_startup) {
    if (plan.depth > 0 || (model.congestion_loss == 0 && !model.is_loss_limited)) current_baseline_.add_counts(sample.counts);
  } else if (sample.phase > ProbePhase::kPlateau || model.is_in_startup) {
    const double weight = std::exp(-sample.active_duration_s / model.get_loss_window_s());
    recent_duration_s_ = (weight * recent_duration_s_) + sample.active_duration_s;
    recent_.scale_counts(weight);
    recent_.add_counts(sample.counts);
  }
  if (sample.phase == ProbePhase::kNormal && current_baseline_.sent > 0) {
    baseline_.scale_counts(kBaselineMemory);
    baseline_.add_counts(std::exchange(current_baseline_, {}));
  }
}

void LossEstimator::update_model(PathModel& model) const {
  model.random_loss = std::min(get_loss_rate(), kSupportedLoss);
  model.recent_loss = get_lost_fraction(recent_);
  model.recent_rate_pps = recent_duration_s_ > 0 ? recent_.sent / recent_duration_s_ : model.rate_pps;
  // The baselines must differ significantly from kSupportedLoss to replace it.
  const double baseline_loss = get_lost_fraction(baseline_);
  const double margin = kBaselineMargin / std::sqrt(baseline_.sent + 1);
  model.tolerated_loss = std::min(baseline_loss + margin, baseline_loss - margin > kSupportedLoss ? kMaxRandomLoss : kSupportedLoss);
  model.congestion_loss = compute_certain_loss(model);
}

double LossEstimator::compute_certain_loss(const PathModel& model) const {
  const double random_loss = std::max(model.tolerated_loss, kSupportedLoss);
  const double noise = std::sqrt(kBurstLossVariance / (recent_.sent + 1));
  const double loss =
      remove_noise(model.recent_loss - random_loss, kLossMargin * noise) / (1 - random_loss);
  // What exceeds the link rate is dropped at a short, full queue. Without any queue, the link rate is wrong.
  const bool can_measure_overload = model.is_dispersion_regular() &&
                                    model.mean_queue_delay_s > kIdleNoiseSeconds / 2 &&
                                    model.queue_delay_s < model.get_target_delay_s();
  const double link_overload =
      can_measure_overload ? std::min(model.recent_loss, 1 - (model.max_link_rate_pps / model.rate_pps)) : 0;
  const double mark_rate = recent_.marked / std::max(recent_.received, 1.0);
  return std::max({loss, link_overload, mark_rate < kMaxMarkRate ? std::min(mark_rate, kSupportedLoss) : 0});
}

double LossEstimator::get_loss_rate() const {
  return (std::max(0.0, total_.sent - total_.received) + 1) / (total_.sent + (1 / kSupportedLoss));
}

}  // namespace rankcast
