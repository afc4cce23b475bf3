#include "congestion/competition_estimator.hpp"

#include <utility>

namespace rankcast {
namespace {

/// The part of the link that the probing flows leave to a competitor, so that the queue drains when it stops.
constexpr double kReservedShare = 0.15;

/// A larger share is no evidence of a competitor, and no single flow takes more.
constexpr double kCompetingShare = 0.65;

/// The fraction of the error in the logarithm of the rate that one period removes.
constexpr double kCompetingGain = 0.6;

/// BBR flows cause almost this much loss in a short buffer. It bounds the overload from flows that take each
/// other for competitors.
constexpr double kMaxOverloadLoss = 0.4;

/// The oscillation of BBR looks like the growth of very many flows, so at most this many are assumed.
constexpr double kMaxCompetitorCount = 14;

/// The members of a group detect a competitor at different times. The first must not displace the others.
constexpr double kMaxHintRatio = 1.5;

constexpr double kMaxRateError = 1.5;

constexpr double kEvidenceMemory = 0.7;
constexpr double kEntryEvidence = 0.6;
constexpr double kExitEvidence = 0.073;

// The growth of a TCP window of W packets: this many packets per round trip, or, in CUBIC's own region, this
// factor times W^(2/3) per second, whichever is more. The losses of other flows hide a part of the growth.
constexpr double kRenoGrowthPackets = 0.75;
constexpr double kCubicGrowthFactor = 0.6;

double get_rtt_s(const PathModel& model) { return model.base_rtt_s + model.mean_queue_delay_s; }

}  // namespace

void CompetitionEstimator::add_sample(const PathSample& sample, const PathModel& model) {
  if (sample.phase < ProbePhase::kReference) {
    interval_s_ = interval_delay_sum_ = 0;
    previous_delay_s_ = NAN;
    return;
  }
  interval_s_ += sample.duration_s;
  interval_delay_sum_ += sample.duration_s * sample.mean_delay_s;
  if (interval_s_ < std::clamp(get_rtt_s(model), kMaxSampleSeconds, to_seconds(kMaxFeedbackInterval))) return;
  const double interval_s = std::exchange(interval_s_, 0);
  const double delay_s = std::exchange(interval_delay_sum_, 0) / interval_s;
  const double rise_s = delay_s - std::exchange(previous_delay_s_, delay_s);
  if (!(rise_s > 0)) return;
  const double decay = std::exp(-interval_s / kMemorySeconds);
  rise_s_ = (decay * rise_s_) + rise_s;
  rise_duration_s_ = (decay * rise_duration_s_) + interval_s;
}

double CompetitionEstimator::estimate_tcp_rate_pps(const PathModel& model) const {
  if (rise_s_ == 0) return INFINITY;
  // The round trip grows at the same relative rate as the windows of the flows that fill the queue.
  const double rtt_s = get_rtt_s(model);
  const double growth_per_s = rise_s_ / rise_duration_s_ / rtt_s;
  return std::max(kRenoGrowthPackets / (growth_per_s * rtt_s),
                  std::pow(kCubicGrowthFactor / growth_per_s, 3)) /
         rtt_s;
}

double CompetitionEstimator::compute_max_rate_pps(double share, const PathModel& model) const {
  const double tcp_rate_pps =
      std::max(estimate_tcp_rate_pps(model), (1 - share) * model.link_rate_pps / kMaxCompetitorCount);
  const double group_rate_pps = model.hint_pps > 0 ? model.hint_pps / (1 - model.recent_loss) : INFINITY;
  return model.get_own_goodput_pps() / model.get_goodput_pps() *
         std::min({tcp_rate_pps, kCompetingShare * model.link_rate_pps, kMaxHintRatio * group_rate_pps});
}

void CompetitionEstimator::add_probe(const ProbeResult& probe, double residual_delay_s,
                                     const PathModel& model) {
  // A starved flow has a high target, which would hide the competitor.
  const PathModel unstarved_model{.rate_pps = std::max(model.get_goodput_pps(), rate_pps_),
                                  .jitter_s = model.jitter_s};
  const bool has_residual = residual_delay_s > unstarved_model.get_target_delay_s();

  // The pause shortens the queue in proportion to the share of the flows that take part.
  const double pause_s = to_seconds(std::max(probe.plan.pause, kTimestampUnit));
  const double share =
      has_residual ? std::clamp((probe.delay_before_s - probe.get_delay_after_s()) / pause_s, 0.0, 1.0) : 0;
  evidence_ = std::lerp(has_residual && (has_competitor_ || share < kCompetingShare) ? 1.0 : 0.0, evidence_,
                        kEvidenceMemory);

  const double max_rate_pps = compute_max_rate_pps(share, model);
  if (has_competitor_) {
    // A sawtooth that has just emptied the queue says nothing about the share.
    const double share_error = has_residual ? std::log((1 - kReservedShare) / share)
                                            : std::min(0.0, evidence_ - (kEntryEvidence / 2));
    const double error = std::min(
        {share_error, std::log(max_rate_pps / rate_pps_), std::log(kMaxOverloadLoss / model.recent_loss)});
    rate_pps_ *= std::exp(kCompetingGain * std::clamp(error, -1.0, kMaxRateError));
  } else {
    // Until the competitor is certain, the delay law yields to it.
    rate_pps_ = std::max(kCompetingShare * model.rate_pps,
                         rate_pps_ * std::exp(-to_seconds(kProbePeriod) / kMemorySeconds));
    if (evidence_ > kEntryEvidence) rate_pps_ = std::max(model.rate_pps, std::min(rate_pps_, max_rate_pps));
  }
  rate_pps_ = std::max(rate_pps_, 1.0);
  has_competitor_ = evidence_ > (has_competitor_ ? kExitEvidence : kEntryEvidence);
}

}  // namespace rankcast
