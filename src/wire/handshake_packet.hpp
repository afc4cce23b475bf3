// The packets that start a session. Each ends with an unkeyed CRC32C.
#pragma once

#include "wire/packet_header.hpp"
#include "wire/session_parameters.hpp"

namespace rankcast {

inline constexpr size_t kHandshakeValueBytes = 16;
using HandshakeValue = std::array<uint8_t, kHandshakeValueBytes>;

struct Hello {
  SessionToken initiator_token{};
  uint8_t version = kWireVersion;
  HandshakeValue nonce{};
  Role role = Role::kClient;  ///< This and the later fields are parsed only if `version` is kWireVersion.
  NodeId node_id{};
  uint32_t timestamp = 0;
  Bytes parameters;  ///< Encoded SessionParameters. The cookie and the keys cover the unknown ones too.
  bool operator==(const Hello&) const = default;
};

/// Proves that the initiator receives at its address. Only the responder can interpret it.
struct Cookie {
  uint64_t issue_time = 0;
  HandshakeValue mac{};
  bool operator==(const Cookie&) const = default;
};

struct Challenge {
  SessionToken initiator_token{};
  Role role = Role::kRouter;
  NodeId node_id{};
  uint32_t timestamp_echo = 0;  ///< Of the Hello, which is repeated with new timestamps.
  Cookie cookie;
  HandshakeValue proof{};  ///< Shows that the responder saw the Hello and, if required, has the same root.
  Bytes parameters;        ///< Encoded SessionParameters.
  bool operator==(const Challenge&) const = default;
};

/// Precedes each Control packet of a client, in the same datagram, until the responder has replied.
struct Confirm {
  Hello hello;
  Cookie cookie;
  bool operator==(const Confirm&) const = default;
};

inline constexpr uint8_t kLastTlsRoundIndex = 1;
inline constexpr size_t kMaxTlsFlightBytes = 1000;

struct TlsFlight {
  uint8_t round_index = 0;
  HandshakeValue tag{};
  Bytes records;
  bool operator==(const TlsFlight&) const = default;
};

/// Replaces the Confirm for every role but kClient.
struct TlsRequest {
  Confirm confirm;
  TlsFlight flight;
  bool operator==(const TlsRequest&) const = default;
};

struct TlsReply {
  SessionToken initiator_token{};
  TlsFlight flight;
  bool operator==(const TlsReply&) const = default;
};

enum class RefusalReason : uint8_t {
  kUnsupportedVersion,
  kOverloaded,
  kInvalidCookie,
  kInvalidIdentity,
  kRedirect
};

/// With kUnsupportedVersion, it has the same encoding in every version of the protocol.
struct Refusal {
  SessionToken initiator_token{};
  HandshakeValue nonce{};
  RefusalReason reason = RefusalReason::kUnsupportedVersion;
  Bytes referral;  ///< With kRedirect: a message of MessageChannel::kDiscovery.
  bool operator==(const Refusal&) const = default;
};

/// Returns the parameters of a Hello or Challenge, which its parser has validated.
SessionParameters get_parameters(const auto& packet) {
  return parse_session_parameters(packet.parameters).value_or(SessionParameters{});
}

Bytes encode_hello(const Hello& hello);
Bytes encode_challenge(const Challenge& challenge);
Bytes encode_confirm(const Confirm& confirm);
Bytes encode_refusal(const Refusal& refusal);
Bytes encode_tls_request(const TlsRequest& request);
Bytes encode_tls_reply(const TlsReply& reply);

std::optional<Hello> parse_hello(ByteSpan datagram);
std::optional<Challenge> parse_challenge(ByteSpan datagram);

/// Parses the Confirm that starts `datagram`, and removes it from `datagram`.
std::optional<Confirm> take_confirm(ByteSpan& datagram);
std::optional<Refusal> parse_refusal(ByteSpan datagram);
std::optional<TlsRequest> parse_tls_request(ByteSpan datagram);
std::optional<TlsReply> parse_tls_reply(ByteSpan datagram);

}  // namespace rankcast
