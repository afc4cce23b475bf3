#include "io/tcp_connections.hpp"

#include <fcntl.h>
#include <sys/epoll.h>

#include "io/address_resolution.hpp"

namespace rankcast {
namespace {

constexpr ConnectionId kListenerId{0};

/// The most that a node should write between two flushes.
constexpr size_t kMaxWriteBytes = 2 * TlsStream::kMaxRecordBytes;

// Flooded connections delay timers and UDP by at most this much input.
constexpr size_t kMaxReadySocketsPerPoll = 32;
constexpr size_t kMaxRecordsPerPoll = 32;

}  // namespace

TcpConnections::TcpConnections()
    : epoll_descriptor_(adopt_descriptor(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void TcpConnections::set_local_link(uint16_t socket_index, std::optional<LocalLink> link) {
  local_links_[socket_index] = std::move(link);
}

void TcpConnections::set_server_name(const SocketAddress& remote, std::string_view host_and_port) {
  Result<HostAndPort> address = parse_host_and_port(host_and_port);
  if (!address || parse_ip_address(address->host)) return;
  if (address->host.ends_with('.')) address->host.pop_back();  // RFC 6066, section 3.
  server_names_[remote] = address->host;
}

void TcpConnections::start_listening(TcpListener listener, TlsContext context) {
  server_context_ = std::move(context);
  listener_ = std::move(listener);
  const bool is_watched = watch_socket(EPOLL_CTL_ADD, listener_->get_descriptor(), EPOLLIN, kListenerId);
  throw_if_failed(is_watched ? 0 : -1, "epoll_ctl");
}

bool TcpConnections::watch_socket(int operation, int descriptor, uint32_t events,
                                  ConnectionId connection_id) {
  epoll_event event{.events = events, .data = {.u64 = static_cast<uint64_t>(connection_id)}};
  return ::epoll_ctl(epoll_descriptor_.get(), operation, descriptor, &event) == 0;
}

TcpConnections::Connection* TcpConnections::find_connection(ConnectionId connection_id) {
  const auto entry = connections_.find(connection_id);
  return entry == connections_.end() ? nullptr : &entry->second;
}

ConnectionId TcpConnections::open_connection(const NetworkPath& path, SegmentSize segment_size) {
  NetworkPath connection_path = path;
  connection_path.connection_id = ConnectionId{++connection_count_};
  const std::optional<LocalLink>& link = local_links_[path.socket_index];
  FileDescriptor descriptor = link ? connect_tcp_socket(*link, path.remote, segment_size) : FileDescriptor();
  if (descriptor.is_valid()) {
    if (!client_context_) client_context_ = make_client_tls_context();
    add_connection(connection_path, std::move(descriptor), client_context_, server_names_[path.remote]);
  } else {
    events_.push_back({connection_path.connection_id, ConnectionEvent::Kind::kClosed});
  }
  return connection_path.connection_id;
}

void TcpConnections::add_connection(const NetworkPath& path, FileDescriptor descriptor,
                                    const TlsContext& context, const std::string& server_name) {
  const bool is_watched = watch_socket(EPOLL_CTL_ADD, descriptor.get(), EPOLLIN, path.connection_id);
  connections_.try_emplace(path.connection_id, path, std::move(descriptor), context, server_name);
  unflushed_ids_.push_back(path.connection_id);
  if (!is_watched) remove_connection(path.connection_id, CloseReason::kLimit);
}

void TcpConnections::close_connection(ConnectionId connection_id) {
  frame_allocated_datagrams();
  if (Connection* connection = find_connection(connection_id)) {
    connection->stream.flush();
    remove_connection(connection_id, CloseReason::kLocal);
  }
}

void TcpConnections::remove_connection(ConnectionId connection_id, CloseReason reason) {
  const auto entry = connections_.extract(connection_id);
  // close() alone leaves the registration in place while a forked child has a copy of the descriptor.
  watch_socket(EPOLL_CTL_DEL, entry.mapped().stream.get_descriptor(), 0, connection_id);
  if (listener_) listener_->remove_connection(connection_id, entry.mapped().path.remote.ip);
  ++close_counts_[static_cast<size_t>(reason)];
  if (reason != CloseReason::kLocal) events_.push_back({connection_id, ConnectionEvent::Kind::kClosed});
}

void TcpConnections::handle_ready_sockets(TimePoint now, const DatagramHandler& handle_datagram) {
  std::array<epoll_event, kMaxReadySocketsPerPoll> events{};
  const int count = ::epoll_wait(epoll_descriptor_.get(), events.data(), events.size(), 0);
  for (const epoll_event& event : std::span(events).first(static_cast<size_t>(std::max(count, 0)))) {
    const ConnectionId connection_id{event.data.u64};
    if (connection_id == kListenerId) accept_connections(now);
    Connection* connection = find_connection(connection_id);
    if (connection == nullptr) continue;
    unflushed_ids_.push_back(connection_id);
    if (event.events == EPOLLOUT) continue;
    const size_t max_record_count = kMaxRecordsPerPoll / static_cast<size_t>(count);
    if (const auto reason = read_connection(*connection, max_record_count, handle_datagram))
      remove_connection(connection_id, *reason);
  }
}

void TcpConnections::accept_connections(TimePoint now) {
  while (auto socket = listener_->accept_connection(now, ConnectionId{connection_count_ + 1})) {
    const NetworkPath path{.remote = socket->remote,
                           .protocol = TransportProtocol::kTcp,
                           .connection_id = ConnectionId{++connection_count_}};
    add_connection(path, std::move(socket->descriptor), server_context_, {});
    if (const auto connection_id = listener_->find_excess_connection())
      remove_connection(*connection_id, CloseReason::kLimit);
  }
}

std::optional<TcpConnections::CloseReason> TcpConnections::read_connection(
    Connection& connection, size_t max_record_count, const DatagramHandler& handle_datagram) {
  std::array<uint8_t, TlsStream::kMaxRecordBytes> record;  // NOLINT(*-member-init): read_record() fills it.
  for (size_t count = 0; count < max_record_count; ++count) {
    const auto size_bytes = connection.stream.read_record(record);
    if (!size_bytes) return handle_read_failure(connection, size_bytes.error());
    if (*size_bytes == 0) break;
    bytes_received_ += *size_bytes;
    const bool is_valid =
        connection.deframer.add_bytes(ByteSpan(record).first(*size_bytes), [&](ByteSpan datagram) {
          if (listener_)
            listener_->finish_handshake(connection.path.connection_id, connection.path.remote.ip);
          handle_datagram(connection.path, datagram);
        });
    if (!is_valid) return CloseReason::kProtocolError;
  }
  return std::nullopt;
}

TcpConnections::CloseReason TcpConnections::handle_read_failure(const Connection& connection,
                                                                TlsStream::Failure failure) {
  if (failure == TlsStream::Failure::kDisconnected) return CloseReason::kDisconnected;
  if (failure != TlsStream::Failure::kOtherProtocol || !plaintext_handler_)
    return CloseReason::kProtocolError;
  plaintext_handler_(FileDescriptor(::fcntl(connection.stream.get_descriptor(), F_DUPFD_CLOEXEC, 0)));
  return CloseReason::kLocal;
}

size_t TcpConnections::get_writable_bytes(ConnectionId connection_id) {
  frame_allocated_datagrams();
  Connection* connection = find_connection(connection_id);
  if (connection == nullptr) return 0;
  const size_t backlog_bytes = connection->stream.get_backlog_bytes();
  connection->needs_writable_event = connection->stream.is_blocked() || backlog_bytes >= kMaxWriteBytes;
  return connection->needs_writable_event ? 0 : kMaxWriteBytes - backlog_bytes;
}

MutableByteSpan TcpConnections::allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) {
  frame_allocated_datagrams();
  allocation_buffer_.resize(std::max(allocation_buffer_.size(), size_bytes * count));
  const MutableByteSpan datagrams = MutableByteSpan(allocation_buffer_).first(size_bytes * count);
  allocated_datagrams_ = datagrams;
  allocated_size_bytes_ = size_bytes;
  allocated_id_ = path.connection_id;
  return datagrams;
}

void TcpConnections::frame_allocated_datagrams() {
  const ByteSpan datagrams = std::exchange(allocated_datagrams_, {});
  Connection* connection = datagrams.empty() ? nullptr : find_connection(allocated_id_);
  if (connection == nullptr) return;
  Bytes& plaintext = connection->stream.get_plaintext();
  const size_t initial_size = plaintext.size();
  if (initial_size == 0) unflushed_ids_.push_back(allocated_id_);
  if (datagrams.size() > kMaxDatagramBytes) plaintext.reserve(kMaxWriteBytes + kMaxDatagramBytes);
  for (size_t offset = 0; offset < datagrams.size(); offset += allocated_size_bytes_)
    append_framed_datagram(plaintext, datagrams.subspan(offset, allocated_size_bytes_));
  bytes_sent_ += plaintext.size() - initial_size;
}

TimePoint TcpConnections::flush(TimePoint now) {
  frame_allocated_datagrams();
  for (const ConnectionId connection_id : unflushed_ids_) {
    Connection* connection = find_connection(connection_id);
    if (connection == nullptr) continue;
    if (const auto reason = write_connection(*connection)) remove_connection(connection_id, *reason);
  }
  unflushed_ids_.clear();
  const TimePoint deadline = listener_ ? poll_listener(now) : kNoDeadline;
  return events_.empty() ? deadline : now;
}

std::optional<TcpConnections::CloseReason> TcpConnections::write_connection(Connection& connection) {
  TlsStream& stream = connection.stream;
  if (!stream.flush()) return CloseReason::kDisconnected;
  if (stream.get_backlog_bytes() > kMaxConnectionBacklogBytes) return CloseReason::kBacklog;
  if (std::exchange(connection.is_output_watched, stream.is_blocked()) != stream.is_blocked()) {
    watch_socket(EPOLL_CTL_MOD, stream.get_descriptor(), stream.is_blocked() ? EPOLLIN | EPOLLOUT : EPOLLIN,
                 connection.path.connection_id);
  }
  if (stream.get_backlog_bytes() == 0 && std::exchange(connection.needs_writable_event, false))
    events_.push_back({connection.path.connection_id, ConnectionEvent::Kind::kWritable});
  return std::nullopt;
}

TimePoint TcpConnections::poll_listener(TimePoint now) {
  while (const auto connection_id = listener_->find_expired_handshake(now))
    remove_connection(*connection_id, CloseReason::kHandshakeTimeout);
  const bool can_accept = listener_->get_accept_time() <= now;
  if (std::exchange(is_listener_watched_, can_accept) != can_accept)
    watch_socket(EPOLL_CTL_MOD, listener_->get_descriptor(), can_accept ? uint32_t{EPOLLIN} : 0, kListenerId);
  return std::min(listener_->get_expiry_time(), can_accept ? kNoDeadline : listener_->get_accept_time());
}

void TcpConnections::collect_metrics(MetricList& metrics) const {
  metrics.add_gauge("rankcast_tcp_listeners", "Workers that accept TCP connections.", listener_ ? 1 : 0);
  metrics.add_gauge("rankcast_tcp_connections", "Open TCP connections.", connections_.size());
  for (const auto& [direction, count] : {std::pair("sent", bytes_sent_), {"received", bytes_received_}})
    metrics.add_counter("rankcast_tcp_bytes_total", "TLS payload bytes.", count, {{"direction", direction}});
  for (size_t index = 0; index < close_counts_.size(); ++index) {
    metrics.add_counter("rankcast_tcp_connections_closed_total",
                        "TCP connections that have ended, by reason.", close_counts_[index],
                        {{"reason", kCloseReasonNames[index]}});
  }
}

}  // namespace rankcast
