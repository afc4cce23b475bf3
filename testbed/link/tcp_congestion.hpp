// The congestion control algorithms of the TCP flows that compete on a link. They count in packets.
#pragma once

#include <memory>

#include "testbed/link/link_parameters.hpp"

namespace rankcast::testbed {

/// What the acknowledgement of one packet measures.
struct TcpAckSample {
  Duration rtt{};
  double delivery_rate_pps = 0;
  bool starts_round = false;    ///< The packet left after the previous round had started.
  bool is_in_recovery = false;  ///< The packet left before the last loss was detected.
  size_t in_flight_count = 0;
};

class TcpCongestionControl {
 public:
  virtual ~TcpCongestionControl() = default;

  virtual void handle_ack(TimePoint now, const TcpAckSample& sample) = 0;

  /// Called at most once per window of packets.
  virtual void handle_loss(TimePoint now) = 0;
  virtual void handle_timeout(TimePoint now) = 0;

  [[nodiscard]] virtual double get_window_packets() const = 0;
  [[nodiscard]] virtual double get_pacing_rate_pps(Duration smoothed_rtt) const = 0;
};

inline constexpr double kTcpInitialWindowPackets = 10;

/// RFC 9438, without HyStart.
std::unique_ptr<TcpCongestionControl> make_cubic();

/// Version 1 of BBR, without its detection of policers.
std::unique_ptr<TcpCongestionControl> make_bbr(uint64_t seed);

}  // namespace rankcast::testbed
