// The TCP stack of one host, as both back ends model it: the round trips of TCP and TLS, ordered delivery,
// retransmission and congestion control, over the packets of a modelled link. It has no receive window.
#pragma once

#include <functional>

#include "base/node.hpp"
#include "testbed/tcp_model/segment_sender.hpp"

namespace rankcast::testbed {

inline constexpr std::string_view kTcpModelNote =
    "TCP is modelled as a reliable stream whose packets cross the links at a rate like that of BBR. It is "
    "not the kernel's TCP.";

class TcpModel final : public ConnectionDriver {
 public:
  using PacketHandler = std::function<void(const NetworkPath&, ByteSpan)>;

  /// Models with different values of `start_count` use different ports.
  explicit TcpModel(size_t start_count = 0) : connection_count_(1000 * start_count) {}

  /// Passes each datagram that `packet` completes to `handle_datagram`, which must not call the model.
  void handle_segment(TimePoint now, const NetworkPath& path, ByteSpan packet,
                      const PacketHandler& handle_datagram);

  /// On a link, the datagram is `omitted_bytes` larger than it is.
  void send_datagram(ConnectionId connection_id, ByteSpan datagram, size_t omitted_bytes = 0);

  /// Sends the segments that are due. Returns the next deadline, or `now` if events wait.
  TimePoint flush(TimePoint now, const PacketHandler& send_segment);

  /// Forgets all connections without notice, as a crash does.
  void discard_connections();

  ConnectionId open_connection(const NetworkPath& path, SegmentSize segment_size) override;
  void send_syn_probe(const NetworkPath& path) override {
    close_connection(open_connection(path, SegmentSize::kDefault));
  }
  bool is_connected(ConnectionId connection_id) override;
  void close_connection(ConnectionId connection_id) override;
  size_t get_writable_bytes(ConnectionId connection_id) override;
  std::vector<ConnectionEvent> take_events() override;

 private:
  struct Connection {
    NetworkPath path;
    uint16_t port = 0;  ///< Odd for SegmentSize::kMinimum.
    SegmentSender sender;
    Segment ack{.kind = Segment::Kind::kAck};
    TimePoint ack_time = kNoDeadline;
    TimePoint expiry_time = kNoDeadline;
    std::map<uint32_t, Segment> early_fragments;
    Bytes partial_datagram;
    TimePoint flush_time = kNoDeadline;  ///< Its key in `flush_schedule_`.
    bool needs_writable_event = false;
    bool is_closing = false;
  };

  Connection& add_connection(const NetworkPath& path, uint16_t port);
  /// The default makes the next flush() visit the connection.
  void schedule_flush(Connection& connection, TimePoint time = TimePoint::min());
  void remove_connection(ConnectionId connection_id);
  static void receive_fragment(TimePoint now, Connection& connection, Segment fragment,
                               const PacketHandler& handle_datagram);
  TimePoint flush_connection(TimePoint now, Connection& connection, const PacketHandler& send_segment);

  std::map<ConnectionId, Connection> connections_;
  std::map<std::pair<NetworkPath, uint16_t>, ConnectionId> connection_ids_;
  std::set<std::pair<TimePoint, ConnectionId>> flush_schedule_;
  std::vector<ConnectionId> due_ids_;
  std::vector<std::pair<NetworkPath, uint16_t>> due_resets_;
  std::vector<ConnectionEvent> events_;
  uint64_t connection_count_;
};

}  // namespace rankcast::testbed
