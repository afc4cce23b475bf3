// Simplified versions of the two usual designs, to compare the product's congestion controller with.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "congestion/congestion_controller.hpp"

namespace rankcast {

/// Measures the delivery rate and the loss of each round trip.
class RoundController : public CongestionController {
 public:
  explicit RoundController(Duration rtt) : min_rtt_(rtt), latest_rtt_(rtt) {}

  bool handle_data(TimePoint now, const DataArrival& arrival) final {
    if (arrival.sequence_number >= next_sequence_number_) {
      lost_count_ += static_cast<double>(arrival.sequence_number - next_sequence_number_);
      next_sequence_number_ = arrival.sequence_number + 1;
    }
    const Duration duration = now - round_start_time_.value_or(now);
    round_start_time_ = now - duration;
    if (++received_count_ < 16 || duration < latest_rtt_) {
      return false;
    }
    delivery_rate_pps_ = received_count_ / to_seconds(duration);
    pacing_rate_pps_ =
        compute_pacing_rate_pps(delivery_rate_pps_, lost_count_ / (received_count_ + lost_count_), duration);
    round_start_time_ = now;
    received_count_ = lost_count_ = 0;
    return true;
  }

  void handle_rtt_sample(TimePoint /*now*/, Duration rtt) final {
    latest_rtt_ = rtt;
    min_rtt_ = std::min(min_rtt_, rtt);
  }
  void handle_outage_end(TimePoint /*now*/) final {}

  SendAllowance update_allowance(TimePoint /*now*/) final {
    const auto window_packets =
        static_cast<uint32_t>((2 * pacing_rate_pps_ * to_seconds(min_rtt_)) + (2 * kPacketsPerFeedback));
    return {pacing_rate_pps_, window_packets, 4,
            from_seconds(std::min(0.25, kPacketsPerFeedback / pacing_rate_pps_))};
  }

  [[nodiscard]] double get_delivery_rate_pps() const final { return delivery_rate_pps_; }
  [[nodiscard]] bool is_in_startup() const final { return false; }
  [[nodiscard]] double get_loss_rate() const final { return 0; }

 private:
  static constexpr double kPacketsPerFeedback = 24;

  virtual double compute_pacing_rate_pps(double delivery_rate_pps, double loss_rate, Duration duration) = 0;

  Duration min_rtt_;
  Duration latest_rtt_;
  std::optional<TimePoint> round_start_time_;
  uint64_t next_sequence_number_ = 0;
  double received_count_ = 0;
  double lost_count_ = 0;
  double delivery_rate_pps_ = 500;
  double pacing_rate_pps_ = 500;
};

/// Additive increase, and multiplicative decrease on any loss.
class LossBasedController final : public RoundController {
 public:
  using RoundController::RoundController;

 private:
  double compute_pacing_rate_pps(double delivery_rate_pps, double loss_rate, Duration duration) override {
    has_seen_loss_ = has_seen_loss_ || loss_rate > 0;
    if (loss_rate > 0) {
      return std::max(10.0, 0.7 * delivery_rate_pps);
    }
    return has_seen_loss_ ? delivery_rate_pps + (1 / to_seconds(duration)) : 2 * delivery_rate_pps;
  }

  bool has_seen_loss_ = false;
};

/// BBR's model: the maximum delivery rate of ten rounds, times a cycle of gains. It compensates up to 10%
/// loss.
class GainCycleController final : public RoundController {
 public:
  using RoundController::RoundController;

 private:
  double compute_pacing_rate_pps(double delivery_rate_pps, double loss_rate, Duration /*duration*/) override {
    static constexpr std::array kGainCycle{0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.25};
    constexpr double kStartupGain = 2.89;
    constexpr size_t kPlateauRounds = 3;
    const double previous_max_pps = std::ranges::max(rates_pps_);
    rates_pps_[round_count_++ % rates_pps_.size()] = delivery_rate_pps / (1 - std::min(loss_rate, 0.1));
    const double max_rate_pps = std::ranges::max(rates_pps_);
    if (plateau_round_count_ < kPlateauRounds) {
      plateau_round_count_ = max_rate_pps > 1.25 * previous_max_pps ? 0 : plateau_round_count_ + 1;
      return max_rate_pps * (plateau_round_count_ < kPlateauRounds ? kStartupGain : 1 / kStartupGain);
    }
    return max_rate_pps * kGainCycle[(plateau_round_count_++ - kPlateauRounds) % kGainCycle.size()];
  }

  std::array<double, 10> rates_pps_{};
  size_t round_count_ = 0;
  size_t plateau_round_count_ = 0;
};

}  // namespace rankcast
