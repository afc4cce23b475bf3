// The controller holds a few milliseconds of queue at the bottleneck, which keeps the link busy and makes the
// arrival rate equal to the flow's share. The sender's drains show the delay and the loss of the path without
// congestion, and its summaries give the fair rate. docs/congestion-control.md describes the design.
#include "congestion/congestion_controller.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "congestion/competition_detector.hpp"
#include "congestion/loss_estimator.hpp"
#include "congestion/queue_estimator.hpp"
#include "congestion/rate_laws.hpp"
#include "congestion/send_allowance.hpp"
#include "congestion/share_tracker.hpp"

namespace rankcast {
namespace {

constexpr double kMinRatePps = 3;
constexpr double kMaxRatePps = 1e7;
constexpr double kMinInitialRatePps = 200;
constexpr double kMaxInitialRatePps = 3000;

// The growth of the rate per round trip in start-up, on an idle path and on a busy one.
constexpr double kMaxStartupGain = 6;
constexpr double kBusyStartupGain = 3;
constexpr double kStartupJitterMargin = 2;

// How far the pacing rate may exceed the link rate, with a queue and without one.
constexpr double kLinkRateMargin = 0.01;
constexpr double kIdleLinkRateMargin = 0.1;

/// The time constant of the arrival rate, in loop delays.
constexpr double kRateSmoothingLoops = 0.5;
constexpr double kPeakRateSeconds = 5;
constexpr double kPeakLinkRateSeconds = 20;
constexpr double kRttIncreaseSmoothing = 0.03;

/// A buffer that holds this much more than the target gives the delay law an early signal.
constexpr double kDeepQueueSeconds = 0.03;

/// A face whose sender is idle for more of the time says nothing about the fair rate.
constexpr double kMaxIdleFraction = 0.2;

/// Feedback is immediate when the relative rate change times the packets since the last one exceeds this.
constexpr double kUrgentRateErrorPackets = 0.7;

class DrainController final : public CongestionController {
 public:
  DrainController(Duration handshake_rtt, double initial_window_packets) {
    model_.base_rtt_s = to_seconds(std::max(handshake_rtt, kTimestampUnit));
    pacing_rate_pps_ =
        std::clamp(initial_window_packets / model_.base_rtt_s, kMinInitialRatePps, kMaxInitialRatePps);
    model_.rate_pps = pacing_rate_pps_ / 2;
    allowance_ = compute_send_allowance(model_, state_, pacing_rate_pps_);
  }

  bool handle_data(TimePoint now, const DataArrival& arrival) override {
    ++packets_since_feedback_;
    clock_offset_ = arrival.send_time - now.time_since_epoch();
    const auto sample = sampler_.add_arrival(now, arrival, allowance_, model_.get_min_sample_interval_s());
    if (!sample) return false;
    handle_sample(*sample);
    const double rate_change = std::abs((pacing_rate_pps_ / allowance_.pacing_rate_pps) - 1);
    return rate_change * packets_since_feedback_ > kUrgentRateErrorPackets;
  }

  void handle_summary(const CongestionSummary& summary) override { model_.summary = summary; }

  void set_coupled_rate(double goodput_pps) override { model_.coupled_goodput_pps = goodput_pps; }

  void handle_rtt_sample(TimePoint /*now*/, Duration rtt) override {
    const double rtt_s = to_seconds(std::max(rtt, kTimestampUnit));
    const double base_rtt_s =
        std::clamp(rtt_s - model_.queue_delay_s, model_.base_rtt_s, 2 * model_.base_rtt_s);
    const double weight = model_.sample_duration_s > 0 ? kRttIncreaseSmoothing : 0;
    model_.base_rtt_s = std::min(rtt_s, std::lerp(model_.base_rtt_s, base_rtt_s, weight));
  }

  void handle_outage_end(TimePoint /*now*/) override { sampler_.ignore_next_gap(); }

  SendAllowance update_allowance(TimePoint now) override {
    packets_since_feedback_ = 0;
    const CongestionReport report = make_report(now);
    allowance_ = compute_send_allowance(model_, state_, pacing_rate_pps_);
    allowance_.report = report;
    return allowance_;
  }

  [[nodiscard]] double get_delivery_rate_pps() const override {
    return model_.rate_pps * (1 - get_loss_rate());
  }
  [[nodiscard]] double get_link_rate_pps() const override {
    return std::max(model_.link_rate_pps, is_in_crowd() ? model_.peak_link_rate_pps : 0);
  }
  [[nodiscard]] bool is_policed() const override {
    return model_.is_loss_limited && model_.is_queue_empty() && !is_in_crowd() &&
           !is_crowd_dominant(model_.summary);
  }
  [[nodiscard]] bool is_in_startup() const override { return state_ == ControlState::kStartup; }
  [[nodiscard]] double get_loss_rate() const override { return loss_.get_loss_rate(); }

