// The controller paces at the measured capacity, corrected to hold a few milliseconds of queue at the
// bottleneck. A queue that never empties keeps the link busy and makes the arrival rate equal to the
// capacity. journal/congestion-control.md has the alternatives and their measurements.
#include "congestion/congestion_controller.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "congestion/competition_detector.hpp"
#include "congestion/loss_classifier.hpp"

namespace rankcast {
namespace {

constexpr double kMinRatePps = 4;
constexpr double kMaxRatePps = 1e7;
constexpr double kInitialWindowPackets = 32;
constexpr double kMinInitialRatePps = 200;
constexpr double kMaxInitialRatePps = 3000;

constexpr double kStartupGain = 2;
constexpr double kMinStartupGain = 1.25;
constexpr double kMaxStartupGain = 6;
constexpr double kMaxJumpGain = 3;

/// With more jitter, dispersion underestimates the link rate.
constexpr double kNegligibleJitterSeconds = 0.00005;

constexpr double kMinGain = 0.5;
constexpr double kMaxProbeGain = 1.75;
constexpr double kInitialProbeIncrement =
    0.02;  ///< Doubles with each loop delay in which the queue is empty.

/// The target queue is a time plus a packet count. The count gives the slower of two flows the higher target,
/// so that their rates converge.
constexpr double kBaseTargetSeconds = 0.004;
constexpr double kTargetPackets = 16;
constexpr double kMaxTargetSeconds = 0.010;
constexpr double kMinTargetSeconds = 0.0005;

constexpr double kMinLoopDelaySeconds = 0.015;

/// After an overflow the rate stays just below the capacity, where all remaining loss is random.
constexpr double kHoldRateFactor = 0.98;
constexpr double kHoldProbePeriods = 4;
constexpr double kMinProbePeriodAfterOverflowSeconds = 0.08;
constexpr double kMaxProbeGainAfterOverflow = 1.2;
constexpr double kDeepBufferSeconds = 0.05;
constexpr Duration kBufferEstimateLifetime = 20s;

constexpr double kMaxBurstSeconds = 0.014;
constexpr double kMaxBurstPackets = 48;
constexpr double kSafeBurstPackets = 4;  ///< Half of the smallest supported queue.

/// One feedback packet per 24 Data packets is 0.3% of the content.
constexpr double kPacketsPerFeedback = 24;
constexpr double kMaxFeedbackIntervalSeconds = 0.25;

/// Feedback is immediate when the relative rate change times the packets since the last one exceeds this.
constexpr double kUrgentRateErrorPackets = 0.7;

/// The window lets the sender continue through this many consecutive lost feedback packets.
constexpr double kFeedbackLossTolerance = 16;

class QueueTargetController final : public CongestionController {
 public:
  explicit QueueTargetController(Duration handshake_rtt)
      : base_rtt_s_(std::max(to_seconds(handshake_rtt), 1e-5)),
        capacity_pps_(
            std::clamp(kInitialWindowPackets / base_rtt_s_, kMinInitialRatePps, kMaxInitialRatePps) /
            kStartupGain),
        allowance_(compute_allowance()) {}

  bool handle_data(TimePoint now, const DataArrival& arrival) override {
    ++packets_since_feedback_;
    const bool ends_black_hole = std::exchange(losses_since_data_, 0) > 100;
    const auto sample = sampler_.add_arrival(now, arrival, allowance_, from_seconds(get_min_interval_s()));
    if (!sample) {
      return ends_black_hole;
    }
    handle_sample(now, *sample);
    return std::abs((get_pacing_rate_pps() / allowance_.pacing_rate_pps) - 1) * packets_since_feedback_ >
           kUrgentRateErrorPackets;
  }

  // The sampler counts losses from sequence numbers, in the interval in which they occurred.
  void handle_loss(TimePoint /*now*/, uint64_t packet_count) override {
    losses_since_data_ += static_cast<double>(packet_count);
  }

  void handle_rtt_sample(TimePoint /*now*/, Duration rtt) override {
    const double rtt_s = std::clamp(to_seconds(rtt), 1e-5, 2 * base_rtt_s_);
    const double weight = queue_delay_s_ < 1.5 * get_target_delay_s() ? 0.03 : 0;
    base_rtt_s_ = std::min(rtt_s, std::lerp(base_rtt_s_, rtt_s, weight));
  }

  void handle_outage_end(TimePoint /*now*/) override { sampler_.ignore_next_gap(); }

  SendAllowance update_allowance(TimePoint /*now*/) override {
    packets_since_feedback_ = 0;
    return allowance_ = compute_allowance();
  }

