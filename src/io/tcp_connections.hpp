// The TLS connections of one event loop, behind one descriptor. One thread owns them.
#pragma once

#include <functional>
#include <unordered_map>

#include "base/metric.hpp"
#include "io/datagram_framing.hpp"
#include "io/tcp_listener.hpp"
#include "io/tcp_socket.hpp"
#include "io/tls_stream.hpp"

namespace rankcast {

class TcpConnections final : public DatagramSink, public ConnectionDriver {
 public:
  /// It must not call the methods of the connections.
  using DatagramHandler = std::function<void(const NetworkPath&, ByteSpan datagram)>;

  /// Throws std::system_error if the process has no free file descriptor.
  TcpConnections();

  /// It is readable while handle_ready_sockets() has work.
  [[nodiscard]] int get_descriptor() const { return epoll_descriptor_.get(); }

  /// Sets the local end of later connections with this NetworkPath::socket_index. Without one, they fail.
  void set_local_link(uint16_t socket_index, std::optional<LocalLink> link);

  /// Later connections to `remote` send the host of `host_and_port` as their TLS server name, unless it is
  /// numeric. Middleboxes filter and route by it.
  void set_server_name(const SocketAddress& remote, std::string_view host_and_port);

  void start_listening(TcpListener listener, TlsContext context);

  /// Applies to the connections that are accepted later.
  void set_server_context(TlsContext context) { server_context_ = std::move(context); }

  /// If set, `handler` gets the accepted connections that do not start with TLS, unread.
  void set_plaintext_handler(std::function<void(FileDescriptor)> handler) {
    plaintext_handler_ = std::move(handler);
  }

  /// Accepts and reads a bounded amount. Call flush() afterwards.
  void handle_ready_sockets(TimePoint now, const DatagramHandler& handle_datagram);

  /// Sends the allocated datagrams, and runs the timers. Returns the next deadline, or `now` if events wait.
  TimePoint flush(TimePoint now);

  void collect_metrics(MetricList& metrics) const;

  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override;
  ConnectionDriver* get_connections() override { return this; }
  ConnectionId open_connection(const NetworkPath& path, SegmentSize segment_size) override;
  void close_connection(ConnectionId connection_id) override;
  size_t get_writable_bytes(ConnectionId connection_id) override;
  std::vector<ConnectionEvent> take_events() override { return std::exchange(events_, {}); }

 private:
  enum class CloseReason : uint8_t {
    kLocal,
    kDisconnected,
    kProtocolError,
    kHandshakeTimeout,
    kLimit,
    kBacklog
  };
  static constexpr std::array kCloseReasonNames{
      "local", "disconnected", "protocol_error", "handshake_timeout", "connection_limit", "backlog_limit"};

  struct Connection {
    Connection(const NetworkPath& network_path, FileDescriptor descriptor, const TlsContext& context,
               const std::string& server_name)
        : path(network_path), stream(std::move(descriptor), context, server_name) {}

    NetworkPath path;
    TlsStream stream;
    DatagramDeframer deframer;
    bool is_output_watched = false;
    bool needs_writable_event = false;
  };

  Connection* find_connection(ConnectionId connection_id);
  void add_connection(const NetworkPath& path, FileDescriptor descriptor, const TlsContext& context,
                      const std::string& server_name);
  void remove_connection(ConnectionId connection_id, CloseReason reason);
  bool watch_socket(int operation, int descriptor, uint32_t events, ConnectionId connection_id);
  void accept_connections(TimePoint now);
  TimePoint poll_listener(TimePoint now);
  std::optional<CloseReason> read_connection(Connection& connection, size_t max_record_count,
                                             const DatagramHandler& handle_datagram);
  CloseReason handle_read_failure(const Connection& connection, TlsStream::Failure failure);
  std::optional<CloseReason> write_connection(Connection& connection);
  void frame_allocated_datagrams();

  FileDescriptor epoll_descriptor_;
  std::map<uint16_t, std::optional<LocalLink>> local_links_;
  std::map<SocketAddress, std::string> server_names_;
  TlsContext client_context_;  ///< Created on first use, because that takes a millisecond.
  TlsContext server_context_;
  std::optional<TcpListener> listener_;
  std::function<void(FileDescriptor)> plaintext_handler_;
  bool is_listener_watched_ = true;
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
