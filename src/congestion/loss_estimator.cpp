#include "congestion/loss_estimator.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rankcast {
namespace {

/// In standard errors.
constexpr double kLossMargin = 1.7;

/// The weight of the earlier drains at each new one.
constexpr double kBaselineDecay = 0.84;

constexpr double kLossRateHistoryPackets = 3000;

double get_gap_rate(const PacketCounts& counts) {
  return std::max(counts.gaps, 0.0) / std::max(counts.received, 1.0);
}
double get_mark_rate(const PacketCounts& counts) { return counts.marked / std::max(counts.received, 1.0); }

double get_lost_fraction(const PacketCounts& counts) {
  return std::max(0.0, counts.sent - counts.received) / std::max(counts.sent, 1.0);
}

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
  if (total_.sent < kClientInitialWindowPackets && model.summary.shared_rate_pps == 0) {
    // The first packets are sent slowly, so only other flows could have caused congestion.
    baseline_.add_counts(sample.counts);
  } else {
    current_drain_.add_counts(sample.drain_counts);
    const double drain_fraction = sample.drain_counts.sent / std::max(sample.counts.sent, 1.0);
    recent_.scale_counts(
        std::exp(-(1 - drain_fraction) * sample.active_duration_s / model.get_loss_window_s()));
    recent_.add_counts(sample.counts);
    recent_.add_counts(sample.drain_counts, -1);
  }
  if (sample.phase == DrainPhase::kNormal && current_drain_.sent > 0) finish_drain();
  total_.scale_counts(std::exp(-sample.counts.sent / kLossRateHistoryPackets));
  total_.add_counts(sample.counts);
}

void LossEstimator::finish_drain() {
  const PacketCounts drain = std::exchange(current_drain_, {});
  // After a change of the random loss, the earlier drains together count less than this one.
  const bool has_changed =
      std::abs(get_gap_rate(drain) - get_gap_rate(baseline_)) > compute_gap_margin(drain, baseline_);
  baseline_.scale_counts(has_changed ? drain.sent / (baseline_.sent + drain.sent) / 2 : kBaselineDecay);
  baseline_.add_counts(drain);
}

double LossEstimator::get_congestion_loss(double pooled_loss) const {
  const double excess_loss = get_excess_loss().value_or(0);
  const double margin = compute_gap_margin(recent_, baseline_);
  // The gap rate alone misses a full queue that drops the whole tail of each burst.
  return std::max({get_certain_congestion_loss(), remove_noise(excess_loss, margin),
                   std::min(pooled_loss, excess_loss + margin)});
}

double LossEstimator::get_certain_congestion_loss() const {
  const double random_loss = std::clamp(get_lost_fraction(baseline_), kSupportedLoss, kMaxRandomLoss);
  // The variance per packet is about 1 if kSupportedLoss comes in bursts.
  const double margin = kLossMargin / std::sqrt(recent_.sent + 1);
  const double loss = remove_noise(get_lost_fraction(recent_) - random_loss, margin) / (1 - random_loss);
  // Some broken paths mark every packet, in drains too.
  return std::max(loss, std::min(get_mark_rate(recent_) - get_mark_rate(baseline_), kSupportedLoss));
}

std::optional<double> LossEstimator::get_excess_loss() const {
  if (recent_.received < 1) return std::nullopt;
  const double random_loss =
      baseline_.received > 0 ? std::min(get_gap_rate(baseline_), kMaxRandomLoss) : kSupportedLoss;
  return std::min(get_gap_rate(recent_), 1.0) - random_loss;
}

double LossEstimator::get_recent_loss() const { return get_lost_fraction(recent_); }

double LossEstimator::get_loss_rate() const {
  return (std::max(0.0, total_.sent - total_.received) + 1) / (total_.sent + (1 / kSupportedLoss));
}

}  // namespace rankcast
