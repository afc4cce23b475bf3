// Network addresses as plain values.
#pragma once

#include <array>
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
};

/// Returns the address that per-address limits count. One IPv6 subscriber controls a whole /64.
IpAddress get_quota_address(IpAddress address);

struct SocketAddress {
  IpAddress ip;
  uint16_t port = 0;

  /// Returns HOST:PORT, with an IPv6 host in brackets.
  [[nodiscard]] std::string to_string() const;
  auto operator<=>(const SocketAddress&) const = default;
};

/// The ECN field of an IP header (RFC 3168).
enum class EcnCodepoint : uint8_t { kNotEct = 0, kEct1 = 1, kEct0 = 2, kCe = 3 };

/// Both ends of a datagram's path. A reply uses the path of its request.
struct NetworkPath {
  SocketAddress remote;
  IpAddress local;            ///< Unspecified lets the kernel choose the source address.
  uint16_t socket_index = 0;  ///< A client has one socket per link. A daemon has only socket 0.

  /// The codepoint with which one datagram is sent or has arrived. Comparisons ignore it.
  EcnCodepoint ecn = EcnCodepoint::kNotEct;

  [[nodiscard]] NetworkPath copy_with_ecn(EcnCodepoint codepoint) const {
    return {remote, local, socket_index, codepoint};
  }

  std::strong_ordering operator<=>(const NetworkPath& other) const {
    return std::tie(remote, local, socket_index) <=> std::tie(other.remote, other.local, other.socket_index);
  }
  bool operator==(const NetworkPath& other) const {
    return remote == other.remote && local == other.local && socket_index == other.socket_index;
  }
};

}  // namespace rankcast
