// Starts the TCP sessions of a table, and passes the datagrams and events of each connection to its session.
#pragma once

#include <set>

#include "face/face_registry.hpp"
#include "face/tcp/delay_probe_sender.hpp"
#include "face/tcp/tcp_transport.hpp"

namespace rankcast {

class TcpEndpoint {
 public:
  TcpEndpoint(FaceContext& context, FaceRegistry& registry)
      : context_(&context), registry_(&registry), is_accepting_(context.options.role == Role::kRouter) {}

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram);

  /// Handles the driver's events, and answers Hellos. Call it before the faces are polled.
  void begin_poll(TimePoint now, DatagramSink& sink);

  /// Closes the connections that no face needs. Call it after the faces are polled.
  void finish_poll(DatagramSink& sink);

  [[nodiscard]] TimePoint get_deadline() const { return probe_sender_.get_deadline(); }

  /// Connects an outgoing face that has no session. Returns its next deadline.
  TimePoint poll_face(TimePoint now, Face& face, DatagramSink& sink);

  /// Gives up the connections of the face. Call it before its session ends, and before it is removed.
  void release_face(const Face& face);

  /// See FaceTable::send_syn_probe().
  void queue_syn_probe(const NetworkPath& path) { syn_probe_paths_.push_back(path); }

  void stop_accepting() { is_accepting_ = false; }

 private:
  /// The connections of a face race each other until a router answers on one.
  struct Attempts {
    std::map<ConnectionId, TimePoint> start_times;
    size_t interval_count = 0;
    TimePoint next_time;
    size_t fast_interval_count = 0;

    /// A Refusal has cost the router a TLS handshake, so no interval before this one is fast.
    size_t backoff_end_interval = 0;
  };

  struct Connection {
    Face* face = nullptr;
    TcpTransport* transport = nullptr;  ///< Null for an attempt.
    bool is_probe_connection = false;
  };

  void handle_session_datagram(TimePoint now, Connection connection, ByteSpan datagram);
  void open_probe_connection(Connection session, DatagramSink& sink);
  void discard_probe_connection(FaceId face_id);
  void accept_probe_connection(const NetworkPath& path);
  void accept_face(TimePoint now, const NetworkPath& path, const TcpHello& hello);
  void finish_attempts(TimePoint now, Face& face, ConnectionId connection_id, const TcpHello& hello);
  void start_session(TimePoint now, Face& face, const TcpHello& hello, Duration rtt);
  void evict_attempts(TimePoint now, Attempts& attempts);
  void discard_attempts(FaceId face_id);
  void discard_connection(ConnectionId connection_id);

  FaceContext* context_;
  FaceRegistry* registry_;
  bool is_accepting_;
  std::unordered_map<ConnectionId, Connection> connections_;
  std::map<FaceId, Attempts> attempts_;
  std::vector<std::pair<NetworkPath, TcpPacket>> replies_;
  std::vector<NetworkPath> syn_probe_paths_;
  std::set<ConnectionId> discarded_ids_;
  DelayProbeSender probe_sender_;
  std::map<FaceId, ConnectionId> probe_connection_ids_;
  std::vector<ConnectionId> probe_requester_ids_;  ///< Of the sessions that need a new probe connection.
};

}  // namespace rankcast
