// The controller paces at the measured capacity, corrected to hold a few milliseconds of queue at the
// bottleneck. A queue that never empties keeps the link busy and makes the arrival rate equal to the
// capacity. journal/congestion-control.md has the alternatives and their measurements.
#include "congestion/congestion_controller.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "congestion/competition_detector.hpp"
#include "congestion/loss_classifier.hpp"
#include "congestion/queue_estimator.hpp"
#include "congestion/send_allowance.hpp"

namespace rankcast {
namespace {

constexpr double kMinCapacityPps = 4;
constexpr double kMinInitialRatePps = 200;
constexpr double kMaxInitialRatePps = 3000;
constexpr double kMinRttSeconds = 1e-5;
constexpr double kRttIncreaseSmoothing = 0.03;
constexpr double kCapacityRatioSmoothing = 0.25;

// Start-up goes directly to the link rate, within these gains. With jitter, dispersion underestimates the
// link rate, and the gain is at least kStartupGain.
constexpr double kMinStartupGain = 1.25;
constexpr double kStartupGain = 2;
constexpr double kMaxStartupGain = 6;
constexpr double kNegligibleJitterSeconds = 0.00005;

constexpr double kMinGain = 0.5;

// While the queue stays below a fraction of its target, an increment of the gain doubles in each probe
// period.
constexpr double kProbeTargetFraction = 0.75;
constexpr double kInitialProbeIncrement = 0.02;
constexpr double kMaxProbeDoublings = 10;
constexpr double kNonEmptyQueueProbeSpeed = 0.4;
constexpr double kMaxProbeGain = 1.75;
constexpr double kMaxProbeGainAfterOverflow = 1.2;
constexpr double kMinActiveFraction = 0.9;

// A rise of the link rate is followed at once, within these gains.
constexpr double kMinLinkRateGain = 1.15;
constexpr double kMaxLinkRateGain = 3;

// After an overflow the rate is held just below the capacity, where all remaining loss is random.
constexpr double kHoldRateFactor = 0.98;
constexpr double kHoldDecreasePerLossRate = 0.4;
constexpr double kRecoveryLoopDelays = 1.5;
constexpr double kHoldProbePeriods = 4;
constexpr double kProbePeriodPackets = 80;
constexpr double kMinProbePeriodSeconds = 0.08;
constexpr double kMaxProbePeriodSeconds = 0.2;
constexpr double kMaxLinkRateMismatch = 0.2;
constexpr double kDeepBufferSeconds = 0.05;

// After an overflow beside other traffic, a flow gives up a part of its share above one half.
constexpr double kEqualShare = 0.5;
constexpr double kMaxYieldingShare = 0.93;
constexpr double kYieldedFraction = 0.75;
constexpr double kMinSharedJitterPackets = 0.05;
constexpr double kMinSharedJitterSeconds = 0.0001;  ///< Timer noise alone causes less.

// An overflow can be a false detection, so the estimate of the buffer grows again. Dropping it at once would
// send a full-sized burst into a queue of 8 packets.
constexpr Duration kBufferGrowthDelay = 10s;
constexpr double kBufferGrowthPerSecond = 0.1;

// With low jitter, a rate that exceeds the link rate by this factor must include dropped packets.
constexpr double kLinkRateTolerance = 1.02;
constexpr double kLowJitterSeconds = 0.0003;
constexpr double kNearlyFullBufferFraction = 0.8;

// A path that loses this many packets plus this much time of Data in a row is only probed.
constexpr double kBlackHolePackets = 100;
constexpr double kBlackHoleSeconds = 0.5;
constexpr double kBlackHoleRatePps = 50;

/// Feedback is immediate when the relative rate change times the packets since the last one exceeds this.
constexpr double kUrgentRateErrorPackets = 0.7;

class QueueTargetController final : public CongestionController {
 public:
  QueueTargetController(Duration handshake_rtt, double initial_window_packets) {
    model_.base_rtt_s = std::max(to_seconds(handshake_rtt), kMinRttSeconds);
    model_.capacity_pps =
        std::clamp(initial_window_packets / model_.base_rtt_s, kMinInitialRatePps, kMaxInitialRatePps) /
        gain_;
    model_.random_loss_rate = loss_classifier_.get_random_loss_rate();
    allowance_ = compute_send_allowance(model_, get_pacing_rate_pps());
  }

  bool handle_data(TimePoint now, const DataArrival& arrival) override {
    const bool was_black_hole = is_black_hole();
    losses_since_data_ = 0;
    ++packets_since_feedback_;
    const auto sample =
        sampler_.add_arrival(now, arrival, allowance_, from_seconds(model_.get_min_sample_interval_s()));
    if (!sample) {
      return was_black_hole;
    }
    handle_sample(now, *sample);
    const double rate_change = std::abs((get_pacing_rate_pps() / allowance_.pacing_rate_pps) - 1);
    return rate_change * packets_since_feedback_ > kUrgentRateErrorPackets;
  }

