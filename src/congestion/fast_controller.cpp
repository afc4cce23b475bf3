// FAST TCP's law at the receiver: the pacing rate is the arrival rate, corrected by the error of the queueing
// delay. The target delay falls with the logarithm of the rate, as in Poseidon. As in Copa, a queue that
// never drains selects a competitive mode, which uses TFRC's equation. The senders' common pause shows the
// base delay and the random loss.
#include "congestion/fast_controller.hpp"

#include <algorithm>
#include <utility>

#include "congestion/path_sampler.hpp"

namespace rankcast {
namespace {

constexpr double kTargetSlopeS = 0.00148;
constexpr double kTargetFloorS = 0.000741;
constexpr double kTargetMaxRatePps = 33000;
constexpr double kJitterGain = 2.25;
constexpr double kFastGain = 1.3;
constexpr double kFastMaxStep = 0.345;
constexpr double kSmoothingLoops = 0.905;
constexpr double kFastStartupGain = 3.55;
constexpr double kFastHintGain = 1.5;
constexpr double kFastJoinFraction = 0.476;
constexpr double kMinGrowth = 0.01;
constexpr double kLossMarginErrors = 0.959;
constexpr double kLossPackets = 189;
constexpr double kBaselineDecay = 0.82;
constexpr double kUnresponsiveShare = 0.419;
constexpr double kMinResponsiveShare = 0.113;
constexpr double kCompetitorPeriods = 2;
constexpr double kDepthGain = 1.33;
constexpr double kSharedFraction = 0.9;
constexpr double kLossHintGain = 0.95;
constexpr double kTfrcGain = 1.35;
constexpr double kHeavy = 0.143;
constexpr double kTargetLoss = 0.0329;
constexpr double kMaxCompetitiveLoss = 0.252;
constexpr double kOwnQueueShare = 0.62;
constexpr double kHintRatio = 1.26;
constexpr double kReserve = 1;

class FastController final : public CongestionController {
 public:
  FastController(Duration rtt, double initial_window_packets)
      : base_rtt_s_(to_seconds(std::max(rtt, kTimestampUnit))),
        pacing_pps_(std::clamp(initial_window_packets / base_rtt_s_, 200.0, 3000.0)),
        rate_pps_(pacing_pps_ / kFastStartupGain) {
    min_delays_s_.fill(INFINITY);
    allowance_.pacing_rate_pps = pacing_pps_;
  }

  bool handle_data(TimePoint now, const DataArrival& arrival) override {
    ++packets_since_feedback_;
    const auto sample = sampler_.add_arrival(now, arrival, allowance_, get_sample_interval_s());
    if (!sample) return false;
    handle_sample(*sample);
    return std::abs((pacing_pps_ / allowance_.pacing_rate_pps) - 1) * packets_since_feedback_ > 1;
  }

  void handle_rate_hint(double goodput_pps) override { hint_pps_ = goodput_pps; }
  void set_coupled_rate(double goodput_pps) override { coupled_pps_ = goodput_pps; }
  void set_background(bool is_background) override { is_background_ = is_background; }
  void handle_outage_end(TimePoint /*now*/) override { sampler_.ignore_next_gap(); }

  void handle_rtt_sample(TimePoint /*now*/, Duration rtt) override {
    const double rtt_s = to_seconds(std::max(rtt, kTimestampUnit));
    base_rtt_s_ = std::min(rtt_s, std::lerp(base_rtt_s_, std::max(base_rtt_s_, rtt_s - queue_s_), 0.03));
  }

  SendAllowance update_allowance(TimePoint /*now*/) override {
    packets_since_feedback_ = 0;
    const double margin_s = is_in_startup_ && (period_count_ == 0 || pacing_pps_ > 1.5 * rate_pps_)
                                ? (2 * get_sample_interval_s()) + get_target_s()
                                : queue_s_ + (16 * get_feedback_interval_s());
    const double window_packets = pacing_pps_ * ((1.25 * base_rtt_s_) + std::min(margin_s, 2.0));
    const double burst_packets =
        std::min(std::max(4.0, mean_queue_s_ * rate_pps_), (is_shared() ? 0.002 : 0.014) * rate_pps_);
    const auto level = static_cast<uint8_t>(std::clamp(2 + (mean_queue_s_ / kTargetSlopeS), 2.0, 250.0));
    const LinkUse link_use = is_shared() ? LinkUse::kShared : LinkUse::kPrivate;
    return allowance_ = {
               .pacing_rate_pps = pacing_pps_,
               .window_packets = static_cast<uint32_t>(std::max(window_packets, kClientInitialWindowPackets)),
               .burst_packets = static_cast<uint32_t>(std::clamp(burst_packets, 2.0, 48.0)),
               .feedback_interval = from_seconds(get_feedback_interval_s()),
               .report = {plan_, period_count_ == 0 ? LinkUse::kUnknown : link_use,
                          is_loss_limited() ? kLossSignature : BottleneckSignature{level, 1},
                          has_sample_ ? static_cast<uint32_t>(std::ceil(get_goodput_pps())) : 0},
               .max_burst_packets = static_cast<uint32_t>(std::min(0.005 * get_link_rate_pps(), 48.0))};
  }

