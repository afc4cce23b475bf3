#include "congestion/loss_estimator.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rankcast {
namespace {

/// In standard errors.
constexpr double kLossMargin = 1.45;

/// Discarding the baseline, and the first detection of congestion loss, need stronger evidence.
constexpr double kChangeMarginFactor = 1.55;

/// The weight of the earlier drains at each new one.
constexpr double kBaselineDecay = 0.7;

/// Random loss alone does not push the mean rate of a crowd below this.
constexpr double kMinCrowdRatePps = 50;

constexpr double kLossRateHistoryPackets = 3000;

double get_gap_rate(const PacketCounts& counts) {
  return std::max(counts.gaps, 0.0) / std::max(counts.received, 1.0);
}

double get_lost_fraction(const PacketCounts& counts) {
  return std::max(0.0, counts.sent - counts.received) / std::max(counts.sent, 1.0);
}

double get_margin_factor(const PathModel& model) { return model.is_loss_limited ? 1 : kChangeMarginFactor; }

/// Returns 0 up to `margin`, and approaches `value` above it.
double remove_noise(double value, double margin) {
  return value > margin ? value - (margin * margin / value) : 0;
}

/// Returns the largest difference between the gap rates that chance explains. The prior is one gap at
/// kSupportedLoss.
double compute_gap_margin(const PacketCounts& first, const PacketCounts& second) {
  const double gap_count = std::max(0.0, first.gaps + second.gaps) + 1;
  const double variance = gap_count / (first.received + second.received + gap_count + (1 / kSupportedLoss));
  return kLossMargin * std::sqrt((variance / (first.received + 1)) + (variance / (second.received + 1)));
}

}  // namespace

void LossEstimator::add_sample(const PathSample& sample, const PathModel& model) {
  // The first packets cannot congest an idle path, and one loss burst among so few would end start-up.
  if (total_.sent < kClientInitialWindowPackets && !is_crowd_dominant(model.summary) &&
      model.jitter_s < kIdleNoiseSeconds && get_lost_fraction(sample.counts) > kMaxRandomLoss) {
    total_.add_counts(sample.counts);
    return;
  }
  current_drain_.add_counts(sample.drain_counts);
  const double drain_fraction = sample.drain_counts.sent / std::max(sample.counts.sent, 1.0);
  recent_.scale_counts(
      std::exp(-(1 - drain_fraction) * sample.active_duration_s / model.get_loss_window_s()));
  recent_.add_counts(sample.counts);
  recent_.add_counts(sample.drain_counts, -1);
  if (sample.phase == DrainPhase::kNormal && current_drain_.sent > 0) {
    baseline_.scale_counts(kBaselineDecay);
    baseline_.add_counts(std::exchange(current_drain_, {}));
  }
  total_.scale_counts(std::exp(-sample.counts.sent / kLossRateHistoryPackets));
  total_.add_counts(sample.counts);

  // Drains remove no loss if many senders with different clocks share the link. A crowd therefore accepts
  // only the supported random loss, except for its slow faces.
  const bool is_in_crowd = model.may_be_in_crowd() && model.summary.shared_fraction > kMinSharedFraction &&
                           model.summary.fair_rate_pps > kMinCrowdRatePps &&
                           model.get_fair_rate_ratio() < 1.25;
  const double supported_gap_rate = kSupportedLoss + std::sqrt(kSupportedLoss / (baseline_.received + 1));
  max_random_gap_rate_ = is_in_crowd ? std::min(supported_gap_rate, kMaxRandomLoss) : kMaxRandomLoss;
}

double LossEstimator::get_own_loss(const PathModel& model) const {
  const double excess_loss = get_excess_loss().value_or(0);
  const double margin = 0.75 * compute_gap_margin(recent_, baseline_);
  const double loss = std::clamp(model.summary.excess_loss, excess_loss - margin, excess_loss + margin);
  return std::max(get_certain_congestion_loss(model), std::min(get_recent_loss(), loss));
}

double LossEstimator::get_congestion_loss(const PathModel& model) const {
  const double excess_loss = get_excess_loss().value_or(0);
  const double margin = compute_gap_margin(recent_, baseline_);
  // A path that has lost almost nothing for a long time contradicts the crowd's loss too.
  const double crowd_loss =
      std::min({(model.crowd_confidence * model.summary.excess_loss) - kSummaryLossUnit, excess_loss + margin,
                2 * std::max(get_lost_fraction(total_), get_recent_loss())});
  // The gap rate alone misses a full queue that drops the whole tail of each burst.
  return std::max({get_certain_congestion_loss(model),
                   remove_noise(excess_loss, get_margin_factor(model) * margin), crowd_loss});
}

double LossEstimator::get_certain_congestion_loss(const PathModel& model) const {
  const double random_loss = std::clamp(get_lost_fraction(baseline_), kSupportedLoss, kMaxRandomLoss);
  // The variance per packet is about 1.4 if kSupportedLoss comes in bursts.
  const double margin = get_margin_factor(model) * 1.2 * kLossMargin / std::sqrt(recent_.sent + 1);
  const double loss = remove_noise(get_lost_fraction(recent_) - random_loss, margin) / (1 - random_loss);
  // What exceeds the link rate is dropped at a short, full queue. Without any queue, the link rate is wrong.
  const bool can_measure_overload = model.is_dispersion_regular() &&
                                    model.mean_queue_delay_s > kIdleNoiseSeconds / 2 &&
                                    model.queue_delay_s < model.get_target_delay_s();
  const double link_overload =
      can_measure_overload ? std::min(get_recent_loss(), 1 - (model.max_link_rate_pps / model.rate_pps)) : 0;
  // Some broken paths mark every packet. An AQM that marks that many has a long queue, which suffices.
  const double mark_rate = recent_.marked / std::max(recent_.received, 1.0);
  return std::max({loss, link_overload, mark_rate < 0.9 ? std::min(mark_rate, kSupportedLoss) : 0});
}

std::optional<double> LossEstimator::get_excess_loss() const {
  if (recent_.received < 1) return std::nullopt;
  const double random_loss =
      baseline_.received > 0 ? std::min(get_gap_rate(baseline_), max_random_gap_rate_) : kSupportedLoss;
  return std::min(get_gap_rate(recent_), 1.0) - random_loss;
}

double LossEstimator::get_recent_loss() const { return get_lost_fraction(recent_); }

double LossEstimator::get_loss_rate() const {
  return (std::max(0.0, total_.sent - total_.received) + 1) / (total_.sent + (1 / kSupportedLoss));
}

}  // namespace rankcast