  // The sampler counts losses itself, but only while some Data arrives.
  void handle_loss(TimePoint /*now*/, uint64_t packet_count) override {
    losses_since_data_ += static_cast<double>(packet_count);
  }

  void handle_rtt_sample(TimePoint /*now*/, Duration rtt) override {
    const double rtt_s = std::clamp(to_seconds(rtt), kMinRttSeconds, 2 * model_.base_rtt_s);
    const bool is_queue_short =
        model_.sample_duration_s > 0 && model_.queue_delay_s < 1.5 * model_.get_target_delay_s();
    const double weight = is_queue_short ? kRttIncreaseSmoothing : 0;
    model_.base_rtt_s = std::min(rtt_s, std::lerp(model_.base_rtt_s, rtt_s, weight));
  }

  void handle_outage_end(TimePoint /*now*/) override { sampler_.ignore_next_gap(); }

  SendAllowance update_allowance(TimePoint /*now*/) override {
    packets_since_feedback_ = 0;
    allowance_ = compute_send_allowance(model_, get_pacing_rate_pps());
    return allowance_;
  }

  [[nodiscard]] double get_delivery_rate_pps() const override {
    return model_.get_send_rate_pps() * (1 - model_.random_loss_rate);
  }
  [[nodiscard]] bool is_in_startup() const override { return model_.is_in_startup; }
  [[nodiscard]] double get_loss_rate() const override { return model_.random_loss_rate; }

 private:
  void handle_sample(TimePoint now, const PathSample& sample) {
    model_.sample_duration_s = sample.active_duration_s;
    model_.link_rate_pps = sampler_.get_dispersion_rate_pps();
    model_.are_arrivals_batched = sampler_.are_arrivals_batched();
    update_queue_delay(now, sample);
    classify_loss(now, sample);
    update_capacity(now, sample);
    competition_.add_sample(sample, model_);
    model_.min_share = competition_.get_min_share();
    update_gain(now, sample);
  }

  void update_queue_delay(TimePoint now, const PathSample& sample) {
    queue_.add_sample(sample);
    model_.jitter_s = queue_.get_jitter_s();
    model_.queue_delay_s = queue_.get_queue_delay_s(sample.min_delay_s);
    if (model_.is_in_startup) {
      // On a slow link the first window alone builds a long queue, within one sample.
      model_.queue_delay_s =
          std::max(model_.queue_delay_s, queue_.get_queue_delay_s(sample.last_delay_s) - kDeepBufferSeconds);
    }
    if (const auto previous_capacity_pps = queue_.detect_base_increase(sample, model_)) {
      model_.capacity_pps = std::max(model_.capacity_pps, *previous_capacity_pps);
      model_.queue_delay_s = 0;
      model_.peak_queue_delay_s = 0;
      probe_period_count_ = -1;  // The queue stays empty until the restored rate takes effect.
      competition_ = {};
    }
    model_.peak_queue_delay_s =
        std::max(model_.peak_queue_delay_s, queue_.get_queue_delay_s(sample.max_delay_s));
    if (model_.has_shallow_buffer && now >= hold_end_time_ + kBufferGrowthDelay) {
      model_.peak_queue_delay_s *= 1 + (kBufferGrowthPerSecond * sample.active_duration_s);
      model_.has_shallow_buffer = model_.peak_queue_delay_s < kDeepBufferSeconds;
    }
  }

  void classify_loss(TimePoint now, const PathSample& sample) {
    if (now < recovery_end_time_) {
      return;
    }
    const auto overflow = loss_classifier_.detect_overflow(sample, get_loss_phase(now, sample));
    model_.random_loss_rate = loss_classifier_.get_random_loss_rate();
    if (!overflow) {
      return;
    }
    model_.is_in_startup = false;
    competition_.handle_overflow(model_);
    model_.peak_queue_delay_s = queue_.get_queue_delay_s(overflow->max_delay_s);
    model_.has_shallow_buffer = model_.peak_queue_delay_s < kDeepBufferSeconds;
    if (model_.has_shallow_buffer) {  // In a deep buffer the delay already reduces the rate.
      start_hold(now, overflow->capacity_pps);
    }
  }

