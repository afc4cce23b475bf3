// A token bucket that spaces the Data packets of one session.
#pragma once

#include <algorithm>
#include <optional>

#include "base/node.hpp"
#include "wire/congestion_report.hpp"

namespace rankcast {

class Pacer {
 public:
  static constexpr Duration kMaxSlack = 3ms;

  /// `clock_offset` converts a TimePoint to the clock of the probe schedule.
  void set_clock_offset(Duration clock_offset) { clock_offset_ = clock_offset; }
  [[nodiscard]] Duration get_clock_offset() const { return clock_offset_; }

  void set_rate(TimePoint now, double rate_pps, size_t burst_packets, const CongestionReport& report = {}) {
    update_tokens(now);
    probe_plan_ = report.probe_plan;
    const bool is_first_rate = rate_pps_ == 0;
    rate_pps_ = std::max(rate_pps, 1.0);

    // The next burst keeps its time. Waiting for the tokens of a longer one would leave the link idle.
    tokens_ -= static_cast<double>(burst_packets_);
    burst_packets_ = std::clamp<size_t>(burst_packets, 1, kMaxBurstDatagrams);
    tokens_ += static_cast<double>(burst_packets_);
    // A burst grows by at most half, which a shallow buffer must hold, and still fits one system call.
    const size_t growth_packets = std::min((burst_packets_ + 1) / 2, kMaxBurstDatagrams - burst_packets_);
    slack_ = std::min(from_seconds(static_cast<double>(growth_packets) / rate_pps_), kMaxSlack);
    const bool has_slow_bursts = burst_packets_ > 2 && static_cast<double>(burst_packets_) >
                                                           rate_pps_ * to_seconds(kSlowBurstInterval);
    if (report.link_use != LinkUse::kPrivate && !has_slow_bursts) slack_ /= kSharedLinkSlackDivisor;
    if (report.signature == kLossSignature) slack_ = {};
    if (is_first_rate) tokens_ = static_cast<double>(burst_packets_);
  }

  /// It applies until the next set_rate().
  void extend_slack(Duration slack) { slack_ = std::max(slack_, slack); }

  /// While a limit is set, no burst exceeds it or kMinTurnRatePps, and a late face keeps up to that many
  /// further tokens. A slow face then keeps its rate on a saturated thread, and the fast ones take equal
  /// turns.
  void set_busy_burst_limit(std::optional<size_t> packet_count) { busy_burst_limit_ = packet_count; }

  /// Returns when a burst, or all `queued_count` packets if they are fewer, may be sent. Requires a rate.
  [[nodiscard]] TimePoint get_send_time(size_t queued_count) const {
    const double deficit = static_cast<double>(std::min(queued_count, burst_packets_)) - tokens_;
    if (deficit <= 0) return update_time_;
    return update_time_ +
           probe_plan_.compute_elapsed_time(to_probe_clock(update_time_), deficit / rate_pps_) + 2ns;
  }

  /// Returns how long a burst may wait after its send time. The rate stays the same, because the burst grows.
  [[nodiscard]] Duration get_slack() const { return slack_; }

  /// Consumes the tokens for up to `max_count` packets, and returns their number. `lateness` is how long the
  /// face has waited for its turn.
  size_t take_tokens(TimePoint now, size_t max_count, Duration lateness) {
    lateness_ = lateness;
    update_tokens(now, std::min(lateness, slack_));
    if (busy_burst_limit_) max_count = std::min(max_count, get_late_burst_limit());
    const size_t count = std::min(max_count, static_cast<size_t>(tokens_));
    tokens_ -= static_cast<double>(count);
    return count;
  }

 private:
  // Without this allowance, every late wake-up of the event loop would lower the rate.
  static constexpr Duration kMaxLateness = 3ms;

  // A turn of a saturated thread carries this rate, about 1 Mbit/s, if the receiver has asked for it. With
  // fewer packets, a receiver would not measure enough to ever allow longer bursts.
  static constexpr double kMinTurnRatePps = 100;

  // Bursts that leave together can meet in the buffer of a shared link. A policer would drop the later ones.
  static constexpr int kSharedLinkSlackDivisor = 4;

  // A receiver asks for more than a pair at this interval only if it has seen a queue without loss.
  static constexpr Duration kSlowBurstInterval = 20ms;

  [[nodiscard]] Duration to_probe_clock(TimePoint time) const {
    return time.time_since_epoch() + clock_offset_;
  }

  [[nodiscard]] size_t get_late_burst_limit() const {
    const double lateness_s = to_seconds(std::clamp<Duration>(lateness_, 0s, 1s));
    return std::max(
        {busy_burst_limit_.value_or(0), burst_packets_, static_cast<size_t>(kMinTurnRatePps * lateness_s)});
  }

  void update_tokens(TimePoint now, Duration used_slack = {}) {
    const auto burst_packets = static_cast<double>(burst_packets_);
    const double late_packets =
        busy_burst_limit_ ? std::min<double>(get_late_burst_limit(), rate_pps_ * to_seconds(lateness_)) : 0;
    const Duration max_lateness =
        std::max(kMaxLateness, probe_plan_.restores_stalls ? probe_plan_.pulse : 0ns);
    const double capacity =
        burst_packets + late_packets + (rate_pps_ * to_seconds(used_slack + max_lateness));
    const double sending_time_s =
        probe_plan_.compute_sending_time_s(to_probe_clock(update_time_), to_probe_clock(now));
    tokens_ = std::min(capacity, tokens_ + (rate_pps_ * sending_time_s));
    update_time_ = now;
  }

  Duration clock_offset_{};
  ProbePlan probe_plan_;
  double rate_pps_ = 0;
  double tokens_ = 0;
  size_t burst_packets_ = 1;
  Duration slack_{};
  TimePoint update_time_;
  Duration lateness_{};  // Of the last burst.
  std::optional<size_t> busy_burst_limit_;
};

}  // namespace rankcast
