#include <algorithm>
#include <cmath>
#include <optional>

#include "testbed/link/tcp_congestion.hpp"

namespace rankcast::testbed {
namespace {

class Cubic final : public TcpCongestionControl {
 public:
  void handle_ack(TimePoint now, const TcpAckSample& sample) override {
    if (sample.is_in_recovery) return;
    if (is_in_slow_start()) {
      ++window_;
      return;
    }
    if (!epoch_start_time_) start_epoch(now);
    const double offset_s = to_seconds(now + sample.rtt - *epoch_start_time_) - plateau_time_s_;
    const double target = std::clamp(max_window_ + (kScale * std::pow(offset_s, 3)), window_, 1.5 * window_);
    reno_window_ += (reno_window_ < max_window_ ? 3 * (1 - kBeta) / (1 + kBeta) : 1) / window_;
    window_ = std::max(window_ + ((target - window_) / window_), reno_window_);
  }

  void handle_loss(TimePoint /*now*/) override {
    max_window_ = window_ < max_window_ ? window_ * (1 + kBeta) / 2 : window_;
    window_ = slow_start_threshold_ = std::max(kBeta * window_, 2.0);
    epoch_start_time_.reset();
  }

  void handle_timeout(TimePoint now) override {
    handle_loss(now);
    window_ = 1;
  }

  [[nodiscard]] double get_window_packets() const override { return window_; }

  /// The gains are the defaults of Linux.
  [[nodiscard]] double get_pacing_rate_pps(Duration smoothed_rtt) const override {
    return (is_in_slow_start() ? 2 : 1.2) * window_ / to_seconds(smoothed_rtt);
  }

 private:
  static constexpr double kBeta = 0.7;
  static constexpr double kScale = 0.4;

  [[nodiscard]] bool is_in_slow_start() const { return window_ < slow_start_threshold_; }

  void start_epoch(TimePoint now) {
    epoch_start_time_ = now;
    max_window_ = std::max(max_window_, window_);
    plateau_time_s_ = std::cbrt((max_window_ - window_) / kScale);
    reno_window_ = window_;
  }

  double window_ = kTcpInitialWindowPackets;
  double slow_start_threshold_ = std::numeric_limits<double>::infinity();
  double max_window_ = 0;
  double reno_window_ = 0;
  double plateau_time_s_ = 0;
  std::optional<TimePoint> epoch_start_time_;
};

}  // namespace

std::unique_ptr<TcpCongestionControl> make_cubic() { return std::make_unique<Cubic>(); }

}  // namespace rankcast::testbed