  [[nodiscard]] LossPhase get_loss_phase(TimePoint now, const PathSample& sample) const {
    if (model_.is_competing()) {
      return LossPhase::kCompeting;
    }
    if (now < hold_end_time_) {
      return LossPhase::kHolding;
    }
    const double tolerance = kLinkRateTolerance + (2 * model_.jitter_s / sample.duration_s);
    const bool exceeds_link_rate = sample.arrival_rate_pps > tolerance * model_.link_rate_pps;
    const bool is_queue_partly_full =
        !model_.is_queue_empty() && probe_period_count_ < 1 &&
        queue_.get_queue_delay_s(sample.max_delay_s) < kNearlyFullBufferFraction * model_.peak_queue_delay_s;
    const bool may_overflow = exceeds_link_rate || (model_.has_shallow_buffer && !is_queue_partly_full);
    if (may_overflow) {
      return LossPhase::kProbing;
    }
    return model_.is_in_startup && model_.jitter_s < kNegligibleJitterSeconds ? LossPhase::kStartup
                                                                              : LossPhase::kUnconstrained;
  }

  void start_hold(TimePoint now, double measured_capacity_pps) {
    // Random loss makes the link rate the more precise estimate, if this flow is alone. A second overflow
    // disproves that.
    const double tolerance_pps =
        std::min(kMaxLinkRateMismatch, 2 * model_.random_loss_rate) * model_.link_rate_pps;
    const bool matches_link_rate =
        now >= hold_end_time_ && std::abs(measured_capacity_pps - model_.link_rate_pps) < tolerance_pps;
    const double estimate_pps = matches_link_rate ? model_.link_rate_pps : measured_capacity_pps;
    model_.capacity_pps =
        kHoldRateFactor * std::min(estimate_pps, model_.get_send_rate_pps(std::max(gain_, 1.0)));
    congested_capacity_ratio_ = model_.get_capacity_ratio();
    recovery_end_time_ = now + from_seconds(kRecoveryLoopDelays * model_.get_loop_delay_s());
    hold_end_time_ = now + from_seconds(kHoldProbePeriods * get_probe_period_s());
    if (!matches_link_rate) {
      // The estimate of random loss may include a policer's loss, which only a lower rate reveals.
      model_.capacity_pps *= 1 - (kHoldDecreasePerLossRate * model_.random_loss_rate);
      yield_major_share();
    }
  }

  /// A full shallow buffer gives neither flow a delay to react to, so the faster one yields.
  void yield_major_share() {
    const double share = model_.get_link_share();
    const bool has_other_traffic = model_.jitter_s > kMinSharedJitterSeconds &&
                                   model_.jitter_s * model_.link_rate_pps > kMinSharedJitterPackets;
    if (has_other_traffic && model_.peak_queue_delay_s > 0 && share > kEqualShare &&
        share < kMaxYieldingShare) {
      model_.capacity_pps = std::lerp(share, kEqualShare, kYieldedFraction) * model_.link_rate_pps;
      congested_capacity_ratio_ = model_.get_capacity_ratio();
    }
  }

  void update_capacity(TimePoint now, const PathSample& sample) {
    double estimate_pps = estimate_capacity_pps(sample);
    if (model_.link_rate_pps > 0 && !model_.is_in_startup && model_.jitter_s < kLowJitterSeconds) {
      estimate_pps = std::min(estimate_pps, kLinkRateTolerance * model_.link_rate_pps);
    }
    model_.capacity_pps = std::max(
        kMinCapacityPps, now < hold_end_time_ ? std::min(model_.capacity_pps, estimate_pps) : estimate_pps);
    if (model_.queue_delay_s > model_.get_target_delay_s()) {
      model_.is_in_startup = false;
      congested_capacity_ratio_ =
          std::lerp(congested_capacity_ratio_, model_.get_capacity_ratio(), kCapacityRatioSmoothing);
    }
  }

  /// Only a queue above its target lowers the estimate, so an idle sender does not.
  [[nodiscard]] double estimate_capacity_pps(const PathSample& sample) const {
    // Packets that a full queue or a policer drops do not pass the bottleneck.
    const double admitted_fraction =
        std::min(1.0, sample.received_count / sample.sent_count / (1 - model_.random_loss_rate));
    const double target_delay_s = model_.get_target_delay_s();
    if (model_.queue_delay_s <= target_delay_s) {
      return std::max(model_.capacity_pps, admitted_fraction * sample.sustained_rate_pps);
    }
    const double rate_pps =
        std::max(sample.arrival_rate_pps, std::min(model_.capacity_pps, sample.active_arrival_rate_pps));
    const bool may_be_full = model_.queue_delay_s > 3 * target_delay_s && model_.link_rate_pps > 0;
    return may_be_full ? std::min(rate_pps, model_.link_rate_pps) : rate_pps;
  }

