#include "wire/tcp_packet.hpp"

#include "base/message_fields.hpp"
#include "base/node.hpp"
#include "base/result.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kTcpTimestampFlag = 0x20;

enum class TcpPacketType : uint8_t {
  kPadding,
  kHello,
  kRefusal,
  kFrame,
  kMessage,
  kMessagePart,
  kPing,
  kPong,
  kDelayProbe
};

struct TcpFieldWriter {
  ByteWriter writer;

  void operator()(const TcpPadding& /*padding*/) { writer.write_bytes(Bytes(kMaxDatagramBytes - 1)); }
  void operator()(const TcpHello& hello) {
    writer.write_integer(hello.version);
    write_node_id(writer, hello.node_id);
    writer.write_bytes(encode_session_parameters(hello.parameters));
  }
  void operator()(const TcpRefusal& refusal) { writer.write_integer(static_cast<uint8_t>(refusal.reason)); }
  void operator()(const TcpFrame& frame) { writer.write_bytes(frame.bytes); }
  void operator()(const TcpMessage& message) {
    writer.write_integer(static_cast<uint8_t>(message.channel));
    writer.write_bytes(message.bytes);
  }
  void operator()(const TcpMessagePart& part) { writer.write_bytes(part.bytes); }
  void operator()(const TcpPing& ping) {
    writer.write_varint(ping.timestamp);
    writer.write_varint(ping.rate_limit_pps);
    if (!ping.feedback) return;
    writer.write_varint(ping.feedback->pacing_rate_pps);
    writer.write_integer(ping.feedback->burst_packets);
    write_congestion_report(writer, ping.feedback->congestion_report.value_or(CongestionReport{}));
  }
  void operator()(const TcpPong& pong) {
    writer.write_varint(pong.timestamp);
    if (pong.has_shared_faces) writer.write_varint(pong.rate_hint_pps);
  }
  void operator()(const TcpDelayProbe& probe) { writer.write_varint(probe.timestamp); }
  void operator()(const TcpData& /*data*/) { RANKCAST_ASSERT(false); }
};

TcpPong read_tcp_pong(ByteReader& reader) {
  const auto timestamp = reader.read_varint<uint32_t>(kTruncatedMask);
  if (reader.get_remaining_size() == 0) return {timestamp};
  return {.timestamp = timestamp, .rate_hint_pps = reader.read_varint<uint32_t>(), .has_shared_faces = true};
}

TcpHello read_tcp_hello(ByteReader& reader) {
  const auto version = reader.read_integer<uint8_t>();
  if (version != kWireVersion) return {version};
  const NodeId node_id{reader.read_integer<uint64_t>()};
  const auto parameters = parse_session_parameters(reader.read_remainder());
  if (!parameters) reader.set_invalid();
  return {version, node_id, parameters.value_or(SessionParameters{})};
}

TcpPing read_tcp_ping(ByteReader& reader) {
  TcpPing ping{reader.read_varint<uint32_t>(kTruncatedMask), reader.read_varint<uint32_t>()};
  if (reader.get_remaining_size() > 0)
    ping.feedback = Feedback{0, reader.read_varint<uint32_t>(), reader.read_integer<uint8_t>(),
                             read_congestion_report(reader)};
  return ping;
}

/// Bytes after the known fields are ignored.
TcpPacket read_tcp_fields(TcpPacketType type, ByteReader& reader) {
  switch (type) {
    case TcpPacketType::kHello:
      return read_tcp_hello(reader);
    case TcpPacketType::kRefusal:
      return TcpRefusal{RefusalReason{reader.read_integer<uint8_t>()}};
    case TcpPacketType::kFrame:
      return TcpFrame{reader.read_remainder()};
    case TcpPacketType::kMessage:
      return TcpMessage{MessageChannel{reader.read_integer<uint8_t>()}, reader.read_remainder()};
    case TcpPacketType::kMessagePart:
      return TcpMessagePart{reader.read_remainder()};
    case TcpPacketType::kPing:
      return read_tcp_ping(reader);
    case TcpPacketType::kPong:
      return read_tcp_pong(reader);
    case TcpPacketType::kDelayProbe:
      return TcpDelayProbe{reader.read_varint<uint32_t>(kTruncatedMask)};
    case TcpPacketType::kPadding:
      break;
  }
  return TcpPadding{};
}

}  // namespace

void write_tcp_data_header(const DataHeader& header, bool has_timestamp, uint8_t* packet) {
  packet[0] = make_data_type_byte(header) | (has_timestamp ? kTcpTimestampFlag : 0);
  store_big_endian(packet + 1, static_cast<uint16_t>(header.request_id), sizeof header.request_id);
  if (has_timestamp)
    store_big_endian(packet + get_tcp_data_header_bytes(false), header.timestamp, kTruncatedBytes);
}

Bytes encode_tcp_packet(const TcpPacket& packet) {
  Bytes datagram{static_cast<uint8_t>(packet.index())};
  std::visit(TcpFieldWriter{ByteWriter(datagram)}, packet);
  return datagram;
}

std::optional<TcpPacket> parse_tcp_packet(ByteSpan datagram, PayloadMode mode) {
  ByteReader reader(datagram);
  const auto type = reader.read_integer<uint8_t>();
  if (is_data_packet(datagram)) {
    DataHeader header = parse_data_type_byte(type);
    header.request_id = RequestId{reader.read_integer<uint16_t>()};
    const bool has_timestamp = (type & kTcpTimestampFlag) != 0;
    if (has_timestamp) header.timestamp = read_timestamp(reader);
    const auto slice =
        parse_slice(reader.read_remainder(), header.stripe, header.has_explicit_coefficients, mode);
    if (!slice) return std::nullopt;
    return TcpData{header, has_timestamp, *slice};
  }
  const TcpPacket packet = read_tcp_fields(TcpPacketType{type}, reader);
  if (!reader.is_valid()) return std::nullopt;
  return packet;
}

}  // namespace rankcast
