// The packets of a session over TCP. The connection orders and protects them, so they have no token, number
// or tag. A parsed packet borrows its datagram.
#pragma once

#include <variant>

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
};

struct TcpPong {
  uint32_t timestamp = 0;
};

struct TcpData {
  RequestId request_id{};
  ReceivedSlice slice;
};

/// The index of an alternative is its type byte, except for TcpData.
using TcpPacket = std::variant<TcpPadding, TcpHello, TcpRefusal, TcpFrame, TcpMessage, TcpMessagePart,
                               TcpPing, TcpPong, TcpData>;

/// The slice follows this header.
inline constexpr size_t kTcpDataHeaderBytes = 3;
void write_tcp_data_header(RequestId request_id, StripeIndex stripe, bool has_explicit_coefficients,
                           uint8_t* packet);

/// `packet` must not be TcpData. TcpPadding fills a datagram.
Bytes encode_tcp_packet(const TcpPacket& packet);
std::optional<TcpPacket> parse_tcp_packet(ByteSpan datagram, PayloadMode mode);

}  // namespace rankcast
