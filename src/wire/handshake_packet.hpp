// The packets that start a session. Each ends with an unkeyed CRC32C.
#pragma once

#include "wire/packet_header.hpp"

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
  HandshakeValue proof{};  ///< Shows that the responder saw the Hello and, if required, has the network key.
  bool operator==(const Challenge&) const = default;
};

/// Precedes each Control packet of the initiator, in the same datagram, until the responder has replied.
struct Confirm {
  Hello hello;
  Cookie cookie;
  bool operator==(const Confirm&) const = default;
};

inline constexpr size_t kConfirmBytes = 62;

enum class RefusalReason : uint8_t { kUnsupportedVersion, kOverloaded, kInvalidCookie };

struct Refusal {
  SessionToken initiator_token{};
  HandshakeValue nonce{};
  RefusalReason reason = RefusalReason::kUnsupportedVersion;
  bool operator==(const Refusal&) const = default;
};

Bytes encode_hello(const Hello& hello);
Bytes encode_challenge(const Challenge& challenge);
Bytes encode_confirm(const Confirm& confirm);
Bytes encode_refusal(const Refusal& refusal);

std::optional<Hello> parse_hello(ByteSpan datagram);
std::optional<Challenge> parse_challenge(ByteSpan datagram);

/// Parses the first kConfirmBytes of `datagram`.
std::optional<Confirm> parse_confirm(ByteSpan datagram);
std::optional<Refusal> parse_refusal(ByteSpan datagram);

}  // namespace rankcast