  [[nodiscard]] double get_delivery_rate_pps() const override {
    return get_usable_rate_pps() * (1 - get_loss_rate());
  }
  [[nodiscard]] bool is_in_startup() const override { return is_in_startup_; }
  [[nodiscard]] double get_loss_rate() const override { return loss_classifier_.get_random_loss_rate(); }

 private:
  void handle_sample(TimePoint now, const PathSample& sample) {
    sample_duration_s_ = sample.active_duration_s;
    update_queue_delay(now, sample);
    classify_loss(now, sample);
    update_capacity(now, sample);
    competition_.add_sample(sample, get_control_state());
    update_gain(now, sample);
  }

  void update_queue_delay(TimePoint now, const PathSample& sample) {
    queue_.add_sample(sample);
    queue_delay_s_ = queue_.get_queue_delay_s(sample.min_delay_s);
    if (is_in_startup_) {
      // On a slow link the first window alone builds a long queue, within one sample.
      queue_delay_s_ =
          std::max(queue_delay_s_, queue_.get_queue_delay_s(sample.last_delay_s) - kDeepBufferSeconds);
    }
    if (const auto previous_capacity_pps = queue_.detect_base_increase(sample, get_control_state())) {
      capacity_pps_ = std::max(capacity_pps_, *previous_capacity_pps);
      empty_queue_loop_count_ = -1;
      queue_delay_s_ = 0;
      peak_queue_delay_s_ = 0;
      competition_ = {};
    }
    peak_queue_delay_s_ = std::max(peak_queue_delay_s_, queue_.get_queue_delay_s(sample.max_delay_s));
    is_buffer_size_known_ = is_buffer_size_known_ && now < hold_end_time_ + kBufferEstimateLifetime;
  }

  void classify_loss(TimePoint now, const PathSample& sample) {
    if (now < recovery_end_time_) {
      return;
    }
    if (const auto overflow = loss_classifier_.detect_overflow(sample, get_loss_phase(now, sample))) {
      handle_overflow(now, *overflow);
    }
  }

  void handle_overflow(TimePoint now, const Overflow& overflow) {
    is_in_startup_ = false;
    competition_.handle_overflow(get_control_state());
    peak_queue_delay_s_ = queue_.get_queue_delay_s(overflow.max_delay_s);
    is_buffer_size_known_ = peak_queue_delay_s_ < kDeepBufferSeconds;
    if (!is_buffer_size_known_) {
      return;  // The delay already reduces the rate.
    }
    // Dispersion is the more precise estimate if this flow is alone, which a second overflow disproves.
    const double link_rate_pps = sampler_.get_dispersion_rate_pps();
    const bool matches_link_rate =
        now >= hold_end_time_ &&
        std::abs(overflow.capacity_pps - link_rate_pps) < std::min(0.2, 2 * get_loss_rate()) * link_rate_pps;
    capacity_pps_ = kHoldRateFactor * std::min(matches_link_rate ? link_rate_pps : overflow.capacity_pps,
                                               std::max(capacity_pps_, get_pacing_rate_pps()));
    congested_link_share_ = get_dispersion_ratio();
    recovery_end_time_ = now + from_seconds(get_loop_delay_s());

    hold_end_time_ = now + from_seconds(kHoldProbePeriods * get_probe_period_s());
    // A high estimate of random loss may be a policer's loss, which only a much lower rate reveals.
    capacity_pps_ *= 1 - (matches_link_rate ? 0 : 0.4 * get_loss_rate());
  }

  void update_capacity(TimePoint now, const PathSample& sample) {
    // Packets that a full queue or a policer drops do not pass the bottleneck.
    const double admitted_fraction =
        std::min(1.0, sample.received_count / sample.sent_count / (1 - get_loss_rate()));
    double estimate_pps = std::max(capacity_pps_, admitted_fraction * sample.sustained_rate_pps);
    if (queue_delay_s_ > get_target_delay_s()) {
      estimate_pps =
          std::max(sample.arrival_rate_pps, std::min(capacity_pps_, sample.active_arrival_rate_pps));
      if (queue_delay_s_ > 3 * get_target_delay_s()) {
        estimate_pps =
            std::clamp(sampler_.get_dispersion_rate_pps(), admitted_fraction * estimate_pps, estimate_pps);
      }
      is_in_startup_ = false;
    }
    const double limit_pps = now < hold_end_time_ ? capacity_pps_ : kMaxRatePps;
    capacity_pps_ = std::max(kMinRatePps, std::min(estimate_pps, limit_pps));
    if (queue_delay_s_ > get_target_delay_s()) {
      congested_link_share_ = std::lerp(congested_link_share_, get_dispersion_ratio(), 0.25);
    }
  }

