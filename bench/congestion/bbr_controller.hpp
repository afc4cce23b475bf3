// BBR version 3 (draft-ietf-ccwg-bbr) at the receiver, as an alternative to the product's controller.
// journal/congestion-model.md compares the two.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <utility>

#include "base/random.hpp"
#include "congestion/congestion_controller.hpp"

namespace rankcast {

/// It differs from the draft in three ways. Rounds are measured in time, because a receiver does not know
/// what is in flight. Rates and loss limits exclude the random loss, which the rounds below the estimated
/// bandwidth show. A face that shares its link with the receiver's other faces probes in proportion to its
/// rate.
class BbrController final : public CongestionController {
 public:
  BbrController(Duration rtt, double initial_window_packets)
      : random_(static_cast<uint64_t>(rtt.count())),
        min_rtt_s_(to_seconds(std::max(rtt, kTimestampUnit))),
        rtt_s_(min_rtt_s_),
        max_rates_pps_{std::clamp(initial_window_packets / min_rtt_s_, 200.0, 3000.0) / kStartupGain} {}

  bool handle_data(TimePoint now, const DataArrival& arrival) override {
    const uint64_t next_number = std::max(next_number_, arrival.sequence_number + 1);
    const auto sent_count = static_cast<double>(next_number - std::exchange(next_number_, next_number));
    const bool starts_burst = std::exchange(send_time_, arrival.send_time) != arrival.send_time;
    if (!round_start_time_ || std::exchange(has_outage_ended_, false)) {
      round_start_time_ = now;
      round_ = {};
      return false;
    }
    round_.sent += sent_count;
    round_.delivered += arrival.is_congestion_marked ? 0 : 1;
    round_.gaps += sent_count > 1 || arrival.is_congestion_marked ? 1 : 0;
    round_.is_application_limited |= arrival.is_application_limited;
    const double duration_s = to_seconds(now - *round_start_time_);
    if (!starts_burst || duration_s < rtt_s_ + get_feedback_interval_s() || round_.sent < kMinRoundPackets)
      return false;
    finish_round(now, std::exchange(round_, {}), duration_s);
    round_start_time_ = now;
    return true;
  }

  void handle_rtt_sample(TimePoint /*now*/, Duration rtt) override {
    rtt_s_ = to_seconds(std::max(rtt, kTimestampUnit));
    min_rtt_s_ = std::min(min_rtt_s_, rtt_s_);
    probe_min_rtt_s_ = std::min(probe_min_rtt_s_, rtt_s_);
  }

  void handle_outage_end(TimePoint /*now*/) override { has_outage_ended_ = true; }
  void set_coupled_rate(double goodput_pps) override { coupled_pps_ = goodput_pps; }

  SendAllowance update_allowance(TimePoint /*now*/) override {
    const double rate_pps = get_rate_pps();
    const double burst_packets = std::clamp(rate_pps * kBurstSeconds, 2.0, 48.0);
    const double window_gain = phase_ == Phase::kProbeRtt ? 0.5 : (phase_ == Phase::kUp ? 2.25 : 2);
    const double limit_packets = (phase_ == Phase::kCruise ? kHeadroom : 1) * max_in_flight_packets_;
    // Credit returns once per feedback packet, and must outlast the loss of two.
    const double window_packets = std::min(window_gain * rate_pps * min_rtt_s_, limit_packets) +
                                  (kFeedbackMargin * rate_pps * get_feedback_interval_s()) +
                                  (2 * burst_packets);
    return {get_pacing_gain() * rate_pps, static_cast<uint32_t>(window_packets),
            static_cast<uint32_t>(burst_packets), from_seconds(get_feedback_interval_s())};
  }

  [[nodiscard]] double get_delivery_rate_pps() const override {
    return get_rate_pps() * (1 - get_loss_rate());
  }
  [[nodiscard]] bool is_in_startup() const override { return phase_ == Phase::kStartup; }
  [[nodiscard]] double get_loss_rate() const override {
    return std::clamp(1 - (unloaded_.delivered / unloaded_.sent), 0.0, kMaxRandomLoss);
  }

 private:
  enum class Phase : uint8_t { kStartup, kDrain, kDown, kCruise, kRefill, kUp, kProbeRtt };

  struct Round {
    double sent = 0;
    double delivered = 0;
    double gaps = 0;
    bool is_application_limited = false;
  };

  // From the draft.
  static constexpr double kStartupGain = 2.77;
  static constexpr double kMinGrowth = 1.25;
  static constexpr int kMaxFlatRounds = 3;
  static constexpr double kLossThreshold = 0.02;
  static constexpr double kBeta = 0.7;
  static constexpr double kHeadroom = 0.85;
  static constexpr Duration kProbeRttInterval = 5s;
  static constexpr Duration kProbeRttDuration = 200ms;

  static constexpr double kMaxRandomLoss = 0.35;
  static constexpr double kLossHistoryPackets = 1000;
  static constexpr double kMinRoundPackets = 16;
  static constexpr double kPacketsPerFeedback = 24;
  static constexpr double kFeedbackMargin = 2;
  static constexpr double kBurstSeconds = 0.001;
  static constexpr double kMinRatePps = 10;

  [[nodiscard]] double get_rate_pps() const {
    return std::max(kMinRatePps, std::min(std::ranges::max(max_rates_pps_), short_term_rate_pps_));
  }

  [[nodiscard]] double get_feedback_interval_s() const {
    return std::clamp(kPacketsPerFeedback / get_rate_pps(), 0.002, std::max(0.01, min_rtt_s_ / 4));
  }

  [[nodiscard]] double get_pacing_gain() const {
    const double own_fraction = get_rate_pps() / (get_rate_pps() + coupled_pps_);
    const std::array gains{kStartupGain, 0.35, 0.9, 0.99, 1.0, 1 + (0.25 * own_fraction), 1.0};
    return gains.at(static_cast<size_t>(phase_));
  }