  void update_gain(TimePoint now, const PathSample& sample) {
    if (model_.is_in_startup) {
      gain_ = compute_startup_gain();
    } else if (now < hold_end_time_) {
      probe_period_count_ = 0;
      gain_ = std::min(compute_queue_gain(), 1.0);
    } else {
      count_probe_periods(sample);
      gain_ = compute_probe_gain();
      if (model_.is_queue_empty() && get_link_rate_gain() > kMinLinkRateGain) {
        gain_ = std::max(gain_, std::min(get_link_rate_gain(), kMaxLinkRateGain));
      }
    }
  }

  [[nodiscard]] double compute_startup_gain() const {
    // The link is too fast for the clock to separate the packets of a burst.
    if (model_.link_rate_pps == 0 && model_.are_arrivals_batched && model_.is_queue_empty()) {
      return kMaxStartupGain;
    }
    const bool is_link_rate_precise = model_.jitter_s < kNegligibleJitterSeconds && model_.link_rate_pps > 0;
    const double min_gain = is_link_rate_precise || !model_.is_queue_empty() ? kMinStartupGain : kStartupGain;
    return std::clamp(get_link_rate_gain(), min_gain, kMaxStartupGain);
  }

  /// Correcting the error over two loop delays is close to critical damping. A flow with a minor share has
  /// less effect on the queue, and corrects a large error faster.
  [[nodiscard]] double compute_queue_gain() const {
    const double target_delay_s = model_.get_target_delay_s();
    const double error_s = model_.queue_delay_s - target_delay_s;
    const double loop_count = error_s > target_delay_s ? std::max(1.0, 2 * model_.get_link_share()) : 2;
    return std::max(kMinGain, 1 - (error_s / (loop_count * model_.get_loop_delay_s())));
  }

  void count_probe_periods(const PathSample& sample) {
    const bool has_tested_rate = sample.active_duration_s > kMinActiveFraction * sample.duration_s ||
                                 sample.sustained_rate_pps > model_.capacity_pps;
    if (model_.queue_delay_s > kProbeTargetFraction * model_.get_target_delay_s()) {
      probe_period_count_ = 0;
    } else if (has_tested_rate) {
      const double speed = model_.is_queue_empty() ? 1 : kNonEmptyQueueProbeSpeed;
      probe_period_count_ += speed * sample.duration_s / get_probe_period_s();
    }
  }

  [[nodiscard]] double compute_probe_gain() const {
    if (probe_period_count_ <= 1) {
      return compute_queue_gain();
    }
    const double increment =
        kInitialProbeIncrement * std::exp2(std::min(probe_period_count_ - 1, kMaxProbeDoublings));
    const bool expects_overflow = model_.has_shallow_buffer && probe_period_count_ < kMaxProbeDoublings;
    return std::min(compute_queue_gain() + increment,
                    expects_overflow ? kMaxProbeGainAfterOverflow : kMaxProbeGain);
  }

  [[nodiscard]] double get_probe_period_s() const {
    const double period_after_overflow_s =
        std::clamp(kProbePeriodPackets / model_.capacity_pps, kMinProbePeriodSeconds, kMaxProbePeriodSeconds);
    return std::max(model_.get_loop_delay_s(), model_.has_shallow_buffer ? period_after_overflow_s : 0);
  }

  /// Returns the gain that restores the fraction of the link rate that the flow had when it was last
  /// congested.
  [[nodiscard]] double get_link_rate_gain() const {
    return congested_capacity_ratio_ * model_.link_rate_pps / model_.capacity_pps;
  }

  [[nodiscard]] bool is_black_hole() const {
    return losses_since_data_ > kBlackHolePackets + (kBlackHoleSeconds * model_.capacity_pps);
  }

  [[nodiscard]] double get_pacing_rate_pps() const {
    const double rate_pps = model_.get_send_rate_pps(gain_);
    return is_black_hole() ? std::min(rate_pps, kBlackHoleRatePps) : rate_pps;
  }

  PathSampler sampler_;
  QueueEstimator queue_;
  LossClassifier loss_classifier_;
  CompetitionDetector competition_;
  PathModel model_;
  SendAllowance allowance_;

  double gain_ = kStartupGain;
  double probe_period_count_ = 0;
  double congested_capacity_ratio_ = 1;
  double packets_since_feedback_ = 0;
  double losses_since_data_ = 0;
  TimePoint hold_end_time_ = TimePoint::min();
  TimePoint recovery_end_time_ = TimePoint::min();  ///< Earlier samples precede the reaction to the overflow.
};

}  // namespace

std::unique_ptr<CongestionController> make_congestion_controller(Duration handshake_rtt,
                                                                 double initial_window_packets) {
  return std::make_unique<QueueTargetController>(handshake_rtt, initial_window_packets);
}

}  // namespace rankcast