  [[nodiscard]] double get_delivery_rate_pps() const override { return rate_pps_ * (1 - get_loss_rate()); }
  [[nodiscard]] double get_link_rate_pps() const override { return sampler_.get_link_rate().get_rate_pps(); }
  [[nodiscard]] bool is_policed() const override {
    return is_loss_limited() && 4 * queue_s_ < get_target_s();
  }
  [[nodiscard]] bool is_in_group() const override {
    return period_count_ > 0 && is_shared() && hint_pps_ > 0;
  }
  [[nodiscard]] bool is_in_startup() const override { return is_in_startup_; }
  [[nodiscard]] double get_loss_rate() const override { return get_loss(total_); }

 private:
  static double get_loss(const PacketCounts& counts) {
    return std::max(0.0, counts.sent - counts.received + counts.marked) / std::max(counts.sent, 1.0);
  }

  [[nodiscard]] double get_random_loss() const { return std::min(get_loss(baseline_), 0.35); }
  [[nodiscard]] double get_goodput_pps() const { return get_delivery_rate_pps() + coupled_pps_; }
  [[nodiscard]] double get_sample_interval_s() const { return std::clamp(base_rtt_s_ / 4, 0.004, 0.03); }
  [[nodiscard]] bool is_loss_limited() const { return growth_ < kFastMaxStep; }

  [[nodiscard]] bool is_shared() const {
    return !is_background_ && !is_in_startup_ &&
           (is_loss_limited() || rate_pps_ + coupled_pps_ < kSharedFraction * get_link_rate_pps());
  }

  [[nodiscard]] double get_feedback_interval_s() const {
    return std::clamp(24 / rate_pps_, get_sample_interval_s() / 2, to_seconds(kMaxFeedbackInterval));
  }

  [[nodiscard]] double get_target_s() const {
    return kTargetFloorS + (kReserve * delay_slope_ * base_rtt_s_) + (kJitterGain * sampler_.get_jitter_s()) +
           (is_background_ ? 0 : kTargetSlopeS * std::log1p(kTargetMaxRatePps / get_goodput_pps()));
  }

  void handle_sample(const PathSample& sample) {
    total_.scale_counts(std::exp(-sample.counts.sent / 3000));
    total_.add_counts(sample.counts);
    if (sample.burst_count == 0) return;
    min_delays_s_.front() = std::min(min_delays_s_.front(), sample.mean_delay_s + sampler_.get_jitter_s());
    const double queue_s = std::max(0.0, sample.min_delay_s - std::ranges::min(min_delays_s_));
    if (sample.phase <= ProbePhase::kBaseline && !is_in_startup_) baseline_.add_counts(sample.counts);
    if (sample.phase <= ProbePhase::kBaseline) pause_queue_s_ = std::min(pause_queue_s_, queue_s);
    const ProbePhase previous_phase = std::exchange(phase_, sample.phase);
    if (previous_phase <= ProbePhase::kBaseline && phase_ > ProbePhase::kBaseline) finish_period();
    if (sample.active_duration_s <= 0 || sample.includes_pause) return;
    if (phase_ <= ProbePhase::kPulse && !is_in_startup_ && queue_s < queue_s_ + get_target_s()) return;

    const bool is_link_constant = sampler_.get_link_rate().get_max_rate_pps() < 1.15 * get_link_rate_pps();
    delay_slope_ = std::lerp(
        delay_slope_, is_link_constant ? 0 : std::min(0.25, std::abs(queue_s - queue_s_) / sample.duration_s),
        std::min(1.0, sample.duration_s / 2));
    queue_s_ = queue_s;
    const double loop_s =
        base_rtt_s_ + sample.active_duration_s + std::min(get_feedback_interval_s(), 0.03) + 0.004;
    const double loop_count = std::min(1.0, sample.active_duration_s / loop_s);
    mean_queue_s_ = std::lerp(mean_queue_s_, queue_s_, loop_count / 2);
    const double loss_limit_pps = update_loss_limit(sample, loop_s);
    const double error_s = get_target_s() - queue_s_;
    if (error_s < 0 || is_loss_limited())
      is_in_startup_ = is_in_startup_ && !is_loss_limited() && !sampler_.is_jitter_known();
    if (!std::exchange(has_sample_, true) && !sample.was_sender_idle())
      rate_pps_ = sample.get_sustained_rate_pps();
    rate_pps_ =
        error_s > 0 && !is_loss_limited() && (is_in_startup_ || sample.was_sender_idle())
            ? std::max(rate_pps_, sample.get_sustained_rate_pps())
            : std::lerp(rate_pps_, sample.get_active_rate_pps(), std::min(1.0, loop_count / kSmoothingLoops));
    rate_pps_ = std::max(rate_pps_, 3.0);

    const bool is_queue_empty = 4 * std::max(queue_s_, mean_queue_s_) < get_target_s();
    velocity_ =
        is_queue_empty ? std::min(1e6, velocity_ * std::exp2(sample.was_sender_idle() ? 0 : loop_count)) : 1;
    const double step = std::clamp((velocity_ * kFastGain * error_s / (loop_s + queue_s_)) +
                                       (2 * loop_s * kFastHintGain * get_hint_error()),
                                   -kFastMaxStep, kFastMaxStep);
    double pacing_pps =
        std::min(loss_limit_pps, rate_pps_ * (is_in_startup_ && error_s > 0 ? kFastStartupGain : 1 + step));
    if (period_count_ == 0 && hint_pps_ > 0) pacing_pps = std::min(pacing_pps, kFastJoinFraction * hint_pps_);
    if (standing_period_count_ >= kCompetitorPeriods && !is_background_)
      pacing_pps = std::max(pacing_pps, competitive_pps_);
    pacing_pps_ =
        std::clamp(pacing_pps, is_background_ ? 40.0 : 3.0,
                   std::max(40.0, 1.1 * std::max(rate_pps_, sampler_.get_link_rate().get_max_rate_pps())));
    update_plan();
  }