 private:
  [[nodiscard]] CongestionReport make_report(TimePoint now) const {
    CongestionReport report{.drain_plan = is_drain_running(now) ? allowance_.report.drain_plan
                                                                : compute_drain_plan(model_, state_),
                            .agreement = share_.get_agreement(),
                            .weight = share_.get_weight()};
    // The reports of the other faces still include the rate that a new face has taken from them.
    const double reported_fraction = std::min(1.0, age_s_ / (1.4 * model_.get_loop_delay_s()));
    // New faces alone would form a crowd whose fair rate is too low.
    if (state_ != ControlState::kStartup && (reported_fraction == 1 || model_.congestion_loss > 0)) {
      const bool is_shared = model_.get_peak_link_share() * (1 - model_.congestion_loss) < 0.93 &&
                             idle_fraction_ < kMaxIdleFraction;
      report.link_use = is_shared ? LinkUse::kShared : LinkUse::kPrivate;
      if (is_shared) report.excess_loss = loss_.get_excess_loss();
    }
    const double loss = std::min(1.0, std::max(model_.get_unexpected_loss(), model_.congestion_loss));
    report.goodput_pps =
        static_cast<uint32_t>(std::lround(reported_fraction * model_.get_goodput_pps() * (1 - loss)));
    return report;
  }

  void handle_sample(const PathSample& sample) {
    age_s_ += sample.duration_s;
    update_baselines(sample);
    if (model_.sample_duration_s > 0) update_share(sample);
    // The packets of a very slow flow can miss every drain.
    if (state_ == ControlState::kJoining && age_s_ > to_seconds(3 * kDrainPeriod) + (10 * model_.base_rtt_s))
      state_ = ControlState::kSteady;
    if (sample.active_duration_s <= 0 || sample.includes_pause) return;
    if (is_distorted_by_drain(sample)) {
      // The correction for one late sample must not continue for the whole drain.
      if (state_ != ControlState::kCompeting && model_.congestion_loss == 0 &&
          model_.mean_queue_delay_s < 2 * model_.get_target_delay_s()) {
        pacing_rate_pps_ = std::lerp(pacing_rate_pps_, model_.rate_pps,
                                     std::min(1.0, sample.duration_s / model_.get_loop_delay_s()));
      }
      return;
    }
    update_model(sample);
    if (is_outside_crowd()) {
      share_.clear_agreement();
      if (is_crowd_dominant(model_.summary)) state_ = ControlState::kStartup;
      loss_law_ = {};
    }
    if (state_ == ControlState::kStartup && is_startup_complete()) finish_startup(sample);
    pacing_rate_pps_ =
        std::clamp(std::min(compute_rate_pps(sample), get_link_limit_pps(sample)), kMinRatePps, kMaxRatePps);
  }

  void update_baselines(const PathSample& sample) {
    model_.link_rate_pps = sampler_.get_link_rate().get_rate_pps();
    model_.max_link_rate_pps = sampler_.get_link_rate().get_max_rate_pps();
    model_.jitter_s = sampler_.get_jitter_s();
    max_jitter_s_ = std::max(max_jitter_s_, model_.get_link_jitter_s());
    model_.peak_link_rate_pps =
        std::max(model_.is_dispersion_regular() ? model_.link_rate_pps : 0,
                 model_.peak_link_rate_pps * std::exp(-sample.duration_s / kPeakLinkRateSeconds));
    queue_.add_sample(sample, model_);
    if (const auto drain = drain_meter_.add_sample(sample, allowance_.report.drain_plan))
      handle_drain(*drain);
    loss_.add_sample(sample, model_);
    // The overshoot of start-up is a step of the delay too.
    if (state_ < ControlState::kSteady) return;
    if (const auto previous_rate_pps = queue_.detect_route_change(sample, model_)) {
      pacing_rate_pps_ = model_.rate_pps = *previous_rate_pps;
      model_.mean_queue_delay_s = 0;
      delay_law_.record_congestion(model_);
    }
  }

  void update_share(const PathSample& sample) {
    share_.add_sample(sample, model_, state_);
    const double previous_confidence = std::exchange(model_.crowd_confidence, share_.get_confidence(model_));
    // The crowd's loss was at a queue that is not on this path.
    if (previous_confidence > 0 && model_.crowd_confidence == 0 && model_.has_crowd_queue() &&
        model_.is_queue_empty())
      loss_law_ = {};
    model_.relative_weight = share_.get_weight() / model_.summary.mean_weight;
    if (sample.duration_s > 0 && !sample.includes_pause) {
      idle_fraction_ = std::lerp(idle_fraction_, 1 - (sample.active_duration_s / sample.duration_s),
                                 std::min(1.0, sample.duration_s / to_seconds(kMaxFeedbackInterval)));
    }
  }

