// Measures a slow uplink during the handshake: Hellos that queue on it are answered at regular intervals.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace rankcast {

class UplinkEstimator {
 public:
  /// Records the arrival of a Challenge and the round-trip time of its Hello.
  void add_challenge(TimePoint now, Duration rtt) {
    const Duration spacing = now - std::exchange(arrival_time_, now);
    if (rtt_ != Duration::max()) min_spacing_ = std::min(min_spacing_, spacing);
    min_rtt_ = std::min(min_rtt_, rtt);
    const bool was_queued = rtt - (spacing / 4) > std::exchange(rtt_, rtt);
    const Duration previous_spacing = std::exchange(spacing_, was_queued ? spacing : Duration{});
    // Jitter also separates packets twice by the same time. A slow link passes no packets closer together,
    // unless it has a token bucket or jitter too, and then its queue grows long.
    const bool is_plausible = min_spacing_ >= spacing_ * 3 / 4 || rtt - min_rtt_ >= kMinShaperDelay;
    if (is_plausible && std::chrono::abs(spacing_ - previous_spacing) < spacing_ / 10)
      packet_time_ = spacing_;
  }

  /// Returns how long one Hello occupies the uplink, or 0 if the Hellos did not queue.
  [[nodiscard]] Duration get_packet_time() const { return packet_time_; }

  /// Lowers `window_packets` behind a slow uplink, to fit a downlink that is 9 times as fast.
  [[nodiscard]] double limit_initial_window(double window_packets, Duration rtt) const {
    constexpr double kDataPacketsPerHello = 0.5;
    if (packet_time_ == 0ns) return window_packets;
    return std::min(window_packets, kDataPacketsPerHello * to_seconds(rtt) / to_seconds(packet_time_));
  }

 private:
  static constexpr Duration kMinShaperDelay = 25ms;

  TimePoint arrival_time_;
  Duration rtt_ = Duration::max();
  Duration min_rtt_ = Duration::max();
  Duration min_spacing_ = Duration::max();
  Duration spacing_{};
  Duration packet_time_{};
};

}  // namespace rankcast
