// The sampled properties of one link. Both back ends and the ideal-time computation read them.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>
#include <vector>

#include "base/time.hpp"

namespace rankcast::testbed {

/// The IPv4 and UDP headers. Link rates and byte counts include them.
inline constexpr size_t kIpOverheadBytes = 28;

inline constexpr size_t kEthernetMtuBytes = 1500;

inline constexpr double kUnlimitedRate = std::numeric_limits<double>::infinity();

/// kDownlink is towards the downstream host.
enum class Direction : uint8_t { kDownlink, kUplink };
inline constexpr std::array kDirections{Direction::kDownlink, Direction::kUplink};

enum class LossModel : uint8_t { kBernoulli, kGilbert };

enum class QueueKind : uint8_t { kFifo, kCodel, kPie, kFqCodel };
inline constexpr std::array<std::string_view, 4> kQueueNames{"fifo", "codel", "pie", "fq_codel"};

enum class TcpAlgorithm : uint8_t { kCubic, kBbr };

/// TCP flows that compete on a link. They require a QueuedLink. Times are relative to time 0.
struct TcpFlowParameters {
  size_t count = 0;
  TcpAlgorithm algorithm = TcpAlgorithm::kCubic;
  Duration rtt{};  ///< Of their whole path, without queueing.

  // The flows send for `on_time` from `start_time`, and again after each `off_time`.
  std::optional<Duration> start_time;  ///< nullopt: they have started before time 0.
  std::optional<Duration> on_time;     ///< nullopt: they never stop.
  std::optional<Duration> off_time;    ///< nullopt: they never resume.

  /// Returns the earliest time, from `time`, at which the flows send, or Duration::max().
  [[nodiscard]] Duration get_next_active_time(Duration time) const;

  /// Returns the first start or stop after `time`, or Duration::max().
  [[nodiscard]] Duration get_next_change(Duration time) const;
  [[nodiscard]] size_t get_active_count(Duration time) const {
    return get_next_active_time(time) == time ? count : 0;
  }
};

/// A factor that changes cyclically. Times are relative to time 0 and may be negative.
struct MultiplierCycle {
  std::vector<double> multipliers;  ///< Empty means a constant factor of 1.
  Duration interval = 1s;
  size_t initial_index = 0;  ///< The index that applies from time 0.

  [[nodiscard]] double get_multiplier(Duration time) const;

  /// Returns the first change after `time`, or Duration::max() for a constant factor.
  [[nodiscard]] Duration get_next_change(Duration time) const;
};

/// One direction of a link. The default has no impairment but its delay.
struct DirectionParameters {
  double rate_bps = kUnlimitedRate;
  Duration delay = 500us;  ///< One way, without queueing.
  Duration jitter{};
  LossModel loss_model = LossModel::kBernoulli;
  double loss_rate = 0;
  double mean_burst_packets = 1;
  Duration buffer = 20ms;              ///< Queue size at `rate_bps`; at least 8 packets.
  QueueKind queue = QueueKind::kFifo;  ///< Any other kind requires a QueuedLink.
  bool has_ecn = false;
  size_t mtu_bytes = kEthernetMtuBytes;
  MultiplierCycle rate_cycle;  ///< At least one multiplier must be positive.
  MultiplierCycle delay_cycle;
  double cross_traffic_bps = 0;
  TcpFlowParameters tcp_flows;
  double policer_rate_bps = kUnlimitedRate;  ///< A token bucket in front of the queue.
  double policer_burst_bytes = 65'536;
  double reorder_rate = 0;
  Duration reorder_delay{};
  double duplicate_rate = 0;
  double corruption_rate = 0;
  double truncation_rate = 0;

  /// Returns min(current rate x `rate_factor` - cross traffic, policer rate) x (1 - loss), in bit/s.
  [[nodiscard]] double get_capacity_bps(Duration time, double rate_factor = 1) const;

  [[nodiscard]] size_t get_buffer_bytes() const;

  /// Returns a lower bound on the time from sending to arrival.
  [[nodiscard]] Duration get_min_delay() const;
};

struct LinkParameters {
  DirectionParameters downlink;
  DirectionParameters uplink;
  bool has_nat = false;  ///< The downstream host is behind a NAT. The back end applies the filter.
  bool is_metered = false;
  bool is_udp_blocked = false;  ///< The back end passes only the segments of modelled TCP.

  [[nodiscard]] const DirectionParameters& get_direction(Direction direction) const {
    return direction == Direction::kDownlink ? downlink : uplink;
  }
};

/// How long a NAT accepts inbound packets after the last outbound one.
inline constexpr Duration kNatTimeout = 30s;

/// Returns a link with equal directions and a buffer of one `rtt`. If `mean_burst_packets` exceeds 1, loss
/// follows the Gilbert model.
LinkParameters make_symmetric_link(double rate_mbps, Duration rtt, double loss_rate = 0,
                                   double mean_burst_packets = 1);

}  // namespace rankcast::testbed
