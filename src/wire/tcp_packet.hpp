// The packets of a session over TCP. The connection orders and protects them, so they have no token, number
// or tag. A parsed packet borrows its datagram.
#pragma once

#include <variant>

#include "wire/control_packet.hpp"
#include "wire/data_packet.hpp"
#include "wire/handshake_packet.hpp"
#include "wire/session_parameters.hpp"
#include "wire/slice.hpp"

namespace rankcast {

/// Also stands for a packet of an unknown type.
struct TcpPadding {};

/// The first packet of the client, and the router's answer to it.
struct TcpHello {
  uint8_t version = kWireVersion;
  NodeId node_id{};  ///< This and `parameters` are parsed only if `version` is kWireVersion.
  SessionParameters parameters;
};

struct TcpRefusal {
  RefusalReason reason = RefusalReason::kOverloaded;
};

struct TcpFrame {
  ByteSpan bytes;
};

/// A message, or the end of one that TcpMessagePart packets have begun.
struct TcpMessage {
  MessageChannel channel{};
  ByteSpan bytes;
};

struct TcpMessagePart {
  ByteSpan bytes;
};

struct TcpPing {
  uint32_t timestamp = 0;
  uint32_t rate_limit_pps = 0;  ///< For the slices that the sender of the ping receives. 0 is no limit.

  /// Has a report and no credit. It asks for timestamps in Data packets.
  std::optional<Feedback> feedback;
};

struct TcpPong {
  uint32_t timestamp = 0;
  uint32_t rate_hint_pps = 0;
  bool has_shared_faces = false;  ///< Any face of the sender reports LinkUse::kShared.
};

/// As the first packet of a client, it asks for such packets instead of a session.
struct TcpDelayProbe {
  uint32_t timestamp = 0;
};

struct TcpData {
  DataHeader header;  ///< Has no token and no sequence number.
  bool has_timestamp = false;
  ReceivedSlice slice;
};

/// The index of an alternative is its type byte, except for TcpData.
using TcpPacket = std::variant<TcpPadding, TcpHello, TcpRefusal, TcpFrame, TcpMessage, TcpMessagePart,
                               TcpPing, TcpPong, TcpDelayProbe, TcpData>;

/// The slice follows this header.
constexpr size_t get_tcp_data_header_bytes(bool has_timestamp) {
  return 3 + (has_timestamp ? kTruncatedBytes : 0);
}
void write_tcp_data_header(const DataHeader& header, bool has_timestamp, uint8_t* packet);

/// `packet` must not be TcpData. TcpPadding fills a datagram.
Bytes encode_tcp_packet(const TcpPacket& packet);
std::optional<TcpPacket> parse_tcp_packet(ByteSpan datagram, PayloadMode mode);

}  // namespace rankcast
