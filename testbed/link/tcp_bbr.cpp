#include <algorithm>
#include <optional>

#include "base/random.hpp"
#include "testbed/link/tcp_congestion.hpp"

namespace rankcast::testbed {
namespace {

class Bbr final : public TcpCongestionControl {
 public:
  explicit Bbr(uint64_t seed) : random_(seed) {}

  void handle_ack(TimePoint now, const TcpAckSample& sample) override {
    update_rate(sample);
    const bool has_min_rtt_expired = min_rtt_time_ && now > *min_rtt_time_ + kMinRttLifetime;
    if (!min_rtt_time_ || has_min_rtt_expired || sample.rtt < min_rtt_) {
      min_rtt_ = sample.rtt;
      min_rtt_time_ = now;
    }
    if (has_min_rtt_expired && phase_ != Phase::kProbeRtt) {
      phase_ = Phase::kProbeRtt;
      phase_end_time_ = kNoDeadline;
    }
    update_phase(now, static_cast<double>(sample.in_flight_count));
    const double target = compute_target_window(has_filled_link() ? kWindowGain : kStartupGain);
    window_ = has_filled_link() ? std::min(window_ + 1, target) : window_ + (window_ < target ? 1 : 0);
  }

  void handle_loss(TimePoint /*now*/) override { has_loss_in_phase_ = true; }
  void handle_timeout(TimePoint /*now*/) override { window_ = 1; }

  [[nodiscard]] double get_window_packets() const override {
    return phase_ == Phase::kProbeRtt ? kMinWindowPackets : window_;
  }

  [[nodiscard]] double get_pacing_rate_pps(Duration smoothed_rtt) const override {
    const double initial_rate_pps = kTcpInitialWindowPackets / to_seconds(smoothed_rtt);
    return get_pacing_gain() * (has_filled_link() ? rate_pps_ : std::max(rate_pps_, initial_rate_pps));
  }

 private:
  enum class Phase : uint8_t { kStartup, kDrain, kProbeBandwidth, kProbeRtt };

  static constexpr double kStartupGain = 2.885;
  static constexpr double kWindowGain = 2;
  static constexpr double kMinWindowPackets = 4;
  static constexpr std::array kPacingGains{1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0};
  static constexpr Duration kMinRttLifetime = 10s;
  static constexpr Duration kProbeRttDuration = 200ms;

  [[nodiscard]] bool has_filled_link() const { return flat_round_count_ >= 3; }

  [[nodiscard]] double compute_target_window(double gain) const {
    return (gain * rate_pps_ * to_seconds(min_rtt_)) + kMinWindowPackets;
  }

  [[nodiscard]] double get_pacing_gain() const {
    if (phase_ == Phase::kStartup) return kStartupGain;
    if (phase_ == Phase::kDrain) return 1 / kStartupGain;
    return phase_ == Phase::kProbeBandwidth ? kPacingGains[gain_index_] : 1;
  }

  void update_rate(const TcpAckSample& sample) {
    // The small window of the RTT probe limits the rate, so its rounds do not replace earlier ones.
    if (sample.starts_round && phase_ != Phase::kProbeRtt) {
      round_index_ = (round_index_ + 1) % round_rates_pps_.size();
      round_rates_pps_[round_index_] = 0;
      if (!has_filled_link() && rate_pps_ >= kPacingGains[0] * startup_rate_pps_) {
        startup_rate_pps_ = rate_pps_;
        flat_round_count_ = 0;
      } else {
        ++flat_round_count_;
      }
    }
    round_rates_pps_[round_index_] = std::max(round_rates_pps_[round_index_], sample.delivery_rate_pps);
    rate_pps_ = std::ranges::max(round_rates_pps_);
  }

  void update_phase(TimePoint now, double in_flight_count) {
    switch (phase_) {
      case Phase::kStartup:
        if (has_filled_link()) phase_ = Phase::kDrain;
        break;
      case Phase::kDrain:
        if (in_flight_count <= compute_target_window(1)) start_gain_cycle(now);
        break;
      case Phase::kProbeBandwidth:
        if (is_gain_phase_complete(now, in_flight_count)) start_gain_phase(now, gain_index_ + 1);
        break;
      case Phase::kProbeRtt:
        if (in_flight_count <= kMinWindowPackets)
          phase_end_time_ = std::min(phase_end_time_, now + kProbeRttDuration);
        if (now < phase_end_time_) break;
        min_rtt_time_ = now;
        start_gain_cycle(now);
        break;
    }
  }

  [[nodiscard]] bool is_gain_phase_complete(TimePoint now, double in_flight_count) const {
    const double gain = kPacingGains[gain_index_];
    if (gain < 1 && in_flight_count <= compute_target_window(1)) return true;
    return now >= phase_end_time_ &&
           (gain <= 1 || has_loss_in_phase_ || in_flight_count >= compute_target_window(gain));
  }

  /// Starts at a random gain, but not at the one below 1.
  void start_gain_cycle(TimePoint now) {
    phase_ = has_filled_link() ? Phase::kProbeBandwidth : Phase::kStartup;
    start_gain_phase(now, 2 + random_.sample_below(kPacingGains.size() - 1));
  }

  void start_gain_phase(TimePoint now, size_t gain_index) {
    gain_index_ = gain_index % kPacingGains.size();
    phase_end_time_ = now + min_rtt_;
    has_loss_in_phase_ = false;
  }

  Random random_;
  Phase phase_ = Phase::kStartup;
  TimePoint phase_end_time_;
  size_t gain_index_ = 0;
  bool has_loss_in_phase_ = false;
  double window_ = kTcpInitialWindowPackets;
  std::array<double, 10> round_rates_pps_{};
  size_t round_index_ = 0;
  double rate_pps_ = 0;  ///< The maximum of `round_rates_pps_`.
  double startup_rate_pps_ = 0;
  uint64_t flat_round_count_ = 0;  ///< Rounds since `startup_rate_pps_` has last grown.
  Duration min_rtt_{};
  std::optional<TimePoint> min_rtt_time_;
};

}  // namespace

std::unique_ptr<TcpCongestionControl> make_bbr(uint64_t seed) { return std::make_unique<Bbr>(seed); }

}  // namespace rankcast::testbed
