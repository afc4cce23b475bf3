#include "congestion/share_tracker.hpp"

#include <numeric>

namespace rankcast {
namespace {

// A face agrees with the crowd while its rate and its queueing delay are within this logarithmic distance,
// and its congestion loss is within this difference.
constexpr double kAgreementTolerance = 0.4;
constexpr double kLossTolerance = 0.06;

// Time constants. The agreement rises half as fast as it falls.
constexpr double kDeviationSeconds = 0.6;
constexpr double kAgreementSeconds = 1.2;
constexpr double kLastingAgreementSeconds = 4;

/// A crowd without a queue shares one policer only if its agreement stays above this.
constexpr double kMinPolicerAgreement = 0.78;

/// Three round trips precede the first sample, and the fair rate of a growing crowd was higher during them.
constexpr double kHandshakeRoundTrips = 5;

// A deficit of this much time at the fair rate multiplies the weight by e.
constexpr double kDeficitSeconds = 2.6;
constexpr double kDeficitMemorySeconds = 30;
constexpr double kMinWeight = 0.7;
constexpr double kMaxWeight = 7;

}  // namespace

void ShareTracker::add_sample(const PathSample& sample, const PathModel& model, ControlState state) {
  const bool has_crowd = model.summary.fair_rate_pps > 0;
  if (elapsed_time_s_ == 0) {
    elapsed_time_s_ = kHandshakeRoundTrips * model.base_rtt_s;
    if (has_crowd) agreement_ = model.summary.agreement;
    lasting_crowd_agreement_ = std::min(1.0, 1.4 * agreement_);
  }
  if (has_crowd)
    lasting_crowd_agreement_ = std::lerp(lasting_crowd_agreement_, model.summary.agreement,
                                         std::min(1.0, sample.duration_s / kLastingAgreementSeconds));
  elapsed_time_s_ += sample.active_duration_s;
  received_packets_ += sample.counts.received;
  if (has_crowd && state != ControlState::kStartup && model.may_be_in_crowd())
    update_agreement(sample, model, state);
  update_weight(sample, model, state);
}

double ShareTracker::get_confidence(const CongestionSummary& summary) const {
  if (summary.fair_rate_pps == 0) return 0;
  // The crowd's mean decides for all faces but outliers, so that the faces of one link use the same law.
  const double agreement = std::min(summary.agreement, 2 * agreement_);
  return get_policer_factor(summary) * std::clamp(4 * (agreement - kMinCrowdAgreement), 0.0, 1.0);
}

double ShareTracker::get_crowd_loss(const CongestionSummary& summary) const {
  return std::midpoint(get_policer_factor(summary), get_confidence(summary)) * summary.excess_loss;
}

double ShareTracker::get_policer_factor(const CongestionSummary& summary) const {
  // The loss of the slowest faces would hold all others at their rate, so only that minority disagrees.
  if (summary.queue_delay >= kMinCrowdQueueDelay) return 1;
  return std::clamp(10 * (lasting_crowd_agreement_ - kMinPolicerAgreement), 0.0, 1.0);
}

void ShareTracker::update_agreement(const PathSample& sample, const PathModel& model, ControlState state) {
  const double target_delay_s = model.get_target_delay_s();
  const double crowd_delay_s = to_seconds(model.summary.queue_delay);
  const double smoothing = std::min(1.0, sample.duration_s / kDeviationSeconds);

  // The rate differs in any transient, so it counts only if the signals keep it from the fair rate. A policer
  // has no queue, and the rate of a slow face is then the best evidence.
  const double rate_ratio = model.get_fair_rate_ratio();
  const double queue_evidence = rate_ratio < 1 ? 1 : std::min(1.0, 2.5 * crowd_delay_s / target_delay_s);
  const double rate_evidence = 1 - (0.9 * queue_evidence * model.get_signal_support(rate_ratio));
  rate_deviation_ =
      std::lerp(rate_deviation_, rate_evidence * std::log(rate_ratio) / kAgreementTolerance, smoothing);

  if (state >= ControlState::kSteady) {
    const double delay_s = std::min(model.mean_queue_delay_s, to_seconds(kMaxDrainPause));
    const double delay_ratio = (std::max(delay_s, 0.0) + target_delay_s) / (crowd_delay_s + target_delay_s);
    const double loss_difference = model.congestion_loss - model.summary.excess_loss;
    signal_deviation_ = std::lerp(signal_deviation_,
                                  (std::log(delay_ratio) / kAgreementTolerance) +
                                      (loss_difference / (kLossTolerance + (2 * model.summary.excess_loss))),
                                  smoothing);
  }
  const double agreement =
      std::exp(-(rate_deviation_ * rate_deviation_) - (signal_deviation_ * signal_deviation_));
  const double time_constant_s = agreement > agreement_ ? 2 * kAgreementSeconds : kAgreementSeconds;
  agreement_ = std::lerp(agreement_, agreement, std::min(1.0, sample.duration_s / time_constant_s));
}

void ShareTracker::update_weight(const PathSample& sample, const PathModel& model, ControlState state) {
  const double confidence = get_confidence(model.summary);
  const double fair_rate_pps = std::min(
      (model.is_crowd_congested() || elapsed_time_s_ > kDeficitSeconds ? 1 : kUncongestedFairRateGain) *
          model.summary.fair_rate_pps,
      model.get_goodput_pps() / model.get_link_share());
  const double expected_rate_pps =
      model.get_own_fraction() * std::lerp(model.get_goodput_pps(), fair_rate_pps, confidence);
  const double missing_packets = (expected_rate_pps * sample.active_duration_s) - sample.counts.received;
  if (state < ControlState::kSteady) {
    // The rate that start-up finds was available from the beginning.
    deficit_packets_ = std::max(deficit_packets_ + missing_packets,
                                (expected_rate_pps * elapsed_time_s_) - received_packets_);
  } else if (model.may_be_in_crowd()) {
    deficit_packets_ += confidence * missing_packets;
  }
  const double unit_packets = expected_rate_pps * kDeficitSeconds;
  // A face repays only a small surplus, so that an early excess does not slow it for long.
  const double max_packets = 2 * std::log(kMaxWeight) * unit_packets;
  deficit_packets_ = std::clamp(deficit_packets_ * std::exp(-sample.duration_s / kDeficitMemorySeconds),
                                -unit_packets, max_packets);
  weight_ = std::lerp(1.0, std::clamp(std::exp(deficit_packets_ / unit_packets), kMinWeight, kMaxWeight),
                      confidence);
}

}  // namespace rankcast
