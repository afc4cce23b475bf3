#include "runtime/tls_connections.hpp"

#include "runtime/address_resolution.hpp"
#include "runtime/platform.hpp"

namespace rankcast {
namespace {

/// The most that a node should write between two flushes.
constexpr size_t kMaxWriteBytes = 2 * TlsStream::kMaxRecordBytes;

}  // namespace

void TlsConnections::set_local_link(uint16_t socket_index, std::optional<LocalLink> link) {
  local_links_[socket_index] = std::move(link);
}

void TlsConnections::set_server_name(const SocketAddress& remote, std::string_view host_and_port) {
  Result<HostAndPort> address = parse_host_and_port(host_and_port);
  if (!address || parse_ip_address(address->host)) return;
  if (address->host.ends_with('.')) address->host.pop_back();  // RFC 6066, section 3.
  server_names_[remote] = address->host;
}

TlsConnections::Connection* TlsConnections::find_connection(ConnectionId connection_id) {
  const auto entry = connections_.find(connection_id);
  return entry == connections_.end() ? nullptr : &entry->second;
}

ConnectionId TlsConnections::open_connection(const NetworkPath& path, SegmentSize segment_size) {
  NetworkPath connection_path = path;
  connection_path.connection_id = allocate_connection_id();
  const std::optional<LocalLink>& link = local_links_[path.socket_index];
  if (auto socket = link ? open_stream_socket(*link, connection_path, segment_size) : nullptr) {
    if (!client_context_) client_context_ = make_client_tls_context();
    add_connection(connection_path, std::move(socket), client_context_, server_names_[path.remote]);
  } else {
    events_.push_back({connection_path.connection_id, ConnectionEvent::Kind::kClosed});
  }
  return connection_path.connection_id;
}

std::unique_ptr<StreamSocket> TlsConnections::open_stream_socket(const LocalLink& link,
                                                                 const NetworkPath& path,
                                                                 SegmentSize segment_size) {
  if (!is_proxied(path.remote)) return connect_socket(link, path, segment_size);
  return proxy_->open_tunnel(get_current_time(), path, server_names_[path.remote],
                             [&](const SocketAddress& proxy_address) {
                               NetworkPath proxy_path = path;
                               proxy_path.remote = proxy_address;
                               // The proxy chooses the segment size towards the router.
                               return connect_socket(link, proxy_path, SegmentSize::kDefault);
                             });
}

void TlsConnections::add_connection(const NetworkPath& path, std::unique_ptr<StreamSocket> socket,
                                    const TlsContext& context, const std::string& server_name) {
  connections_.try_emplace(path.connection_id, path, std::move(socket), context, server_name);
  unflushed_ids_.push_back(path.connection_id);
}

bool TlsConnections::is_connected(ConnectionId connection_id) {
  const Connection* connection = find_connection(connection_id);
  return connection != nullptr && connection->stream.has_sent_bytes();
}

void TlsConnections::close_connection(ConnectionId connection_id) {
  frame_allocated_datagrams();
  if (Connection* connection = find_connection(connection_id)) {
    connection->stream.flush();
    remove_connection(connection_id, CloseReason::kLocal);
  }
}

void TlsConnections::remove_connection(ConnectionId connection_id, CloseReason reason) {
  const auto entry = connections_.extract(connection_id);
  handle_removal(entry.mapped().path);
  ++close_counts_[static_cast<size_t>(reason)];
  if (reason != CloseReason::kLocal) events_.push_back({connection_id, ConnectionEvent::Kind::kClosed});
}

void TlsConnections::read_all_connections(const DatagramHandler& handle_datagram) {
  for (auto entry = connections_.begin(); entry != connections_.end();)
    read_connection((entry++)->second, kMaxRecordsPerPoll, handle_datagram);
}

void TlsConnections::read_connection(Connection& connection, size_t max_record_count,
                                     const DatagramHandler& handle_datagram) {
  unflushed_ids_.push_back(connection.path.connection_id);
  if (const auto reason = read_records(connection, max_record_count, handle_datagram))
    remove_connection(connection.path.connection_id, *reason);
}

std::optional<TlsConnections::CloseReason> TlsConnections::read_records(
    Connection& connection, size_t max_record_count, const DatagramHandler& handle_datagram) {
  std::array<uint8_t, TlsStream::kMaxRecordBytes> record;  // NOLINT(*-member-init): read_record() fills it.
  for (size_t count = 0; count < max_record_count; ++count) {
    const auto size_bytes = connection.stream.read_record(record);
    if (!size_bytes) {
      return size_bytes.error() == TlsStream::Failure::kDisconnected ? CloseReason::kDisconnected
                                                                     : CloseReason::kProtocolError;
    }
    if (*size_bytes == 0) break;
    bytes_received_ += *size_bytes;
    const bool is_valid =
        connection.deframer.add_bytes(ByteSpan(record).first(*size_bytes), [&](ByteSpan datagram) {
          if (!std::exchange(connection.has_received_datagram, true)) handle_first_datagram(connection.path);
          handle_datagram(connection.path, datagram);
        });
    if (!is_valid) return CloseReason::kProtocolError;
  }
  return std::nullopt;
}

size_t TlsConnections::get_writable_bytes(ConnectionId connection_id) {
  frame_allocated_datagrams();
  Connection* connection = find_connection(connection_id);
  if (connection == nullptr) return 0;
  const size_t backlog_bytes = connection->stream.get_backlog_bytes();
  connection->needs_writable_event = connection->stream.is_blocked() || backlog_bytes >= kMaxWriteBytes;
  return connection->needs_writable_event ? 0 : kMaxWriteBytes - backlog_bytes;
}

MutableByteSpan TlsConnections::allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) {
  frame_allocated_datagrams();
  allocation_buffer_.resize(std::max(allocation_buffer_.size(), size_bytes * count));
  const MutableByteSpan datagrams = MutableByteSpan(allocation_buffer_).first(size_bytes * count);
  allocated_datagrams_ = datagrams;
  allocated_size_bytes_ = size_bytes;
  allocated_id_ = path.connection_id;
  return datagrams;
}

void TlsConnections::frame_allocated_datagrams() {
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

TimePoint TlsConnections::flush(TimePoint now) {
  frame_allocated_datagrams();
  for (const ConnectionId connection_id : unflushed_ids_) {
    Connection* connection = find_connection(connection_id);
    if (connection == nullptr) continue;
    if (const auto reason = write_connection(*connection)) remove_connection(connection_id, *reason);
  }
  unflushed_ids_.clear();
  return events_.empty() ? kNoDeadline : now;
}

std::optional<TlsConnections::CloseReason> TlsConnections::write_connection(Connection& connection) {
  TlsStream& stream = connection.stream;
  if (!stream.flush()) return CloseReason::kDisconnected;
  if (stream.get_backlog_bytes() > kMaxConnectionBacklogBytes) return CloseReason::kBacklog;
  if (std::exchange(connection.is_output_watched, stream.is_blocked()) != stream.is_blocked())
    stream.get_socket().watch_output(stream.is_blocked());
  if (stream.get_backlog_bytes() == 0 && std::exchange(connection.needs_writable_event, false))
    events_.push_back({connection.path.connection_id, ConnectionEvent::Kind::kWritable});
  return std::nullopt;
}

void TlsConnections::collect_metrics(MetricList& metrics) const {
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
