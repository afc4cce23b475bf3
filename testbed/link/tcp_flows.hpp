// The TCP flows that compete on one link. The link queues, drops and transmits their packets, and is
// their only bottleneck. Their data has no content, so a retransmission is the same as a new packet.
#pragma once

#include <deque>
#include <optional>
#include <set>

#include "testbed/link/link_packet.hpp"
#include "testbed/link/tcp_congestion.hpp"

namespace rankcast::testbed {

/// The sender of one flow, and the acknowledgements that are on their way to it.
class TcpFlow {
 public:
  TcpFlow(std::unique_ptr<TcpCongestionControl> congestion_control, Duration rtt)
      : congestion_control_(std::move(congestion_control)), base_rtt_(rtt), smoothed_rtt_(rtt) {}

  /// The packet has left the link at `time`. Packets must be reported in the order of their numbers.
  void deliver_packet(TimePoint time, uint64_t packet_number);
  void postpone_sending(TimePoint time) { pacing_time_ = std::max(pacing_time_, time); }

  [[nodiscard]] TimePoint get_next_event_time() const;

  /// Runs one event. Returns the number of the packet that it sends, if any.
  std::optional<uint64_t> run_event(TimePoint now);

 private:
  struct SentPacket {
    TimePoint send_time;
    // The sender's state at `send_time`.
    uint64_t delivered_count = 0;
    TimePoint delivery_time;
    TimePoint delivered_send_time;
  };

  struct Ack {
    TimePoint arrival_time;
    uint64_t packet_number = 0;
  };

  [[nodiscard]] uint64_t get_next_number() const { return oldest_number_ + in_flight_.size(); }
  [[nodiscard]] TimePoint get_ack_time() const;
  [[nodiscard]] TimePoint get_send_time() const;
  [[nodiscard]] TimePoint get_timeout_time() const;
  void handle_ack(TimePoint now, uint64_t packet_number);
  void handle_timeout(TimePoint now);
  uint64_t send_packet(TimePoint now);

  std::unique_ptr<TcpCongestionControl> congestion_control_;
  Duration base_rtt_;
  Duration smoothed_rtt_;
  std::deque<SentPacket> in_flight_;  ///< From `oldest_number_`.
  std::deque<Ack> acks_;
  uint64_t oldest_number_ = 0;
  uint64_t recovery_end_number_ = 0;  ///< The loss of an earlier packet is no new congestion event.
  uint64_t delivered_count_ = 0;
  uint64_t round_end_count_ = 0;
  TimePoint delivery_time_;
  TimePoint delivered_send_time_;
  TimePoint pacing_time_;
  int timeout_count_ = 0;
};

class TcpFlows {
 public:
  /// No flow sends before `start_time`.
  TcpFlows(const TcpFlowParameters& parameters, uint64_t seed, TimePoint start_time);

  /// `packet` is a result of run_event(), and has left the link at `time`.
  void deliver_packet(TimePoint time, const LinkPacket& packet);

  /// No flow sends before `time`. Each keeps its window.
  void postpone_sending(TimePoint time);

  [[nodiscard]] TimePoint get_next_event_time() const { return schedule_.begin()->first; }

  /// Runs the next event, and returns the packet that it sends, if any.
  std::optional<LinkPacket> run_event(TimePoint now);

 private:
  void reschedule_flow(size_t flow_index);

  std::deque<TcpFlow> flows_;
  std::vector<TimePoint> event_times_;  ///< By flow, as in `schedule_`.
  std::set<std::pair<TimePoint, size_t>> schedule_;
};

}  // namespace rankcast::testbed
