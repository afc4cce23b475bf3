#include "wire/handshake_packet.hpp"

#include "base/extension_fields.hpp"
#include "base/message_fields.hpp"
#include "wire/packet_protection.hpp"

namespace rankcast {
namespace {

constexpr uint32_t kChecksumInitialValue = 0xFFFFFFFF;

template <class WriteFields>
Bytes encode_packet(PacketType type, SessionToken token, WriteFields write_fields) {
  Bytes packet;
  ByteWriter writer(packet);
  write_packet_header(writer, type, token);
  write_fields(writer);
  writer.write_integer(compute_crc32c(packet, kChecksumInitialValue));
  return packet;
}

bool is_intact_packet(PacketType type, ByteSpan packet) {
  if (packet.size() < kPacketHeaderBytes + kChecksumBytes || PacketType{packet[0]} != type) return false;
  const ByteSpan body = packet.first(packet.size() - kChecksumBytes);
  return compute_crc32c(body, kChecksumInitialValue) == load_big_endian(&packet[body.size()], kChecksumBytes);
}

// Returns a reader from the token to the checksum. It is empty if the type or the checksum is wrong.
ByteReader open_packet(PacketType type, ByteSpan packet) {
  if (!is_intact_packet(type, packet)) return ByteReader({});
  return ByteReader(packet.first(packet.size() - kChecksumBytes).subspan(sizeof type));
}

void write_identity(ByteWriter& writer, Role role, NodeId node_id) {
  writer.write_integer(static_cast<uint8_t>(role));
  write_node_id(writer, node_id);
}

void write_hello(ByteWriter& writer, const Hello& hello) {
  writer.write_integer(hello.version);
  writer.write_bytes(hello.nonce);
  write_identity(writer, hello.role, hello.node_id);
  write_timestamp(writer, hello.timestamp);
  writer.write_sized_bytes(hello.parameters);
}

Bytes read_parameters(ByteReader& reader) {
  const ByteSpan bytes = reader.read_bytes(reader.read_varint(kMaxParameterBytes));
  if (!parse_session_parameters(bytes)) reader.set_invalid();
  return {bytes.begin(), bytes.end()};
}

Hello read_hello(ByteReader& reader) {
  Hello hello{SessionToken{reader.read_integer<uint32_t>()}, reader.read_integer<uint8_t>(),
              reader.read_array<kHandshakeValueBytes>()};
  if (hello.version != kWireVersion) {
    reader.read_remainder();
    return hello;
  }
  hello.role = reader.read_enum(Role::kPublisher);
  hello.node_id = read_node_id(reader);
  hello.timestamp = read_timestamp(reader);
  hello.parameters = read_parameters(reader);
  return hello;
}

void write_cookie(ByteWriter& writer, const Cookie& cookie) {
  writer.write_integer(cookie.issue_time);
  writer.write_bytes(cookie.mac);
}

Cookie read_cookie(ByteReader& reader) {
  return {reader.read_integer<uint64_t>(), reader.read_array<kHandshakeValueBytes>()};
}

void write_flight(ByteWriter& writer, const TlsFlight& flight) {
  writer.write_integer(flight.round_index);
  writer.write_bytes(flight.tag);
  writer.write_sized_bytes(flight.records);
}

TlsFlight read_flight(ByteReader& reader) {
  TlsFlight flight{reader.read_enum(kLastTlsRoundIndex), reader.read_array<kHandshakeValueBytes>()};
  const ByteSpan records = reader.read_bytes(reader.read_varint(kMaxTlsFlightBytes));
  flight.records.assign(records.begin(), records.end());
  return flight;
}

}  // namespace

Bytes encode_hello(const Hello& hello) {
  return encode_packet(PacketType::kHello, hello.initiator_token,
                       [&](ByteWriter& writer) { write_hello(writer, hello); });
}

Bytes encode_challenge(const Challenge& challenge) {
  return encode_packet(PacketType::kChallenge, challenge.initiator_token, [&](ByteWriter& writer) {
    write_identity(writer, challenge.role, challenge.node_id);
    write_timestamp(writer, challenge.timestamp_echo);
    write_cookie(writer, challenge.cookie);
    writer.write_bytes(challenge.proof);
    writer.write_sized_bytes(challenge.parameters);
  });
}

Bytes encode_confirm(const Confirm& confirm) {
  return encode_packet(PacketType::kConfirm, confirm.hello.initiator_token, [&](ByteWriter& writer) {
    write_hello(writer, confirm.hello);
    write_cookie(writer, confirm.cookie);
  });
}

Bytes encode_refusal(const Refusal& refusal) {
  return encode_packet(PacketType::kRefusal, refusal.initiator_token, [&](ByteWriter& writer) {
    writer.write_bytes(refusal.nonce);
    writer.write_integer(static_cast<uint8_t>(refusal.reason));
    if (refusal.reason == RefusalReason::kRedirect) writer.write_sized_bytes(refusal.referral);
  });
}

Bytes encode_tls_request(const TlsRequest& request) {
  return encode_packet(PacketType::kTlsRequest, request.confirm.hello.initiator_token,
                       [&](ByteWriter& writer) {
                         write_hello(writer, request.confirm.hello);
                         write_cookie(writer, request.confirm.cookie);
                         write_flight(writer, request.flight);
                       });
}

Bytes encode_tls_reply(const TlsReply& reply) {
  return encode_packet(PacketType::kTlsReply, reply.initiator_token,
                       [&](ByteWriter& writer) { write_flight(writer, reply.flight); });
}

std::optional<Hello> parse_hello(ByteSpan datagram) {
  ByteReader reader = open_packet(PacketType::kHello, datagram);
  return reader.accept_if_complete(read_hello(reader));
}

std::optional<Challenge> parse_challenge(ByteSpan datagram) {
  ByteReader reader = open_packet(PacketType::kChallenge, datagram);
  return reader.accept_if_complete(
      Challenge{SessionToken{reader.read_integer<uint32_t>()}, reader.read_enum(Role::kPublisher),
                read_node_id(reader), read_timestamp(reader), read_cookie(reader),
                reader.read_array<kHandshakeValueBytes>(), read_parameters(reader)});
}

std::optional<Confirm> take_confirm(ByteSpan& datagram) {
  ByteReader reader(datagram);
  reader.read_bytes(sizeof(PacketType));
  Confirm confirm{read_hello(reader), read_cookie(reader)};
  reader.read_bytes(kChecksumBytes);
  const ByteSpan packet = datagram.first(datagram.size() - reader.get_remaining_size());
  if (!reader.is_valid() || !is_intact_packet(PacketType::kConfirm, packet)) return std::nullopt;
  datagram = reader.read_remainder();
  return confirm;
}

std::optional<Refusal> parse_refusal(ByteSpan datagram) {
  ByteReader reader = open_packet(PacketType::kRefusal, datagram);
  Refusal refusal{SessionToken{reader.read_integer<uint32_t>()}, reader.read_array<kHandshakeValueBytes>(),
                  read_extensible_enum(reader, RefusalReason::kRedirect, RefusalReason::kOverloaded)};
  if (refusal.reason == RefusalReason::kRedirect) {
    const ByteSpan referral = reader.read_sized_bytes();
    refusal.referral.assign(referral.begin(), referral.end());
  }
  return reader.accept_if_complete(refusal);
}

std::optional<TlsRequest> parse_tls_request(ByteSpan datagram) {
  ByteReader reader = open_packet(PacketType::kTlsRequest, datagram);
  return reader.accept_if_complete(
      TlsRequest{{read_hello(reader), read_cookie(reader)}, read_flight(reader)});
}

std::optional<TlsReply> parse_tls_reply(ByteSpan datagram) {
  ByteReader reader = open_packet(PacketType::kTlsReply, datagram);
  return reader.accept_if_complete(
      TlsReply{SessionToken{reader.read_integer<uint32_t>()}, read_flight(reader)});
}

}  // namespace rankcast
