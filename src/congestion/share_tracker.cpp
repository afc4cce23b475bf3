#include "congestion/share_tracker.hpp"

namespace rankcast {
namespace {

/// The agreement rises while the logarithm of a face's congestion level is within this of its crowd's, and
/// falls otherwise. That bounds the harm of a fair rate that belongs to another bottleneck.
constexpr double kAgreementTolerance = 0.5;

/// This congestion loss raises the level as much as one target delay does.
constexpr double kLevelLoss = 0.035;

/// A rate below the fair rate raises the level by this power of their ratio.
constexpr double kLevelRateExponent = 0.55;

constexpr double kDeviationSeconds = 0.6;  ///< The time constant of the difference between the levels.
constexpr double kAgreementSeconds = 3;    ///< The shortest time in which the agreement rises from 0 to 1.

/// Replaces kMinCrowdAgreement without a queue. Behind private policers, only the slowest faces disagree.
constexpr double kMinPolicerAgreement = 0.77;

/// Three round trips precede the first sample, and the fair rate of a growing crowd was higher during them.
constexpr double kHandshakeRoundTrips = 7;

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
  }
  elapsed_time_s_ += sample.active_duration_s;
  received_packets_ += sample.counts.received;
  if (has_crowd && state >= ControlState::kSteady) update_agreement(sample, model);
  update_weight(sample, model, state);
}

double ShareTracker::get_confidence(const PathModel& model) const {
  if (model.summary.fair_rate_pps == 0) return 0;
  // The crowd's mean decides for all faces but outliers, so that the faces of one link use the same law.
  const double agreement = std::min(model.summary.agreement, 1.65 * agreement_);
  const double min_agreement = model.has_crowd_queue() ? kMinCrowdAgreement : kMinPolicerAgreement;
  // Among many private links, a few always look shared for a moment.
  return std::clamp((5 * model.summary.shared_fraction) - 1, 0.0, 1.0) *
         std::clamp(1.35 * (agreement - min_agreement) / (1 - min_agreement), 0.0, 1.0);
}

void ShareTracker::update_agreement(const PathSample& sample, const PathModel& model) {
  const auto compute_level = [&](double delay_s, double loss) {
    return 1 + (std::min(delay_s, to_seconds(kMaxDrainPause)) / model.get_target_delay_s()) +
           (loss / kLevelLoss);
  };
  const double deviation =
      std::log(compute_level(model.mean_queue_delay_s, model.own_loss) /
               compute_level(to_seconds(model.summary.queue_delay), model.summary.excess_loss)) +
      (kLevelRateExponent * std::log(model.get_fair_rate_ratio()));
  deviation_ = std::lerp(deviation_, deviation / kAgreementTolerance,
                         std::min(1.0, sample.duration_s / kDeviationSeconds));
  agreement_ = std::clamp(
      agreement_ + ((1 - (deviation_ * deviation_)) * sample.duration_s / kAgreementSeconds), 0.0, 1.0);
}

void ShareTracker::update_weight(const PathSample& sample, const PathModel& model, ControlState state) {
  const double confidence = get_confidence(model);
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
