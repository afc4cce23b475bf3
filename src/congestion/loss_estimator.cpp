#include "congestion/loss_estimator.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rankcast {
namespace {

// In standard errors. A buffer that has held more than it does now cannot be full, so its loss needs stronger
// evidence.
constexpr double kLossMargin = 0.9;
constexpr double kRoomyBufferLossMargin = 1.8;
constexpr double kRoomyBufferRatio = 1.3;

/// So does the first detection.
constexpr double kFirstMarginFactor = 1.3;

// The weight of the earlier baselines against a new one. It halves if they differ by this many standard
// errors, because the random loss has then changed, or an overload has outlasted the pauses.
constexpr double kBaselineHistoryPeriods = 6;
constexpr double kBaselineChangeMargin = 2.5;

/// The relative error of the baselines that must not lower the rate.
constexpr double kBaselineTolerance = 0.04;

/// A baseline is heavy above kSupportedLoss plus three standard errors, or plus this if that is less.
constexpr double kMaxHeavyLossMargin = 0.06;

/// Per packet, if kSupportedLoss comes in bursts.
constexpr double kBurstLossVariance = 1.1;

constexpr double kLossRateHistoryPackets = 3000;

/// Some broken paths mark every packet. So does an AQM, but only while its queue exceeds CoDel's target.
constexpr double kMaxMarkRate = 0.9;
constexpr double kMinAqmDelaySeconds = 0.005;

double get_gap_rate(const PacketCounts& counts) {
  return std::max(counts.gaps, 0.0) / std::max(counts.received, 1.0);
}

double get_lost_fraction(const PacketCounts& counts) {
  return std::max(0.0, counts.sent - counts.received) / std::max(counts.sent, 1.0);
}

/// In a group, a baseline can include an overload that the pauses have not ended.
bool is_overload_suspected(const PathModel& model) {
  return model.is_link_shared() && model.hint_pps > 0 && !model.has_heavy_random_loss;
}

double get_max_random_loss(const PathModel& model) {
  return is_overload_suspected(model) ? kSupportedLoss : kMaxRandomLoss;
}

double get_margin(const PathModel& model) {
  const bool is_buffer_roomy = model.peak_queue_delay_s >
                               kRoomyBufferRatio * std::max(model.queue_delay_s, model.get_target_delay_s());
  return (is_buffer_roomy ? kRoomyBufferLossMargin : kLossMargin) *
         (model.is_loss_limited ? 1 : kFirstMarginFactor);
}

/// Returns 0 up to `margin`, and approaches `value` above it.
double remove_noise(double value, double margin) {
  return value > margin ? value - (margin * margin / value) : 0;
}

/// Returns the standard error of the difference between the gap rates. The prior is one gap at
/// kSupportedLoss.
double compute_gap_noise(const PacketCounts& first, const PacketCounts& second) {
  const double gap_count = std::max(0.0, first.gaps + second.gaps) + 1;
  const double variance = gap_count / (first.received + second.received + gap_count + (1 / kSupportedLoss));
  return std::sqrt((variance / (first.received + 1)) + (variance / (second.received + 1)));
}

}  // namespace

void LossEstimator::add_sample(const PathSample& sample, const PathModel& model) {
  // One loss burst among the first packets would end start-up. They cannot congest a path without other
  // flows.
  const bool is_early_burst = total_.sent < kClientInitialWindowPackets &&
                              (model.jitter_s < kIdleNoiseSeconds || model.hint_pps == 0) &&
                              get_lost_fraction(sample.counts) > kMaxRandomLoss;
  total_.scale_counts(std::exp(-sample.counts.sent / kLossRateHistoryPackets));
  total_.add_counts(sample.counts);
  if (is_early_burst) return;
  if (sample.phase <= ProbePhase::kBaseline && !model.is_in_startup) {
    current_baseline_.add_counts(sample.counts);
  } else if (sample.phase > ProbePhase::kPlateau || model.is_in_startup) {
    const double decay = std::exp(-sample.active_duration_s / model.get_loss_window_s());
    longest_gap_packets_ =
        std::max(decay * longest_gap_packets_,
                 (sample.counts.sent - sample.counts.received) / std::max(1.0, sample.counts.gaps));
    recent_.scale_counts(decay);
    recent_.add_counts(sample.counts);
    // PIE keeps marking for seconds after its queue has drained.
    if (model.peak_queue_delay_s > kMinAqmDelaySeconds &&
        model.mean_queue_delay_s < kEmptyQueueFraction * model.get_target_delay_s())
      recent_.marked = 0;
  }
  if (sample.phase == ProbePhase::kNormal && current_baseline_.sent > 0) {
    const double change = (get_gap_rate(current_baseline_) - get_gap_rate(baseline_)) /
                          (kBaselineChangeMargin * compute_gap_noise(baseline_, current_baseline_));
    baseline_.scale_counts(std::min(1.0, kBaselineHistoryPeriods * current_baseline_.sent / baseline_.sent) /
                           (1 + std::pow(change * change, 2)));
    baseline_.add_counts(std::exchange(current_baseline_, {}));
  }
}

