#include "io/tcp_connections.hpp"

#include <fcntl.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include "io/bbr_restarter.hpp"

namespace rankcast {
namespace {

constexpr ConnectionId kListenerId{0};

bool watch_socket(const FileDescriptor& epoll_descriptor, int operation, int descriptor, uint32_t events,
                  ConnectionId connection_id) {
  epoll_event event{.events = events, .data = {.u64 = static_cast<uint64_t>(connection_id)}};
  return ::epoll_ctl(epoll_descriptor.get(), operation, descriptor, &event) == 0;
}

class EpollStreamSocket final : public StreamSocket {
 public:
  EpollStreamSocket(FileDescriptor descriptor, std::shared_ptr<const FileDescriptor> epoll_descriptor,
                    ConnectionId connection_id)
      : descriptor_(std::move(descriptor)),
        epoll_descriptor_(std::move(epoll_descriptor)),
        connection_id_(connection_id) {}

  // close() alone leaves the registration in place while a forked child has a copy of the descriptor.
  ~EpollStreamSocket() override { update_watch(EPOLL_CTL_DEL, 0); }

  bool start_watching() { return update_watch(EPOLL_CTL_ADD, EPOLLIN); }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  std::optional<size_t> send_bytes(ByteSpan bytes) override {
    const auto sent_bytes =
        convert_result(::send(descriptor_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
    bbr_restarter_.record_write(descriptor_.get(), sent_bytes.value_or(0));
    return sent_bytes;
  }

  std::optional<size_t> receive_bytes(MutableByteSpan buffer) override {
    return convert_result(::recv(descriptor_.get(), buffer.data(), buffer.size(), 0));
  }

  void watch_output(bool is_watched) override {
    update_watch(EPOLL_CTL_MOD, is_watched ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }

 private:
  static std::optional<size_t> convert_result(ssize_t result) {
    if (result > 0) return static_cast<size_t>(result);
    return result < 0 && errno == EAGAIN ? std::optional<size_t>(0) : std::nullopt;
  }

  bool update_watch(int operation, uint32_t events) {
    return watch_socket(*epoll_descriptor_, operation, descriptor_.get(), events, connection_id_);
  }

  FileDescriptor descriptor_;
  std::shared_ptr<const FileDescriptor> epoll_descriptor_;
  ConnectionId connection_id_;
  BbrRestarter bbr_restarter_;
};

}  // namespace

TcpConnections::TcpConnections()
    : epoll_descriptor_(std::make_shared<FileDescriptor>(
          adopt_descriptor(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1"))) {}

void TcpConnections::start_listening(TcpListener listener, TlsContext context) {
  server_context_ = std::move(context);
  listener_ = std::move(listener);
  const bool is_watched =
      watch_socket(*epoll_descriptor_, EPOLL_CTL_ADD, listener_->get_descriptor(), EPOLLIN, kListenerId);
  throw_if_failed(is_watched ? 0 : -1, "epoll_ctl");
}

std::unique_ptr<StreamSocket> TcpConnections::connect_socket(const LocalLink& link, const NetworkPath& path,
                                                             SegmentSize segment_size) {
  auto socket = std::make_unique<EpollStreamSocket>(connect_tcp_socket(link, path.remote, segment_size),
                                                    epoll_descriptor_, path.connection_id);
  return socket->start_watching() ? std::move(socket) : nullptr;
}

void TcpConnections::send_syn_probe(const NetworkPath& path) {
  const std::optional<LocalLink>& link = get_local_link(path.socket_index);
  if (!link || is_proxied(path.remote)) return;
  uint16_t& port = syn_probe_ports_[syn_probe_count_++ % syn_probe_ports_.size()];
  const FileDescriptor socket = connect_tcp_socket(*link, path.remote, SegmentSize::kDefault, port);
  // Another socket may have taken the port.
  port = socket.is_valid() ? get_bound_address(socket.get()).port : 0;
}

void TcpConnections::handle_first_datagram(const NetworkPath& path) {
  if (listener_) listener_->finish_handshake(path.connection_id, path.remote.ip);
}

void TcpConnections::handle_removal(const NetworkPath& path) {
  if (listener_) listener_->remove_connection(path.connection_id, path.remote.ip);
}

void TcpConnections::handle_ready_sockets(TimePoint now, const DatagramHandler& handle_datagram) {
  std::array<epoll_event, kMaxRecordsPerPoll> events{};
  const auto count =
      static_cast<size_t>(std::max(::epoll_wait(get_descriptor(), events.data(), events.size(), 0), 0));
  for (const epoll_event& event : std::span(events).first(count)) {
    const ConnectionId connection_id{event.data.u64};
    if (connection_id == kListenerId) accept_connections(now);
    Connection* connection = find_connection(connection_id);
    if (connection == nullptr) continue;
    if (connection->stream.has_started_handshake() || check_first_byte(*connection))
      read_connection(*connection, event.events == EPOLLOUT ? 0 : kMaxRecordsPerPoll / count,
                      handle_datagram);
  }
}

bool TcpConnections::check_first_byte(Connection& connection) {
  const int descriptor = static_cast<EpollStreamSocket&>(connection.stream.get_socket()).get_descriptor();
  uint8_t first_byte = 0;
  const ssize_t count = ::recv(descriptor, &first_byte, 1, MSG_PEEK);
  if (count < 0 && errno == EAGAIN) return false;
  if (count <= 0 || first_byte == SSL3_RT_HANDSHAKE) return true;
  if (plaintext_handler_) plaintext_handler_(FileDescriptor(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0)));
  remove_connection(connection.path.connection_id,
                    plaintext_handler_ ? CloseReason::kLocal : CloseReason::kProtocolError);
  return false;
}

void TcpConnections::accept_connections(TimePoint now) {
  while (auto accepted = listener_->accept_connection(now, get_next_connection_id())) {
    const NetworkPath path{.remote = accepted->remote,
                           .protocol = TransportProtocol::kTcp,
                           .connection_id = allocate_connection_id()};
    auto socket = std::make_unique<EpollStreamSocket>(std::move(accepted->descriptor), epoll_descriptor_,
                                                      path.connection_id);
    const bool is_watched = socket->start_watching();
    add_connection(path, std::move(socket), server_context_, {});
    if (!is_watched) remove_connection(path.connection_id, CloseReason::kLimit);
    if (const auto connection_id = listener_->find_excess_connection())
      remove_connection(*connection_id, CloseReason::kLimit);
  }
}

TimePoint TcpConnections::flush(TimePoint now) {
  const TimePoint deadline = listener_ ? poll_listener(now) : kNoDeadline;
  return std::min(deadline, TlsConnections::flush(now));
}

TimePoint TcpConnections::poll_listener(TimePoint now) {
  while (const auto connection_id = listener_->find_expired_handshake(now))
    remove_connection(*connection_id, CloseReason::kHandshakeTimeout);
  const bool can_accept = listener_->get_accept_time() <= now;
  if (std::exchange(is_listener_watched_, can_accept) != can_accept) {
    watch_socket(*epoll_descriptor_, EPOLL_CTL_MOD, listener_->get_descriptor(),
                 can_accept ? uint32_t{EPOLLIN} : 0, kListenerId);
  }
  return std::min(listener_->get_expiry_time(), can_accept ? kNoDeadline : listener_->get_accept_time());
}

void TcpConnections::collect_metrics(MetricList& metrics) const {
  metrics.add_gauge("rankcast_tcp_listeners", "Workers that accept TCP connections.", listener_ ? 1 : 0);
  TlsConnections::collect_metrics(metrics);
}

}  // namespace rankcast
