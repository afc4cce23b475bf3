#include "runtime/socket_loop.hpp"

#include "runtime/platform.hpp"
#include "runtime/tls_connections.hpp"

namespace rankcast {
namespace {

/// A flooded socket delays timers and the other sockets by at most this many datagrams.
constexpr size_t kMaxDatagramsPerPoll = 128;

class DriverConnections final : public TlsConnections {
 public:
  explicit DriverConnections(SocketDriver& driver) : driver_(&driver) {}

 private:
  std::unique_ptr<StreamSocket> connect_socket(const LocalLink& link, const NetworkPath& path,
                                               SegmentSize segment_size) override {
    return driver_->connect_stream_socket(link, path.remote, segment_size);
  }

  SocketDriver* driver_;
};

class SocketLoop final : public NodeLoop, private DatagramSink {
 public:
  explicit SocketLoop(std::unique_ptr<SocketDriver> driver) : driver_(std::move(driver)) {}

  Result<uint16_t> open_socket(const LocalLink& link, std::optional<uint16_t> replaced_index) override {
    auto socket = driver_->open_datagram_socket(link);
    RANKCAST_RETURN_IF_ERROR(socket);
    const uint16_t socket_index = replaced_index ? *replaced_index : allocate_socket_index();
    sockets_[socket_index] = std::move(*socket);
    connections_.set_local_link(socket_index, link);
    return socket_index;
  }

  void set_server_name(const SocketAddress& remote, std::string_view host_and_port) override {
    connections_.set_server_name(remote, host_and_port);
  }

  void set_proxy(std::shared_ptr<ConnectionProxy> proxy) override {
    connections_.set_proxy(std::move(proxy));
  }

 private:
  void close_socket(uint16_t socket_index) override {
    sockets_.erase(socket_index);
    connections_.set_local_link(socket_index, std::nullopt);
  }

  TimePoint poll_node(Node& node, TimePoint now) override {
    const TimePoint deadline = node.poll(now, *this);
    send_allocated_datagrams();
    return std::min(deadline, connections_.flush(now));
  }

  void handle_input(Node& node, TimePoint deadline) override {
    if (const Duration timeout = begin_wait(deadline); timeout > 0s) driver_->wait_for_sockets(timeout);
    for (const auto& [socket_index, socket] : sockets_) receive_datagrams(node, socket_index, *socket);
    connections_.read_all_connections(std::bind_front(&Node::handle_datagram, &node, get_current_time()));
  }

  void receive_datagrams(Node& node, uint16_t socket_index, DatagramSocket& socket) {
    for (size_t count = 0; count < kMaxDatagramsPerPoll; ++count) {
      const std::optional<ReceivedDatagram> datagram = socket.receive_datagram(receive_buffer_);
      if (!datagram) return;
      if (datagram->bytes.empty() || datagram->bytes.size() > kMaxDatagramBytes) continue;
      const NetworkPath path{.remote = datagram->source, .socket_index = socket_index, .ecn = datagram->ecn};
      node.handle_datagram(get_current_time(), path, datagram->bytes);
    }
  }

  void interrupt_wait() override { driver_->interrupt_wait(); }
  ConnectionDriver* get_connections() override { return &connections_; }

  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override {
    if (path.is_tcp()) return connections_.allocate_datagrams(path, size_bytes, count);
    send_allocated_datagrams();
    allocated_path_ = path;
    allocated_size_bytes_ = size_bytes;
    send_buffer_.resize(size_bytes * count);
    return send_buffer_;
  }

  void send_allocated_datagrams() {
    if (const auto socket = sockets_.find(allocated_path_.socket_index); socket != sockets_.end()) {
      for (ByteSpan bytes = send_buffer_; !bytes.empty(); bytes = bytes.subspan(allocated_size_bytes_))
        socket->second->send_datagram(allocated_path_.remote, bytes.first(allocated_size_bytes_));
    }
    send_buffer_.clear();
  }

  std::unique_ptr<SocketDriver> driver_;
  std::map<uint16_t, std::unique_ptr<DatagramSocket>> sockets_;
  DriverConnections connections_{*driver_};
  std::array<uint8_t, kMaxDatagramBytes + 1> receive_buffer_{};  // The last byte reveals a truncation.

  // The last allocation.
  Bytes send_buffer_;
  NetworkPath allocated_path_;
  size_t allocated_size_bytes_ = 0;
};

}  // namespace

std::unique_ptr<NodeLoop> make_socket_loop(std::unique_ptr<SocketDriver> driver) {
  return std::make_unique<SocketLoop>(std::move(driver));
}

}  // namespace rankcast