bool LossEstimator::has_heavy_random_loss(const PathModel& model) const {
  // The baselines withhold twice the suspected overload, which ends it unless other senders keep the buffer
  // full.
  const double margin = std::min(kMaxHeavyLossMargin, 3 * compute_gap_noise(baseline_, total_));
  return get_gap_rate(baseline_) > kSupportedLoss + margin && !model.is_buffer_full;
}

void LossEstimator::update_model(PathModel& model) const {
  model.random_loss = std::min(get_loss_rate(), kSupportedLoss);
  model.recent_loss = get_lost_fraction(recent_);
  model.has_heavy_random_loss = has_heavy_random_loss(model);
  // The errors of a group's faces cancel at their bottleneck, so a tolerance there would only overload it.
  const double tolerance = is_overload_suspected(model) ? 0 : kBaselineTolerance;
  const double baseline_loss =
      std::min((1 + tolerance) * get_gap_rate(baseline_), get_max_random_loss(model));
  model.excess_loss = std::min(get_gap_rate(recent_), 1.0) - baseline_loss;
  model.loss_noise = compute_gap_noise(recent_, baseline_);

  // The gap rate alone misses a full queue that drops the whole tail of each burst.
  model.congestion_loss = compute_certain_loss(model);
  // A false detection in start-up would cost many round trips, and a flow that holds its queue at the target
  // delay needs no detection.
  if (!model.is_in_startup &&
      model.mean_queue_delay_s < (1 - kEmptyQueueFraction) * model.get_target_delay_s())
    model.congestion_loss = std::max(model.congestion_loss,
                                     remove_noise(model.excess_loss, get_margin(model) * model.loss_noise));
}

double LossEstimator::compute_certain_loss(const PathModel& model) const {
  const double random_loss =
      std::clamp(get_lost_fraction(baseline_), kSupportedLoss, get_max_random_loss(model));
  const double noise = std::sqrt(kBurstLossVariance / (recent_.sent + 1));
  // An overload causes many gaps, and a loss burst of any length only one.
  const double repeated_loss =
      get_lost_fraction({.sent = recent_.sent - longest_gap_packets_, .received = recent_.received});
  const double loss =
      remove_noise(repeated_loss - random_loss, get_margin(model) * noise) / (1 - random_loss);
  // What exceeds the link rate is dropped at a short, full queue. Without any queue, the link rate is wrong.
  const bool can_measure_overload = model.is_dispersion_regular() &&
                                    model.mean_queue_delay_s > kIdleNoiseSeconds / 2 &&
                                    model.queue_delay_s < model.get_target_delay_s();
  const double link_overload =
      can_measure_overload ? std::min(model.recent_loss, 1 - (model.max_link_rate_pps / model.rate_pps)) : 0;
  // The decayed count alone would never return to 0.
  const double mark_rate = std::round(recent_.marked) / std::max(recent_.received, 1.0);
  const bool are_marks_valid = mark_rate < kMaxMarkRate || model.mean_queue_delay_s > kMinAqmDelaySeconds;
  return std::max({loss, link_overload, are_marks_valid ? std::min(mark_rate, kSupportedLoss) : 0});
}

double LossEstimator::get_loss_rate() const {
  return (std::max(0.0, total_.sent - total_.received) + 1) / (total_.sent + (1 / kSupportedLoss));
}

}  // namespace rankcast
