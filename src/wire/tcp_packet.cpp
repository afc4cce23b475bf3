#include "wire/tcp_packet.hpp"

#include "base/message_fields.hpp"
#include "base/node.hpp"
#include "base/result.hpp"
#include "wire/data_packet.hpp"

namespace rankcast {
namespace {

enum class TcpPacketType : uint8_t {
  kPadding,
  kHello,
  kRefusal,
  kFrame,
  kMessage,
  kMessagePart,
  kPing,
  kPong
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
  }
  void operator()(const TcpPong& pong) { writer.write_varint(pong.timestamp); }
  void operator()(const TcpData& /*data*/) { RANKCAST_ASSERT(false); }
};

TcpHello read_tcp_hello(ByteReader& reader) {
  const auto version = reader.read_integer<uint8_t>();
  if (version != kWireVersion) return {version};
  const NodeId node_id{reader.read_integer<uint64_t>()};
  const auto parameters = parse_session_parameters(reader.read_remainder());
  if (!parameters) reader.set_invalid();
  return {version, node_id, parameters.value_or(SessionParameters{})};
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
      return TcpPing{reader.read_varint<uint32_t>(kTruncatedMask), reader.read_varint<uint32_t>()};
    case TcpPacketType::kPong:
      return TcpPong{reader.read_varint<uint32_t>(kTruncatedMask)};
    case TcpPacketType::kPadding:
      break;
  }
  return TcpPadding{};
}

}  // namespace

void write_tcp_data_header(RequestId request_id, StripeIndex stripe, bool has_explicit_coefficients,
                           uint8_t* packet) {
  packet[0] = static_cast<uint8_t>(PacketType::kData) | stripe |
              (has_explicit_coefficients ? kDataExplicitCoefficientsFlag : 0);
  store_big_endian(packet + 1, static_cast<uint16_t>(request_id), sizeof request_id);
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
    const RequestId request_id{reader.read_integer<uint16_t>()};
    const auto slice = parse_slice(reader.read_remainder(), type & kDataStripeMask,
                                   (type & kDataExplicitCoefficientsFlag) != 0, mode);
    if (!slice) return std::nullopt;
    return TcpData{request_id, *slice};
  }
  const TcpPacket packet = read_tcp_fields(TcpPacketType{type}, reader);
  if (!reader.is_valid()) return std::nullopt;
  return packet;
}

}  // namespace rankcast