  [[nodiscard]] double get_hint_error() const {
    if (is_background_)
      return rate_pps_ < kSharedFraction * get_link_rate_pps() && 4 * queue_s_ > get_target_s() ? -0.4 : 0;
    if (hint_pps_ == 0 || !is_shared()) return 0;
    // Other faces never lower a rate that meets no congestion.
    const double congestion = is_loss_limited() ? 1 : std::min(1.0, queue_s_ / get_target_s());
    return std::clamp(std::log(hint_pps_ / get_goodput_pps()), -congestion, 1.0);
  }

  /// After significant loss, the rate may exceed the delivery rate by the random loss and by `growth_`.
  double update_loss_limit(const PathSample& sample, double loop_s) {
    const double window_s =
        std::max(loop_s, std::min(kLossPackets / rate_pps_, 0.6) /
                             (1 + (std::max(0.0, get_loss(recent_) - get_random_loss()) / kHeavy)));
    const double decay = std::exp(-sample.active_duration_s / window_s);
    recent_.scale_counts(decay);
    recent_.add_counts(sample.counts);
    recent_duration_s_ = (decay * recent_duration_s_) + sample.active_duration_s;
    event_interval_s_ += sample.duration_s;
    if (sample.counts.gaps + sample.counts.marked > 0 && event_interval_s_ > base_rtt_s_ + queue_s_) {
      event_interval_s_ = 0;
      ++event_count_;
    }
    event_packet_count_ += sample.counts.sent;

    const double loss = get_loss(recent_);
    const double run_packets = std::max(1.0, (recent_.sent - recent_.received) / std::max(1.0, recent_.gaps));
    const double noise = std::sqrt(run_packets * std::max(loss, get_random_loss()) *
                                   ((1 / (recent_.sent + 1)) + (1 / baseline_.sent)));
    const double excess = loss - get_random_loss() - (kLossMarginErrors * noise);
    // A queue near its target gives the better signal.
    const bool is_significant = excess > (is_in_startup_ || mean_queue_s_ > 0.75 * get_target_s() ? 0.1 : 0);
    const double headroom = hint_pps_ == 0 || mean_queue_s_ > 0.75 * get_target_s()
                                ? 1
                                : std::clamp(1 - ((loss - get_random_loss()) / kTargetLoss), -1.0, 1.0);
    if (is_loss_limited())
      growth_ = std::clamp(growth_ * std::exp2(headroom * sample.active_duration_s / window_s), kMinGrowth,
                           kFastMaxStep);
    if (is_significant) growth_ = kMinGrowth;
    if (!is_loss_limited()) return INFINITY;
    const double step = growth_ + (kLossHintGain * window_s * get_hint_error());
    return recent_.sent / recent_duration_s_ * (1 - loss) / (1 - get_random_loss()) * (1 + step);
  }

