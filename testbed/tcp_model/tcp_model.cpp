#include "testbed/tcp_model/tcp_model.hpp"

#include <algorithm>
#include <utility>

namespace rankcast::testbed {
namespace {

constexpr int kHandshakeRoundTrips = 2;
constexpr size_t kSendBufferBytes = size_t{64} << 10;
constexpr size_t kMinimumFragmentBytes = 524;
constexpr Duration kAckDelay = 2ms;
constexpr Duration kIdleTimeout = 15s;
constexpr uint32_t kBitmapSize = 64;

}  // namespace

TcpModel::Connection& TcpModel::add_connection(const NetworkPath& path, uint16_t port) {
  const ConnectionId connection_id{++connection_count_};
  connection_ids_[{path, port}] = connection_id;
  Connection& connection = connections_[connection_id];
  connection.path = path;
  connection.path.connection_id = connection_id;
  connection.port = connection.ack.port = port;
  schedule_flush(connection);
  return connection;
}

void TcpModel::schedule_flush(Connection& connection, TimePoint time) {
  if (time == connection.flush_time) return;
  flush_schedule_.erase({std::exchange(connection.flush_time, time), connection.path.connection_id});
  if (time != kNoDeadline) flush_schedule_.emplace(time, connection.path.connection_id);
}

void TcpModel::remove_connection(ConnectionId connection_id) {
  const auto entry = connections_.extract(connection_id);
  schedule_flush(entry.mapped(), kNoDeadline);
  connection_ids_.erase({entry.mapped().path, entry.mapped().port});
  if (!entry.mapped().is_closing) events_.push_back({connection_id, ConnectionEvent::Kind::kClosed});
}

void TcpModel::discard_connections() {
  connections_.clear();
  connection_ids_.clear();
  flush_schedule_.clear();
  events_.clear();
}

ConnectionId TcpModel::open_connection(const NetworkPath& path, SegmentSize segment_size) {
  const auto port =
      static_cast<uint16_t>((2 * connection_count_) + (segment_size == SegmentSize::kMinimum ? 1 : 0));
  Connection& connection = add_connection(path, port);
  for (int count = 0; count < kHandshakeRoundTrips; ++count)
    connection.sender.queue_fragment({.kind = Segment::Kind::kHandshake, .port = port});
  return connection.path.connection_id;
}

bool TcpModel::is_connected(ConnectionId connection_id) {
  const auto entry = connections_.find(connection_id);
  return entry != connections_.end() && entry->second.expiry_time != kNoDeadline;
}

void TcpModel::close_connection(ConnectionId connection_id) {
  const auto entry = connections_.find(connection_id);
  if (entry == connections_.end()) return;
  entry->second.is_closing = true;
  schedule_flush(entry->second);
}

size_t TcpModel::get_writable_bytes(ConnectionId connection_id) {
  const auto entry = connections_.find(connection_id);
  if (entry == connections_.end()) return 0;
  const size_t size_bytes =
      kSendBufferBytes - std::min(kSendBufferBytes, entry->second.sender.get_unsent_bytes());
  if (size_bytes == 0) entry->second.needs_writable_event = true;
  return size_bytes;
}

std::vector<ConnectionEvent> TcpModel::take_events() { return std::exchange(events_, {}); }

void TcpModel::send_datagram(ConnectionId connection_id, ByteSpan datagram, size_t omitted_bytes) {
  const auto entry = connections_.find(connection_id);
  if (entry == connections_.end()) return;
  Connection& connection = entry->second;
  schedule_flush(connection);
  const size_t max_bytes = connection.port % 2 == 1 ? kMinimumFragmentBytes : kMaxDatagramBytes;
  while (datagram.size() + omitted_bytes > 0) {
    const ByteSpan payload = datagram.first(std::min(datagram.size(), max_bytes));
    const size_t fragment_omitted_bytes = std::min(omitted_bytes, max_bytes - payload.size());
    datagram = datagram.subspan(payload.size());
    omitted_bytes -= fragment_omitted_bytes;
    connection.sender.queue_fragment({.kind = datagram.size() + omitted_bytes > 0
                                                  ? Segment::Kind::kFragment
                                                  : Segment::Kind::kLastFragment,
                                      .port = connection.port,
                                      .omitted_bytes = static_cast<uint16_t>(fragment_omitted_bytes),
                                      .payload = Bytes(payload.begin(), payload.end())});
  }
}

void TcpModel::handle_segment(TimePoint now, const NetworkPath& path, ByteSpan packet,
                              const PacketHandler& handle_datagram) {
  std::optional<Segment> segment = parse_segment(packet);
  if (!segment) return;
  const std::pair key(path.copy_with_protocol(TransportProtocol::kTcp), segment->port);
  const auto entry = connection_ids_.find(key);
  const bool is_first_segment = segment->kind == Segment::Kind::kHandshake && segment->sequence_number == 0;
  if (entry == connection_ids_.end() && !is_first_segment) {
    if (segment->kind != Segment::Kind::kReset) due_resets_.push_back(key);
    return;
  }
  Connection& connection =
      entry == connection_ids_.end() ? add_connection(key.first, key.second) : connections_.at(entry->second);
  connection.expiry_time = now + kIdleTimeout;
  schedule_flush(connection);
  if (segment->kind == Segment::Kind::kReset) {
    remove_connection(connection.path.connection_id);
  } else if (segment->kind == Segment::Kind::kAck) {
    connection.sender.handle_ack(now, *segment);
  } else {
    receive_fragment(now, connection, std::move(*segment), handle_datagram);
  }
}

void TcpModel::receive_fragment(TimePoint now, Connection& connection, Segment fragment,
                                const PacketHandler& handle_datagram) {
  Segment& ack = connection.ack;
  connection.ack_time = std::min(connection.ack_time, now + kAckDelay);
  if (fragment.packet_number > ack.packet_number) {
    const uint32_t shift = fragment.packet_number - std::exchange(ack.packet_number, fragment.packet_number);
    ack.packet_bitmap = shift < kBitmapSize ? ack.packet_bitmap << shift : 0;
  }
  if (const uint32_t bit_index = ack.packet_number - fragment.packet_number; bit_index < kBitmapSize)
    ack.packet_bitmap |= uint64_t{1} << bit_index;

  const uint32_t sequence_number = fragment.sequence_number;
  if (sequence_number >= ack.sequence_number)
    connection.early_fragments.emplace(sequence_number, std::move(fragment));
  while (const auto next = connection.early_fragments.extract(ack.sequence_number)) {
    ++ack.sequence_number;
    Bytes& datagram = connection.partial_datagram;
    datagram.insert(datagram.end(), next.mapped().payload.begin(), next.mapped().payload.end());
    if (next.mapped().kind == Segment::Kind::kLastFragment)
      handle_datagram(connection.path, std::exchange(datagram, {}));
  }
}

TimePoint TcpModel::flush(TimePoint now, const PacketHandler& send_segment) {
  due_ids_.clear();
  for (auto entry = flush_schedule_.begin(); entry != flush_schedule_.end() && entry->first <= now; ++entry)
    due_ids_.push_back(entry->second);
  std::ranges::sort(due_ids_);
  for (const ConnectionId connection_id : due_ids_) {
    Connection& connection = connections_.at(connection_id);
    schedule_flush(connection, flush_connection(now, connection, send_segment));
    if (!connection.is_closing && now < connection.expiry_time) continue;
    if (connection.expiry_time != kNoDeadline) due_resets_.emplace_back(connection.path, connection.port);
    remove_connection(connection.path.connection_id);
  }
  for (const auto& [path, port] : std::exchange(due_resets_, {}))
    send_segment(path, encode_segment({.kind = Segment::Kind::kReset, .port = port}));
  if (!events_.empty()) return now;
  return flush_schedule_.empty() ? kNoDeadline : flush_schedule_.begin()->first;
}

TimePoint TcpModel::flush_connection(TimePoint now, Connection& connection,
                                     const PacketHandler& send_segment) {
  if (connection.ack_time <= now) {
    connection.ack_time = kNoDeadline;
    send_segment(connection.path, encode_segment(connection.ack));
  }
  while (const Segment* fragment = connection.sender.take_fragment(now))
    send_segment(connection.path, encode_segment(*fragment));
  if (connection.sender.get_unsent_bytes() <= kSendBufferBytes / 2 &&
      std::exchange(connection.needs_writable_event, false))
    events_.push_back({connection.path.connection_id, ConnectionEvent::Kind::kWritable});
  return std::min({connection.ack_time, connection.expiry_time, connection.sender.get_deadline()});
}

}  // namespace rankcast::testbed
