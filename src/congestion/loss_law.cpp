#include "congestion/loss_law.hpp"

#include <utility>

namespace rankcast {
namespace {

// Heavy loss is this many packets more than the tolerated loss and the margin explain. A longer gap counts
// with a fixed length, because it is more likely one burst of random loss.
constexpr double kHeavyLossPackets = 14;
constexpr double kHeavyLossMargin = 0.04;
constexpr double kMaxCountedGapPackets = 3;

/// The fraction of the overload's error that one period removes.
constexpr double kOverloadGain = 0.7;

/// In multiples of the overload. The reduced phases must have none.
constexpr double kDepthPerOverload = 4;

// Each period without overload doubles the growth up to this many times. The limit ends at the maximum.
constexpr double kMaxGrowthDoublings = 1.5;
constexpr double kMaxGrowth = 0.4;

constexpr double kOverloadRatio = 2;
constexpr double kHeadroomDoublings = 1.6;
constexpr double kLlrGain = 1.4;
constexpr double kLlrPoint = 0.5;
constexpr double kNoiseGain = 5;
constexpr double kCutLoss = 0.01;
constexpr double kRandomSigma = 0.5;

constexpr double kNormalPhaseFraction =
    to_seconds(get_phase_duration(ProbePhase::kNormal)) / to_seconds(kProbePeriod);

}  // namespace

void LossLaw::Interval::add_sample(const PathSample& sample) {
  counts.add_counts(sample.counts);
  duration_s += sample.active_duration_s;
}

void LossLaw::add_sample(const PathSample& sample, const ProbePlan& plan, const PathModel& model) {
  if (sample.phase != ProbePhase::kNormal && normal_.duration_s > 0) {
    if (std::isfinite(limit_pps_)) finish_period(model);
    reduced_ = normal_ = {};
    was_cut_ = false;
  }
  if (sample.phase == ProbePhase::kNormal) {
    normal_.add_sample(sample);
  } else if (sample.phase <= plan.get_last_reduced_phase()) {
    reduced_.add_sample(sample);
  }
  detect_heavy_loss(sample, model);
  // What another face of the receiver has taken is free again when that face closes.
  if (model.coupled_goodput_pps == 0) {
    limit_pps_ = std::max(limit_pps_, std::exchange(uncoupled_limit_pps_, 0));
  } else if (uncoupled_limit_pps_ == 0 && std::isfinite(limit_pps_)) {
    uncoupled_limit_pps_ = limit_pps_ + (was_cut_ ? model.coupled_goodput_pps : 0);
  }
  if (excess_lost_packets_ == 0 && model.is_buffer_deep()) limit_pps_ = INFINITY;
}

void LossLaw::detect_heavy_loss(const PathSample& sample, const PathModel& model) {
  const PacketCounts& counts = sample.counts;
  const double lost_count = std::min(counts.sent - counts.received, kMaxCountedGapPackets * counts.gaps);
  excess_lost_packets_ +=
      lost_count - ((model.tolerated_loss + kHeavyLossMargin) * (counts.received + lost_count));
  heavy_loss_.add_sample(sample);
  if (excess_lost_packets_ > 0 && excess_lost_packets_ < kHeavyLossPackets * std::max(1.0, model.tolerated_loss / kSupportedLoss)) return;
  // The next baseline decides whether a loss that outlasts a cut is random.
  const bool may_be_random = heavy_loss_.counts.received > (1 - kMaxRandomLoss) * heavy_loss_.counts.sent - kRandomSigma * std::sqrt(heavy_loss_.counts.sent);
  if (excess_lost_packets_ > 0 && heavy_loss_.duration_s > 0 && !(was_cut_ && may_be_random)) {
    limit_pps_ = std::min(limit_pps_, heavy_loss_.get_delivery_rate_pps() / (1 - model.tolerated_loss + kCutLoss) );
    growth_doublings_ = 0;
    was_cut_ = true;
  }
  excess_lost_packets_ = 0;
  heavy_loss_ = {};
}

void LossLaw::finish_period(const PathModel& model) {
  double step = 0;
  if (!was_cut_ && reduced_.counts.received > 0) {
    overload_ = kNormalPhaseFraction * (normal_.counts.get_gap_rate() - reduced_.counts.get_gap_rate());
    const double noise = kNormalPhaseFraction * compute_gap_noise(normal_.counts, reduced_.counts);
    step = (update_growth(overload_, noise, model) - (kOverloadGain * overload_)) / (1 + kNoiseGain * noise);
  }
  const LossPeriod period{.delivery_rate_pps = normal_.get_delivery_rate_pps(),
                          .packet_count = normal_.counts.received,
                          .has_overload = was_cut_ || overload_ > kOverloadRatio * model.get_target_loss(),
                          .has_headroom = growth_doublings_ > kHeadroomDoublings};
  step += follower_.update_step(period, model);
  limit_pps_ *= std::exp(step);
}

double LossLaw::update_growth(double overload, double noise, const PathModel& model) {
  // The logarithm of how much more likely it is that there is no overload than the target.
  const double target = model.get_target_loss();
  const double evidence = kLlrGain * ((target * kLlrPoint) - overload) * target / (noise * noise);
  growth_doublings_ = std::max(0.0, growth_doublings_ + std::min(evidence, kMaxGrowthDoublings));
  const double growth = kOverloadGain * target * std::exp2(growth_doublings_);
  return growth < kMaxGrowth ? growth : INFINITY;
}

double LossLaw::compute_depth(const PathModel& model) const {
  if (std::isinf(limit_pps_)) return 0;
  return kDepthPerOverload * std::max(model.get_target_loss(), overload_ / 2);
}

}  // namespace rankcast
