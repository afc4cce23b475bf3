// The outgoing and accepted TLS connections of one event loop, behind one descriptor. One thread owns them.
#pragma once

#include "io/tcp_listener.hpp"
#include "io/tcp_socket.hpp"
#include "runtime/tls_connections.hpp"

namespace rankcast {

class TcpConnections final : public TlsConnections {
 public:
  /// Throws std::system_error if the process has no free file descriptor.
  TcpConnections();

  /// It is readable while handle_ready_sockets() has work.
  [[nodiscard]] int get_descriptor() const { return epoll_descriptor_->get(); }

  void start_listening(TcpListener listener, TlsContext context);

  /// Applies to the connections that are accepted later.
  void set_server_context(TlsContext context) { server_context_ = std::move(context); }

  /// If set, `handler` gets the accepted connections that do not start with TLS, unread.
  void set_plaintext_handler(std::function<void(FileDescriptor)> handler) {
    plaintext_handler_ = std::move(handler);
  }

  /// Accepts and reads a bounded amount. Call flush() afterwards.
  void handle_ready_sockets(TimePoint now, const DatagramHandler& handle_datagram);

  /// Also runs the timers of the listener.
  TimePoint flush(TimePoint now) override;

  void collect_metrics(MetricList& metrics) const override;

  void send_syn_probe(const NetworkPath& path) override;

 private:
  /// Linux answers a new SYN on a half-open connection at most twice per second.
  static constexpr size_t kSynProbePortCount = 24;

  std::unique_ptr<StreamSocket> connect_socket(const LocalLink& link, const NetworkPath& path,
                                               SegmentSize segment_size) override;
  void handle_first_datagram(const NetworkPath& path) override;
  void handle_removal(const NetworkPath& path) override;

  void accept_connections(TimePoint now);
  TimePoint poll_listener(TimePoint now);

  /// Returns false if no byte has arrived yet, or if it has removed the connection for not starting with TLS.
  bool check_first_byte(Connection& connection);

  /// The sockets share it, because the base class destroys them last.
  std::shared_ptr<const FileDescriptor> epoll_descriptor_;
  TlsContext server_context_;
  std::optional<TcpListener> listener_;
  std::function<void(FileDescriptor)> plaintext_handler_;
  bool is_listener_watched_ = true;
  std::array<uint16_t, kSynProbePortCount> syn_probe_ports_{};
  size_t syn_probe_count_ = 0;
};

}  // namespace rankcast