  void handle_drain(const DrainResult& drain) {
    queue_.add_drain(drain, model_);
    if (state_ == ControlState::kStartup) return;
    competition_.add_drain(drain, queue_.get_queue_delay_s(drain.mean_delay_s), model_);
    state_ = competition_.has_competitor() ? ControlState::kCompeting : ControlState::kSteady;
  }

  /// Returns whether the delay is too constant for the crowd's queue to be on this path.
  [[nodiscard]] bool is_outside_crowd() const {
    return share_.get_agreement() > 0 && model_.has_crowd_queue() && model_.is_queue_empty() &&
           model_.get_unexpected_loss() == 0 &&
           sampler_.get_idle_duration_s() > to_seconds(kMaxFeedbackInterval);
  }

  /// A longer queue needs a reaction even during a drain.
  [[nodiscard]] bool is_distorted_by_drain(const PathSample& sample) const {
    return sample.phase != DrainPhase::kNormal && state_ != ControlState::kStartup &&
           queue_.get_queue_delay_s(sample.min_delay_s) <
               model_.queue_delay_s + (2 * model_.get_target_delay_s());
  }

  /// Returns whether feedback would reach the sender during a drain whose last packet has not arrived.
  [[nodiscard]] bool is_drain_running(TimePoint now) const {
    const Duration rtt =
        from_seconds(std::min(model_.base_rtt_s + model_.queue_delay_s, to_seconds(kDrainPeriod / 2)));
    return get_drain_offset(now.time_since_epoch() + clock_offset_ + rtt) < kDrainRefillEnd + rtt;
  }

  void update_model(const PathSample& sample) {
    if (model_.sample_duration_s == 0) {
      // The sender has limited the first rate to the fair rate.
      if (!sample.was_sender_idle()) model_.rate_pps = std::max(kMinRatePps, sample.get_sustained_rate_pps());
      if (is_crowd_dominant(model_.summary))
        model_.rate_pps = std::clamp<double>(model_.summary.fair_rate_pps, kMinRatePps, model_.rate_pps);
    }
    model_.sample_duration_s = sample.active_duration_s;
    model_.queue_delay_s = queue_.get_queue_delay_s(sample.min_delay_s);
    // A long queue must not slow the reaction to it.
    const double loop_count = sample.active_duration_s / (model_.get_loop_delay_s() - model_.queue_delay_s);
    model_.mean_queue_delay_s = std::lerp(model_.mean_queue_delay_s, model_.queue_delay_s, loop_count);
    const bool is_queue_deep = model_.queue_delay_s > model_.get_target_delay_s() + kDeepQueueSeconds;
    model_.time_since_deep_queue_s = is_queue_deep ? 0 : model_.time_since_deep_queue_s + sample.duration_s;
    update_loss(sample);
    update_arrival_rate(sample, loop_count);
  }

  void update_loss(const PathSample& sample) {
    model_.random_loss = std::min(loss_.get_loss_rate(), kSupportedLoss);
    model_.recent_loss = loss_.get_recent_loss();
    // A false detection in start-up would cost many round trips, and a flow that holds its link at the target
    // delay needs no detection.
    const bool is_queue_controlled =
        !model_.is_link_shared() && model_.mean_queue_delay_s > 0.75 * model_.get_target_delay_s();
    model_.congestion_loss = is_in_startup() || is_queue_controlled
                                 ? loss_.get_certain_congestion_loss(model_)
                                 : loss_.get_congestion_loss(model_);
    model_.own_loss = loss_.get_own_loss(model_);
    const bool has_overflow =
        state_ >= ControlState::kSteady &&
        model_.congestion_loss > model_.get_target_loss() + model_.summary.excess_loss &&
        !model_.is_buffer_deep();
    model_.time_since_overflow_s = has_overflow ? 0 : model_.time_since_overflow_s + sample.duration_s;
  }

  void update_arrival_rate(const PathSample& sample, double loop_count) {
    const bool is_congested =
        model_.queue_delay_s > model_.get_target_delay_s() || model_.congestion_loss > 0;
    const double rate_pps = !is_congested && (is_in_startup() || sample.was_sender_idle())
                                ? std::max(model_.rate_pps, sample.get_sustained_rate_pps())
                                : std::lerp(model_.rate_pps, sample.get_active_rate_pps(),
                                            std::min(1.0, loop_count / kRateSmoothingLoops));
    model_.rate_pps = std::clamp(rate_pps, kMinRatePps, kMaxRatePps);
    model_.peak_rate_pps =
        std::max(model_.rate_pps, model_.peak_rate_pps * std::exp(-sample.duration_s / kPeakRateSeconds));
  }

