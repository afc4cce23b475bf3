// The TLS connections of one loop. A subclass provides the sockets. One thread owns them.
#pragma once

#include <functional>
#include <unordered_map>
#include <utility>

#include "base/metric.hpp"
#include "runtime/connection_proxy.hpp"
#include "runtime/datagram_framing.hpp"
#include "runtime/tls_stream.hpp"

namespace rankcast {

class TlsConnections : public DatagramSink, public ConnectionDriver {
 public:
  /// It must not call the methods of the connections.
  using DatagramHandler = std::function<void(const NetworkPath&, ByteSpan datagram)>;

  /// Sets the local end of later connections with this NetworkPath::socket_index. Without one, they fail.
  void set_local_link(uint16_t socket_index, std::optional<LocalLink> link);

  /// Later connections to `remote` send the host of `host_and_port` as their TLS server name, unless it is
  /// numeric. Middleboxes filter and route by it.
  void set_server_name(const SocketAddress& remote, std::string_view host_and_port);

  /// Call it at most once, before the first connection.
  void set_proxy(std::shared_ptr<ConnectionProxy> proxy) { proxy_ = std::move(proxy); }

  /// Reads a bounded amount from each. Call flush() afterwards.
  void read_all_connections(const DatagramHandler& handle_datagram);

  /// Sends the allocated datagrams. Returns the next deadline, or `now` if events wait.
  virtual TimePoint flush(TimePoint now);

  virtual void collect_metrics(MetricList& metrics) const;

  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) final;
  ConnectionDriver* get_connections() final { return this; }
  ConnectionId open_connection(const NetworkPath& path, SegmentSize segment_size) final;
  bool is_connected(ConnectionId connection_id) final;
  void close_connection(ConnectionId connection_id) final;
  size_t get_writable_bytes(ConnectionId connection_id) final;
  std::vector<ConnectionEvent> take_events() final { return std::exchange(events_, {}); }

 protected:
  bool is_proxied(const SocketAddress& remote) {
    return proxy_ && proxy_->is_used_for(remote, server_names_[remote]);
  }
  const std::optional<LocalLink>& get_local_link(uint16_t socket_index) { return local_links_[socket_index]; }

  /// Flooded connections delay timers and UDP by at most this much input.
  static constexpr size_t kMaxRecordsPerPoll = 32;

  enum class CloseReason : uint8_t {
    kLocal,
    kDisconnected,
    kProtocolError,
    kHandshakeTimeout,
    kLimit,
    kBacklog
  };

  struct Connection {
    Connection(const NetworkPath& network_path, std::unique_ptr<StreamSocket> socket,
               const TlsContext& context, const std::string& server_name)
        : path(network_path), stream(std::move(socket), context, server_name) {}

    NetworkPath path;
    TlsStream stream;
    DatagramDeframer deframer;
    bool has_received_datagram = false;
    bool is_output_watched = false;
    bool needs_writable_event = false;
  };

  [[nodiscard]] ConnectionId get_next_connection_id() const { return ConnectionId{connection_count_ + 1}; }
  ConnectionId allocate_connection_id() { return ConnectionId{++connection_count_}; }
  Connection* find_connection(ConnectionId connection_id);
  void add_connection(const NetworkPath& path, std::unique_ptr<StreamSocket> socket,
                      const TlsContext& context, const std::string& server_name);
  void remove_connection(ConnectionId connection_id, CloseReason reason);

  /// Removes the connection if it has failed, and otherwise makes the next flush() write to it.
  void read_connection(Connection& connection, size_t max_record_count,
                       const DatagramHandler& handle_datagram);

 private:
  static constexpr std::array kCloseReasonNames{
      "local", "disconnected", "protocol_error", "handshake_timeout", "connection_limit", "backlog_limit"};

  /// Returns nullptr if the connection fails at once.
  virtual std::unique_ptr<StreamSocket> connect_socket(const LocalLink& link, const NetworkPath& path,
                                                       SegmentSize segment_size) = 0;
  virtual void handle_first_datagram(const NetworkPath& /*path*/) {}
  virtual void handle_removal(const NetworkPath& /*path*/) {}

  std::unique_ptr<StreamSocket> open_stream_socket(const LocalLink& link, const NetworkPath& path,
                                                   SegmentSize segment_size);
  std::optional<CloseReason> read_records(Connection& connection, size_t max_record_count,
                                          const DatagramHandler& handle_datagram);
  std::optional<CloseReason> write_connection(Connection& connection);
  void frame_allocated_datagrams();

  std::map<uint16_t, std::optional<LocalLink>> local_links_;
  std::map<SocketAddress, std::string> server_names_;
  std::shared_ptr<ConnectionProxy> proxy_;  ///< May be null. It outlives `connections_`.
  TlsContext client_context_;               ///< Created on first use, because that takes a millisecond.
  std::unordered_map<ConnectionId, Connection> connections_;
  uint64_t connection_count_ = 0;
  std::vector<ConnectionId> unflushed_ids_;
  std::vector<ConnectionEvent> events_;

  // The last allocation.
  Bytes allocation_buffer_;
  ByteSpan allocated_datagrams_;
  size_t allocated_size_bytes_ = 0;
  ConnectionId allocated_id_{};

  uint64_t bytes_sent_ = 0;
  uint64_t bytes_received_ = 0;
  std::array<uint64_t, kCloseReasonNames.size()> close_counts_{};
};

}  // namespace rankcast