  void update_plan() {
    if (phase_ < ProbePhase::kReturn) return;
    const double loss = get_loss(recent_);
    const double depth = is_loss_limited() || loss > 0.12 ? std::min(kDepthGain * loss, kMaxProbeDepth) : 0;
    const double pause_s = std::min(mean_queue_s_ + (get_target_s() / 4), to_seconds(kMaxProbePause));
    plan_ = {from_seconds(pause_s), depth, from_seconds(std::min(mean_queue_s_, pause_s))};
  }

  void finish_period() {
    // A pause that leaves the delay unchanged has found no queue, so the route is longer.
    const double drain_s = to_seconds(plan_.pause) * rate_pps_ / get_link_rate_pps();
    if (4 * rate_pps_ > get_link_rate_pps() && !is_loss_limited() &&
        std::abs(queue_s_ - pause_queue_s_) < drain_s / 8)
      min_delays_s_.fill(min_delays_s_.front());
    const double residual_s = min_delays_s_.front() - std::ranges::min(min_delays_s_);
    // A buffer that was never empty hides its queue in the base delay, but not its variation.
    const bool is_starved = hint_pps_ == 0 && sampler_.get_jitter_s() > 0.0001 &&
                            rate_pps_ + coupled_pps_ < 0.6 * get_link_rate_pps() && is_loss_limited();
    const double target_s = kTargetFloorS + (kJitterGain * sampler_.get_jitter_s()) + kTargetSlopeS;
    standing_period_count_ =
        std::clamp(standing_period_count_ + (residual_s > target_s || is_starved ? 1 : -1), 0, 6);
    std::shift_right(min_delays_s_.begin(), min_delays_s_.end(), 1);
    min_delays_s_.front() = INFINITY;
    ++period_count_;
    baseline_.scale_counts(kBaselineDecay);

    const double rtt_s = base_rtt_s_ + mean_queue_s_;
    const double packets_per_event = event_packet_count_ / std::max(event_count_, 0.1);
    const double responsive_pps =
        kTfrcGain *
        std::max(1.22 * std::sqrt(packets_per_event), 1.054 * std::pow(rtt_s * packets_per_event, 0.75)) /
        rtt_s;
    const double link_pps = sampler_.get_link_rate().get_mean_rate_pps();
    const bool is_responsive =
        hint_pps_ > 0 || (responsive_pps > kMinResponsiveShare * link_pps && get_loss_rate() < 0.025);
    competitive_pps_ = std::min(is_responsive || std::isinf(link_pps) ? responsive_pps : INFINITY,
                                kUnresponsiveShare * link_pps) *
                       get_delivery_rate_pps() / get_goodput_pps();
    // The pause shortens the queue in proportion to the share of the faces that take part.
    const bool is_queue_own = queue_s_ - pause_queue_s_ > kOwnQueueShare * to_seconds(plan_.pause);
    if (hint_pps_ > 0)
      competitive_pps_ = std::min(competitive_pps_, (is_queue_own ? 1 / kHintRatio : kHintRatio) * hint_pps_);
    if (get_loss(recent_) > kMaxCompetitiveLoss) competitive_pps_ = std::min(competitive_pps_, rate_pps_ / 2);
    pause_queue_s_ = INFINITY;
    event_count_ *= kBaselineDecay;
    event_packet_count_ *= kBaselineDecay;
  }

  PathSampler sampler_;
  SendAllowance allowance_;
  ProbePlan plan_;
  ProbePhase phase_ = ProbePhase::kNormal;
  double base_rtt_s_;
  double pacing_pps_;
  double rate_pps_;  ///< Of the arrivals, with lost packets.
  double hint_pps_ = 0;
  double coupled_pps_ = 0;
  double packets_since_feedback_ = 0;
  int period_count_ = 0;
  bool has_sample_ = false;
  bool is_in_startup_ = true;
  bool is_background_ = false;

  std::array<double, 12> min_delays_s_{};  ///< By period, newest first.
  double queue_s_ = 0;
  double mean_queue_s_ = 0;
  double pause_queue_s_ = INFINITY;
  double delay_slope_ = 0;
  double velocity_ = 1;

  PacketCounts total_{.sent = 10, .received = 9};
  PacketCounts baseline_{.sent = 20, .received = 18};
  PacketCounts recent_;
  double recent_duration_s_ = 0;
  double growth_ = kFastMaxStep;

  int standing_period_count_ = 0;
  double competitive_pps_ = 0;
  double event_interval_s_ = 0;
  double event_count_ = 0;
  double event_packet_count_ = 0;
};

}  // namespace

std::unique_ptr<CongestionController> make_fast_controller(Duration handshake_rtt,
                                                           double initial_window_packets) {
  return std::make_unique<FastController>(handshake_rtt, initial_window_packets);
}

}  // namespace rankcast