  [[nodiscard]] bool is_startup_complete() const {
    if (model_.congestion_loss > model_.get_target_loss() ||
        (may_share_path() && model_.rate_pps > 0.85 * get_joining_limit_pps()))
      return true;
    if (!sampler_.is_jitter_known()) return false;
    // Jitter that preserves the order turns into a constant delay as the rate rises.
    return model_.queue_delay_s > model_.get_target_delay_s() + (kStartupJitterMargin * max_jitter_s_) ||
           (is_path_busy() && model_.rate_pps > 0.97 * model_.max_link_rate_pps);
  }

  void finish_startup(const PathSample& sample) {
    state_ = ControlState::kJoining;
    // One generation can build the queue that ends start-up, long before a sustained rate shows the link's.
    if (sample.was_sender_idle() && model_.jitter_s < kIdleNoiseSeconds && model_.congestion_loss == 0) {
      model_.rate_pps =
          std::max(model_.rate_pps,
                   std::min({sample.get_active_rate_pps(), pacing_rate_pps_, get_joining_limit_pps()}));
    }
    delay_law_.record_congestion(model_);
    // The mean rate of the loss law still includes the first, slow round trips.
    if (model_.congestion_loss < kSupportedLoss) loss_law_ = {};
  }

  double compute_rate_pps(const PathSample& sample) {
    const double loss_rate_limit_pps = loss_law_.update_rate(sample, model_);
    model_.is_loss_limited = std::isfinite(loss_rate_limit_pps);
    if (state_ == ControlState::kStartup &&
        (sampler_.is_jitter_known() || model_.queue_delay_s <= model_.get_target_delay_s()))
      return std::min(get_joining_limit_pps(),
                      (is_path_busy() ? kBusyStartupGain : kMaxStartupGain) * model_.rate_pps);

    const double rate_pps = std::min(delay_law_.update_rate(sample, model_), loss_rate_limit_pps);
    if (state_ == ControlState::kCompeting) return std::max(rate_pps, competition_.get_min_rate_pps(model_));
    if (state_ == ControlState::kJoining && rate_pps > get_joining_limit_pps()) {
      delay_law_ = {};
      delay_law_.record_congestion(model_);
      return get_joining_limit_pps();
    }
    return rate_pps;
  }

  [[nodiscard]] bool is_path_busy() const {
    return model_.jitter_s + model_.queue_delay_s > kIdleNoiseSeconds;
  }

  /// A crowd without a queue does not change the delay.
  [[nodiscard]] bool may_share_path() const {
    return sampler_.has_delay_varied() || (model_.crowd_confidence > 0 && !model_.has_crowd_queue());
  }

  /// Returns whether the flow probably shares a link with other faces of its sender, even if not with all of
  /// them.
  [[nodiscard]] bool is_in_crowd() const {
    return model_.summary.shared_fraction > kMinSharedFraction &&
           (model_.crowd_confidence > 0 || (model_.has_crowd_queue() && sampler_.has_delay_varied()));
  }

  [[nodiscard]] double get_joining_limit_pps() const {
    if (share_.get_agreement() == 0 || !is_in_crowd()) return INFINITY;
    const double gain =
        (model_.is_crowd_congested() ? 1 : kUncongestedFairRateGain) * (2 - model_.crowd_confidence);
    // A face that replaces another must not wait until that one has released its rate.
    return gain * model_.get_fair_rate_pps() / model_.get_own_fraction();
  }

  /// Without a queue, the flow is below the link rate whatever its estimate is.
  [[nodiscard]] double get_link_limit_pps(const PathSample& sample) const {
    if (model_.queue_delay_s > kIdleNoiseSeconds || model_.is_loss_limited)
      return (1 + kLinkRateMargin) * model_.max_link_rate_pps;
    return (1 + kIdleLinkRateMargin) *
           std::max(model_.max_link_rate_pps, sample.counts.received / sample.duration_s);
  }

  PathSampler sampler_;
  DrainMeter drain_meter_;
  QueueEstimator queue_;
  LossEstimator loss_;
  CompetitionDetector competition_;
  ShareTracker share_;
  PathModel model_;
  DelayLaw delay_law_;
  LossLaw loss_law_;

  ControlState state_ = ControlState::kStartup;
  double idle_fraction_ = 0;
  double max_jitter_s_ = 0;
  double age_s_ = 0;
  double pacing_rate_pps_ = 0;
  SendAllowance allowance_;  ///< Of the last feedback.
  double packets_since_feedback_ = 0;
  Duration clock_offset_{};  ///< The send time of the last packet minus its arrival time.
};

}  // namespace

std::unique_ptr<CongestionController> make_congestion_controller(Duration handshake_rtt,
                                                                 double initial_window_packets) {
  return std::make_unique<DrainController>(handshake_rtt, initial_window_packets);
}

}  // namespace rankcast