  /// Returns whether the loss of `round` exceeds the random loss by the threshold and two standard errors.
  [[nodiscard]] bool is_loss_excessive(const Round& round) const {
    const double loss = get_loss_rate();
    const double lost_count = round.sent - round.delivered;
    const double run_packets = std::max(1.0, lost_count / std::max(1.0, round.gaps));
    const double variance = loss * run_packets * ((1 / round.sent) + (1 / unloaded_.sent));
    return lost_count / round.sent > loss + kLossThreshold + (2 * std::sqrt(variance));
  }

  void finish_round(TimePoint now, const Round& round, double duration_s) {
    // The packets of this round have left in the phase of the previous one.
    const Phase send_phase = std::exchange(previous_phase_, phase_);
    if (send_phase == Phase::kDrain || send_phase == Phase::kDown || send_phase == Phase::kProbeRtt ||
        round_count_++ < 2 || short_term_rate_pps_ < kBeta * std::ranges::max(max_rates_pps_)) {
      const double decay = std::exp(-round.sent / kLossHistoryPackets);
      unloaded_ = {(decay * unloaded_.sent) + round.sent, (decay * unloaded_.delivered) + round.delivered};
    }
    const bool has_loss = is_loss_excessive(round);
    const double rate_pps = (has_loss ? round.delivered / (1 - get_loss_rate()) : round.sent) / duration_s;
    max_rates_pps_[0] = std::max(max_rates_pps_[0], rate_pps);
    if (has_loss && send_phase == Phase::kUp) {
      max_in_flight_packets_ = std::max(rate_pps * rtt_s_, kBeta * get_rate_pps() * min_rtt_s_);
    } else if (has_loss && send_phase != Phase::kStartup && send_phase != Phase::kRefill) {
      short_term_rate_pps_ = std::max(rate_pps, kBeta * get_rate_pps());
    }
    if (rate_pps >= kMinGrowth * plateau_rate_pps_) {
      plateau_rate_pps_ = rate_pps;
      flat_round_count_ = 0;
    } else if (!round.is_application_limited) {
      ++flat_round_count_;
    }
    update_phase(now, has_loss);
  }

  void update_phase(TimePoint now, bool has_loss) {
    const bool is_full = has_loss || flat_round_count_ >= kMaxFlatRounds;
    const bool is_drained = rtt_s_ < (kMinGrowth * min_rtt_s_) || now >= phase_end_time_;
    if (phase_ == Phase::kStartup) {
      if (is_full && round_count_ > kMaxFlatRounds)
        start_phase(Phase::kDrain, now + from_seconds(3 * rtt_s_));
      probe_rtt_time_ = now + kProbeRttInterval;
    } else if (phase_ == Phase::kProbeRtt) {
      if (now < phase_end_time_) return;
      min_rtt_s_ = std::min(probe_min_rtt_s_, std::exchange(previous_min_rtt_s_, probe_min_rtt_s_));
      probe_min_rtt_s_ = rtt_s_;
      probe_rtt_time_ = now + kProbeRttInterval;
      start_cycle(now);
    } else if (now >= probe_rtt_time_) {
      start_phase(Phase::kProbeRtt, now + kProbeRttDuration + from_seconds(rtt_s_));
    } else if (phase_ == Phase::kDrain) {
      if (is_drained) start_cycle(now);
    } else if (phase_ == Phase::kUp) {
      max_in_flight_packets_ += has_loss ? 0 : std::exchange(growth_packets_, 2 * growth_packets_);
      if (!is_full) return;
      max_rates_pps_ = {0, max_rates_pps_[0]};
      start_cycle(now);
    } else if (phase_ == Phase::kRefill) {
      phase_ = Phase::kUp;
      plateau_rate_pps_ = flat_round_count_ = 0;
      growth_packets_ = 1;
    } else if (now >= phase_end_time_) {
      phase_ = Phase::kRefill;
      short_term_rate_pps_ = INFINITY;
    } else if (is_drained) {
      phase_ = Phase::kCruise;
    }
  }

  void start_phase(Phase phase, TimePoint end_time) {
    phase_ = phase;
    phase_end_time_ = end_time;
  }

  /// The next probe starts after 2 to 3 s, or when Reno would have regained its window.
  void start_cycle(TimePoint now) {
    const double reno_time_s = std::min(get_rate_pps() * min_rtt_s_, 63.0) * rtt_s_;
    start_phase(Phase::kDown, now + from_seconds(std::min(2 + random_.sample_uniform(), reno_time_s)));
  }

  Random random_;
  Phase phase_ = Phase::kStartup;
  Phase previous_phase_ = Phase::kStartup;
  TimePoint phase_end_time_;
  TimePoint probe_rtt_time_ = kNoDeadline;

  double min_rtt_s_;
  double rtt_s_;
  double probe_min_rtt_s_ = INFINITY;  ///< Since the end of the last RTT probe.
  double previous_min_rtt_s_ = INFINITY;

  std::array<double, 2> max_rates_pps_;  ///< Of this cycle and the previous one.
  double short_term_rate_pps_ = INFINITY;
  double max_in_flight_packets_ = INFINITY;
  double growth_packets_ = 1;
  double plateau_rate_pps_ = 0;
  int flat_round_count_ = 0;
  double coupled_pps_ = 0;

  std::optional<TimePoint> round_start_time_;
  Round round_;
  Round unloaded_{.sent = 20, .delivered = 19};
  int round_count_ = 0;
  uint64_t next_number_ = 0;
  Duration send_time_{};
  bool has_outage_ended_ = false;
};

}  // namespace rankcast
