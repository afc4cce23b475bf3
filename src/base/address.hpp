// Network addresses as plain values.
#pragma once

#include <array>
#include <bit>
#include <compare>
#include <cstdint>
#include <string>
#include <tuple>

namespace rankcast {

/// An IPv6 address, or an IPv4 address in its mapped form ::ffff:a.b.c.d. All zero means unspecified.
struct IpAddress {
  std::array<uint8_t, 16> bytes{};

  /// `value` is in host byte order.
  static IpAddress from_ipv4(uint32_t value);

  [[nodiscard]] bool is_ipv4() const;
  [[nodiscard]] std::string to_string() const;
  auto operator<=>(const IpAddress&) const = default;

  /// The default would call memcmp() instead of comparing two words.
  bool operator==(const IpAddress& other) const {
    using Words = std::array<uint64_t, 2>;
    const auto words = std::bit_cast<Words>(bytes);
    const auto other_words = std::bit_cast<Words>(other.bytes);
    return words[0] == other_words[0] && words[1] == other_words[1];
  }
};

/// Returns the address that per-address limits count. One IPv6 subscriber controls a whole /64.
IpAddress get_quota_address(IpAddress address);

/// Returns the prefixes of `address` that one party may control: /24, /28 and /32, or /48, /56 and /64.
std::array<IpAddress, 3> list_quota_prefixes(const IpAddress& address);

struct SocketAddress {
  IpAddress ip;
  uint16_t port = 0;

  /// Returns HOST:PORT, with an IPv6 host in brackets.
  [[nodiscard]] std::string to_string() const;
  auto operator<=>(const SocketAddress&) const = default;
};

/// The ECN field of an IP header (RFC 3168).
enum class EcnCodepoint : uint8_t { kNotEct = 0, kEct1 = 1, kEct0 = 2, kCe = 3 };

enum class TransportProtocol : uint8_t { kUdp, kTcp };

/// Identifies a TCP connection of one driver. The values count from 1 and are not reused.
enum class ConnectionId : uint64_t {};

/// Both ends of a datagram's path. A reply uses the path of its request.
struct NetworkPath {
  SocketAddress remote;
  IpAddress local;            ///< Unspecified lets the kernel choose the source address.
  uint16_t socket_index = 0;  ///< A client has one socket per link. A daemon listens on socket 0.

  /// The codepoint with which one datagram is sent or has arrived. Comparisons ignore it.
  EcnCodepoint ecn = EcnCodepoint::kNotEct;

  TransportProtocol protocol = TransportProtocol::kUdp;

  /// With kTcp, the connection on which one datagram is sent or has arrived. Comparisons ignore it.
  ConnectionId connection_id{};

  /// Whether one datagram may be a segment of an offloaded message. Comparisons ignore it.
  bool is_segmentable = true;

  [[nodiscard]] bool is_tcp() const { return protocol == TransportProtocol::kTcp; }
  [[nodiscard]] NetworkPath copy_with_ecn(EcnCodepoint codepoint) const {
    return {remote, local, socket_index, codepoint, protocol, connection_id, is_segmentable};
  }
  [[nodiscard]] NetworkPath copy_with_segmentation(bool is_allowed) const {
    return {remote, local, socket_index, ecn, protocol, connection_id, is_allowed};
  }
  [[nodiscard]] NetworkPath copy_with_protocol(TransportProtocol new_protocol) const {
    return {.remote = remote, .local = local, .socket_index = socket_index, .protocol = new_protocol};
  }

  std::strong_ordering operator<=>(const NetworkPath& other) const {
    return std::tie(remote, local, socket_index, protocol) <=>
           std::tie(other.remote, other.local, other.socket_index, other.protocol);
  }
  bool operator==(const NetworkPath& other) const {
    return remote == other.remote && local == other.local && socket_index == other.socket_index &&
           protocol == other.protocol;
  }
};

}  // namespace rankcast