  [[nodiscard]] double get_link_rate_gain() const {
    return congested_link_share_ * sampler_.get_dispersion_rate_pps() / capacity_pps_;
  }

  void update_gain(TimePoint now, const PathSample& sample) {
    if (is_in_startup_) {
      const bool is_link_rate_precise =
          queue_.get_jitter_s() < kNegligibleJitterSeconds && get_link_rate_gain() > 0;
      gain_ = std::clamp(get_link_rate_gain(),
                         is_link_rate_precise || !is_queue_empty() ? kMinStartupGain : kStartupGain,
                         kMaxStartupGain);
      return;
    }
    // Correcting the error over two loop delays is close to critical damping.
    gain_ = 1 + ((get_target_delay_s() - queue_delay_s_) /
                 (2 * get_loop_delay_s() *
                  (queue_delay_s_ > 2 * get_target_delay_s() ? std::max(0.5, get_link_share()) : 1)));
    const bool is_holding = now < hold_end_time_;
    if (is_holding || queue_delay_s_ > 0.75 * get_target_delay_s()) {
      empty_queue_loop_count_ = 0;
    } else if (sample.active_duration_s > 0.9 * sample.duration_s ||
               sample.sustained_rate_pps > capacity_pps_) {
      empty_queue_loop_count_ += (is_queue_empty() ? 1 : 0.4) * sample.duration_s / get_probe_period_s();
    }
    if (empty_queue_loop_count_ > 1) {
      gain_ = std::min(
          is_buffer_size_known_ && empty_queue_loop_count_ < 10 ? kMaxProbeGainAfterOverflow : kMaxProbeGain,
          gain_ + (kInitialProbeIncrement * std::exp2(std::min(empty_queue_loop_count_ - 1, 10.0))));
    }
    if (is_queue_empty() && get_link_rate_gain() > 1.15) {
      gain_ = std::max(gain_, std::min(get_link_rate_gain(), kMaxJumpGain));
    }
    gain_ = std::clamp(gain_, kMinGain, is_holding ? 1 : kMaxJumpGain);
  }

  [[nodiscard]] LossPhase get_loss_phase(TimePoint now, const PathSample& sample) const {
    if (is_competing()) {
      return LossPhase::kProbing;
    }
    if (now < hold_end_time_) {
      return LossPhase::kHolding;
    }
    const bool exceeds_link_rate = sample.arrival_rate_pps > 1.02 * sampler_.get_dispersion_rate_pps();
    const bool is_queue_partly_full =
        !is_queue_empty() && empty_queue_loop_count_ < 1 &&
        queue_.get_queue_delay_s(sample.max_delay_s) < 0.8 * peak_queue_delay_s_;
    return exceeds_link_rate || (is_buffer_size_known_ && !is_queue_partly_full) ? LossPhase::kProbing
                                                                                 : LossPhase::kUnconstrained;
  }

  [[nodiscard]] double get_probe_period_s() const {
    return std::max(
        get_loop_delay_s(),
        is_buffer_size_known_ ? std::clamp(80 / capacity_pps_, kMinProbePeriodAfterOverflowSeconds, 0.2) : 0);
  }

  [[nodiscard]] bool is_queue_empty() const { return queue_delay_s_ < get_target_delay_s() / 4; }

  [[nodiscard]] double get_target_delay_s() const {
    const double share_deficit = std::clamp((0.5 - get_link_share()) / 0.2, 0.0, 1.0);
    const double margin_s = std::max(share_deficit * kMaxTargetSeconds, get_jitter_margin_s());
    const double target_s =
        std::min(kBaseTargetSeconds + (kTargetPackets / capacity_pps_), kMaxTargetSeconds) + margin_s;
    const double limit_s =
        std::max({0.3 * peak_queue_delay_s_,
                  get_link_share() > 0.85 && get_loss_rate() > 0.005 ? get_jitter_margin_s()
                                                                     : 3 * queue_.get_jitter_s(),
                  kMinTargetSeconds});
    return is_buffer_size_known_ ? std::min(target_s, limit_s) : target_s;
  }

  [[nodiscard]] double get_jitter_margin_s() const {
    const double jitter_s = queue_.get_jitter_s();
    const double rate_factor = std::clamp(std::sqrt(capacity_pps_ / 3000), 1.0, 2.2);
    return std::max(2 * jitter_s, rate_factor * std::min(8 * jitter_s, kMaxTargetSeconds));
  }

  [[nodiscard]] bool is_competing() const { return competition_.get_min_share() > 0; }

  [[nodiscard]] double get_min_interval_s() const { return std::clamp(base_rtt_s_ / 4, 0.004, 0.05); }

