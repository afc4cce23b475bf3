// Decides when a session sends Control packets, and fills them from its streams and its two Data halves.
#pragma once

#include "face/udp/udp_session_state.hpp"

namespace rankcast {

/// When a Control packet must leave.
enum class PacketUrgency : uint8_t {
  kDelayed,    ///< After the acknowledgement delay.
  kReply,      ///< At once, except on a slow link.
  kImmediate,  ///< At once.
  kRedundant,  ///< At once and repeatedly, because no further traffic would repair its loss before a timeout.
};

class ControlSender {
 public:
  /// `state` outlives the sender.
  explicit ControlSender(UdpSessionState& state) : state_(&state) {}

  void schedule_packet(TimePoint now, PacketUrgency urgency);
  void schedule_ping(TimePoint now, PacketUrgency urgency);

  /// Schedules the replies to a packet of the neighbor: its timestamp echo, ping and path challenge.
  void handle_packet(TimePoint now, const ControlPacket& packet);

  /// Sends the packets that are due, with the codepoint `ecn`.
  void poll(TimePoint now, DatagramSink& sink, EcnCodepoint ecn);
  void send_path_challenge(TimePoint now, DatagramSink& sink, const NetworkPath& path, uint64_t challenge);
  void send_close(TimePoint now, DatagramSink& sink);

  [[nodiscard]] TimePoint get_deadline() const {
    return std::min(get_send_time(), get_retransmission_time());
  }

  /// Returns the time that schedule_packet() or a series of repeats has set, or kNoDeadline.
  [[nodiscard]] TimePoint get_scheduled_time() const { return scheduled_time_; }

 private:
  void queue_loss_reports(TimePoint now);
  void send_packet(TimePoint now, DatagramSink& sink, EcnCodepoint ecn);
  void transmit_packet(TimePoint now, DatagramSink& sink, const NetworkPath& path, ControlPacket packet);
  [[nodiscard]] std::optional<uint32_t> get_timestamp_echo(TimePoint now) const;
  [[nodiscard]] TimePoint get_send_time() const;
  [[nodiscard]] TimePoint get_retransmission_time() const;
  [[nodiscard]] Duration get_ack_delay() const;
  [[nodiscard]] bool is_reply_pending() const;

  UdpSessionState* state_;
  TimePoint scheduled_time_ = kNoDeadline;
  std::optional<uint32_t> remote_timestamp_;
  TimePoint remote_timestamp_arrival_time_;
  std::optional<uint64_t> path_response_;
  bool is_ping_due_ = false;
};

}  // namespace rankcast
