#include "congestion/competition_estimator.hpp"

#include <numeric>

namespace rankcast {
namespace {

/// The part of the link that the probing flows leave to a competitor, so that the queue drains when it stops.
constexpr double kReservedShare = 0.15;

/// A larger share is no evidence of a competitor.
constexpr double kCompetingShare = 0.65;

/// The fraction of the error in the logarithm of the rate that one period removes.
constexpr double kCompetingGain = 0.6;

/// Bounds the overload from flows that take each other for competitors.
constexpr double kMaxOverloadLoss = 0.4;

/// The members of a group detect a competitor at different times. The first must not displace the others.
constexpr double kMaxHintRatio = 1.5;

/// The error of the share that the pauses show. A larger difference comes from other faces.
constexpr double kShareNoise = 0.15;

/// The largest step of the logarithm. It takes a share of kShareNoise to about kCompetingShare.
constexpr double kMaxRateError = 1.5;

constexpr double kMaxRateMargin = 0.2;

constexpr double kEvidenceMemory = 0.7;
constexpr double kEntryEvidence = 0.6;
constexpr double kExitEvidence = 0.073;

// A private share needs four probes, and ends after three without a competitor. A false detection at a full
// port would understate the console's demand (journal/tcp-competition.md).
constexpr double kPrivateEntryEvidence = 0.75;
constexpr double kPrivateExitEvidence = 0.4;

// A face that is alone and has fallen below this part of its link needs two probes instead of three.
constexpr double kStarvedShare = 0.33;
constexpr double kStarvedEntryEvidence = 0.5;

}  // namespace

void CompetitionEstimator::add_sample(const PathSample& sample, const PathModel& model) {
  // After a wait, the last probe must not cap the rate at which the face resumes.
  if (sample.duration_s > to_seconds(kProbePeriod)) has_residual_queue_ = false;
  if (!model.is_in_startup) flow_counter_.add_sample(sample, model);
}

double CompetitionEstimator::get_max_rate_pps(const PathModel& model) const {
  // The queue of a varying link can pass for a competitor's, and its mean rate is no limit.
  if (model.reserve_delay_s > 0) return INFINITY;
  return has_competitor_ && has_residual_queue_ ? (1 + kMaxRateMargin) * rate_pps_ : INFINITY;
}

bool CompetitionEstimator::is_alone(const PathModel& model) const {
  // Starved faces on different links all have a flat signature, so a hint proves nothing. A pause has no
  // effect on an overloaded buffer.
  const double own_share = model.get_goodput_pps() / model.mean_link_rate_pps;
  return model.hint_pps == 0 || (mean_share_ < own_share + kShareNoise && model.recent_loss < kSupportedLoss);
}

double CompetitionEstimator::compute_fair_rate_pps(const PathModel& model) const {
  const double link_rate_pps = model.mean_link_rate_pps;
  const double delivered_fraction = 1 - std::min(model.recent_loss, kMaxOverloadLoss);
  const double own_fraction = model.get_own_goodput_pps() / model.get_goodput_pps();
  const double own_share =
      std::min(model.rate_pps / own_fraction * delivered_fraction / link_rate_pps, kCompetingShare);
  // One pause measures the share far less precisely than the dispersion, but includes the other faces.
  const bool is_in_group = !is_alone(model);
  const double tcp_rate_pps =
      std::max(kReservedShare, 1 - std::max(own_share, is_in_group ? mean_share_ : 0)) * link_rate_pps;
  const double flow_count = flow_counter_.estimate_flow_count(tcp_rate_pps, model);
  double goodput_pps = link_rate_pps / (1 + flow_count);
  if (is_in_group)
    goodput_pps = std::min({goodput_pps, tcp_rate_pps / flow_count, kMaxHintRatio * model.hint_pps});
  return own_fraction * goodput_pps / delivered_fraction;
}

void CompetitionEstimator::add_probe(const ProbeResult& probe, double residual_delay_s,
                                     const PathModel& model) {
  // A starved flow has a high target, which would hide the competitor.
  const PathModel unstarved_model{.rate_pps = std::max(model.get_goodput_pps(), rate_pps_),
                                  .jitter_s = model.jitter_s};
  const double own_share = is_alone(model) ? model.get_goodput_pps() / model.mean_link_rate_pps : 1;
  // A flow that has never seen the buffer empty takes it for base delay.
  const bool has_hidden_queue =
      model.hint_pps == 0 && model.is_buffer_full && model.is_loss_limited && 2 * own_share < 1;
  has_residual_queue_ = residual_delay_s > unstarved_model.get_target_delay_s() || has_hidden_queue;

  // The pause shortens the queue in proportion to the share of the flows that take part. So does a change of
  // the link's rate.
  const double pause_s = to_seconds(std::max(probe.plan.pause, kTimestampUnit));
  const double share = std::clamp((probe.delay_before_s - probe.get_delay_after_s()) / pause_s, 0.0, 1.0);
  if (has_residual_queue_) mean_share_ = std::midpoint(mean_share_, share);
  const bool is_starved = own_share < kStarvedShare;
  const bool is_queue_foreign = share < kCompetingShare || (is_starved && residual_delay_s > pause_s);
  evidence_ = std::lerp(has_residual_queue_ && (has_competitor_ || is_queue_foreign) ? 1.0 : 0.0, evidence_,
                        kEvidenceMemory);

  const double fair_rate_pps = compute_fair_rate_pps(model);
  if (has_competitor_) {
    // A sawtooth that has just emptied the queue says nothing about the share.
    const double share_error = has_residual_queue_ ? std::log((1 - kReservedShare) / share)
                                                   : std::min(0.0, evidence_ - (kEntryEvidence / 2));
    const double error = std::min(
        {share_error, std::log(fair_rate_pps / rate_pps_), std::log(kMaxOverloadLoss / model.recent_loss)});
    rate_pps_ *= std::exp((error > 0 && is_alone(model) ? 1 : kCompetingGain) *
                          std::clamp(error, -1.0, kMaxRateError));
    has_competitor_ = evidence_ > kExitEvidence;
  } else {
    // Until the competitor is certain, the delay law yields to it.
    rate_pps_ = std::max(kCompetingShare * model.rate_pps,
                         rate_pps_ * std::exp(-to_seconds(kProbePeriod) / kMemorySeconds));
    has_competitor_ = evidence_ > (is_starved ? kStarvedEntryEvidence : kEntryEvidence);
    const double first_rate_pps = (is_starved ? std::exp(kMaxRateError) : 1) * rate_pps_;
    if (has_competitor_) rate_pps_ = std::max(model.rate_pps, std::min(first_rate_pps, fair_rate_pps));
  }
  rate_pps_ = std::max(rate_pps_, 1.0);
  const double min_evidence = std::isinf(private_share_pps_) ? kPrivateEntryEvidence : kPrivateExitEvidence;
  const bool is_share_private = evidence_ > min_evidence && is_alone(model) && model.reserve_delay_s == 0;
  private_share_pps_ =
      is_share_private ? fair_rate_pps * model.get_goodput_pps() / model.get_own_goodput_pps() : INFINITY;
}

}  // namespace rankcast
