#include "congestion/competition_detector.hpp"

#include <algorithm>
#include <utility>

namespace rankcast {
namespace {

/// The total share of the draining flows.
constexpr double kCompetingShare = 0.47;

// The limits on the change of the minimum rate at one drain.
constexpr double kMinShareGain = 0.75;
constexpr double kMaxShareGain = 1.5;

/// Senders whose clocks differ take each other for competitors, and their shares can exceed the link. BBR
/// alone causes less than this in a buffer of one round trip.
constexpr double kMaxUnexpectedLoss = 0.1;

}  // namespace

void CompetitionDetector::add_drain(const DrainResult& drain, double residual_delay_s,
                                    const PathModel& model) {
  // A starved flow has a high target, which would hide the competitor.
  const PathModel unstarved_model{.rate_pps = std::max(model.rate_pps, min_rate_pps_),
                                  .jitter_s = model.jitter_s};
  const bool has_residual = residual_delay_s > 0.7 * unstarved_model.get_target_delay_s();
  const double decrease_s = drain.delay_before_s - std::min(drain.delay_after_s, drain.mean_delay_s);
  const double gain = kCompetingShare * drain.pause_s / std::max(decrease_s, to_seconds(kTimestampUnit));
  const bool may_compete = has_residual && model.get_unexpected_loss() < kMaxUnexpectedLoss;
  const bool is_queue_foreign = may_compete && gain > 1;

  if (has_competitor_) {
    min_rate_pps_ = get_min_rate_pps(model) *
                    (may_compete ? std::clamp(gain, kMinShareGain, kMaxShareGain) : kMinShareGain);
    has_competitor_ = has_residual || min_rate_pps_ > kCompetingShare * model.rate_pps / 2;
  } else {
    min_rate_pps_ =
        std::max((is_queue_foreign ? 1 : kMinShareGain) * min_rate_pps_, kCompetingShare * model.rate_pps);
    has_competitor_ = is_queue_foreign && was_queue_foreign_;
  }
  was_queue_foreign_ = is_queue_foreign;
  if (is_queue_foreign) min_rate_pps_ = std::max(min_rate_pps_, model.rate_pps);
}

double CompetitionDetector::get_min_rate_pps(const PathModel& model) const {
  // A competitor delays a whole crowd. One flow that alone detects it has a wrong base delay.
  const double share_pps =
      std::lerp(model.rate_pps, std::min(model.rate_pps, model.get_fair_rate_pps()), model.crowd_confidence);
  return std::min({min_rate_pps_, kCompetingShare * model.link_rate_pps, kMaxShareGain * share_pps});
}

}  // namespace rankcast