  [[nodiscard]] double get_feedback_interval_s() const {
    return std::clamp(kPacketsPerFeedback / get_usable_rate_pps(), get_min_interval_s() / 2,
                      kMaxFeedbackIntervalSeconds);
  }

  [[nodiscard]] double get_loop_delay_s() const {
    return std::max(kMinLoopDelaySeconds, base_rtt_s_ + queue_delay_s_ + sample_duration_s_ +
                                              std::min(get_feedback_interval_s(), 0.05));
  }

  [[nodiscard]] ControlState get_control_state() const {
    return {queue_delay_s_,  get_target_delay_s(), get_loop_delay_s(),
            get_loss_rate(), capacity_pps_,        get_link_share()};
  }

  [[nodiscard]] double get_link_share() const {
    return sampler_.are_arrivals_batched() ? 1 : get_dispersion_ratio();
  }

  [[nodiscard]] double get_dispersion_ratio() const {
    return capacity_pps_ / std::max(capacity_pps_, sampler_.get_dispersion_rate_pps());
  }

  [[nodiscard]] double get_min_rate_pps() const {
    return std::clamp(competition_.get_min_share() * sampler_.get_dispersion_rate_pps(), kMinRatePps,
                      kMaxRatePps);
  }

  [[nodiscard]] double get_usable_rate_pps() const { return std::max(capacity_pps_, get_min_rate_pps()); }
  [[nodiscard]] double get_pacing_rate_pps() const {
    const double rate_pps = std::max(gain_ * capacity_pps_, get_min_rate_pps());
    return losses_since_data_ > 100 + (0.5 * capacity_pps_) ? std::min(rate_pps, 50.0) : rate_pps;
  }

  [[nodiscard]] double get_burst_packets() const {
    const double min_packets =
        is_competing() || is_queue_empty() || capacity_pps_ > 80 ? 2 : 1;  // Dispersion needs pairs.
    const double burst_s = std::clamp(kMaxBurstSeconds + kMaxTargetSeconds - get_target_delay_s(),
                                      kMaxBurstSeconds / 3, kMaxBurstSeconds);
    double burst_packets = std::clamp(burst_s * get_usable_rate_pps(), min_packets, kMaxBurstPackets);
    if (is_buffer_size_known_ || is_in_startup_) {
      const double buffer_packets = peak_queue_delay_s_ * get_usable_rate_pps();
      burst_packets =
          std::min(burst_packets, std::max(kSafeBurstPackets, (is_competing() ? 0.1 : 0.3) * buffer_packets));
    }
    return burst_packets;
  }

  [[nodiscard]] SendAllowance compute_allowance() const {
    const double tolerance_s =
        std::min(get_loss_rate() > 0.005 ? 2.0 : 1.0, kFeedbackLossTolerance * get_feedback_interval_s());
    const double window_s = (1.25 * base_rtt_s_) + (is_competing() ? queue_delay_s_ : 0) +
                            (is_in_startup_ ? 2 * get_min_interval_s() : tolerance_s);
    const double window_packets = std::clamp(get_pacing_rate_pps() * window_s,
                                             sample_duration_s_ == 0 ? kInitialWindowPackets : 8, 1e7);
    return {.pacing_rate_pps = get_pacing_rate_pps(),
            .window_packets = static_cast<uint32_t>(window_packets),
            .burst_packets = static_cast<uint32_t>(get_burst_packets()),
            .feedback_interval = from_seconds(get_feedback_interval_s())};
  }

  PathSampler sampler_;
  QueueEstimator queue_;
  LossClassifier loss_classifier_;
  CompetitionDetector competition_;

  double base_rtt_s_;
  double capacity_pps_;  ///< The send rate that keeps the queue constant. It includes randomly lost packets.
  double gain_ = kStartupGain;
  double queue_delay_s_ = 0;
  double peak_queue_delay_s_ = 0;  ///< Since the last overflow. A lower bound on the size of the buffer.
  double sample_duration_s_ = 0;
  double packets_since_feedback_ = 0;
  double losses_since_data_ = 0;
  double congested_link_share_ = 1;  ///< The link share when the capacity was last reached.

  double empty_queue_loop_count_ = 0;
  bool is_in_startup_ = true;
  bool is_buffer_size_known_ = false;
  TimePoint recovery_end_time_ =
      TimePoint::min();  ///< Until then, samples show the rate before the overflow.
  TimePoint hold_end_time_ = TimePoint::min();
  SendAllowance allowance_;  ///< Declared last: its initializer reads the other members.
};

}  // namespace

std::unique_ptr<CongestionController> make_congestion_controller(TimePoint /*now*/, Duration handshake_rtt,
                                                                 uint64_t /*seed*/) {
  return std::make_unique<QueueTargetController>(handshake_rtt);
}

}  // namespace rankcast
