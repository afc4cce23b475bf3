// Ranges of IP addresses.
#pragma once

#include <vector>

#include "base/address.hpp"

namespace rankcast {

inline constexpr uint8_t kMaxIpPrefixLength = 128;
inline constexpr uint8_t kIpv4MappedPrefixLength = 96;

struct IpPrefix {
  IpAddress address;   ///< Its bits after `length` are zero.
  uint8_t length = 0;  ///< For IPv4, it includes kIpv4MappedPrefixLength.

  /// Returns the first `length` bits of `address`.
  static IpPrefix from_address(IpAddress address, uint8_t length);

  /// `value` is in host byte order, and `length` is at most 32.
  static IpPrefix from_ipv4(uint32_t value, uint8_t length);

  [[nodiscard]] bool contains_address(const IpAddress& other) const {
    return from_address(other, length) == *this;
  }

  /// Returns the CIDR notation.
  [[nodiscard]] std::string to_string() const;
  auto operator<=>(const IpPrefix&) const = default;
};

/// Returns the length of the longest of `prefixes` that contains `address`, or -1.
int find_longest_match(const std::vector<IpPrefix>& prefixes, const IpAddress& address);

/// Returns whether a client may follow a referral from `referrer` to `target`. A router cannot name an
/// address of the client's own host or private network unless it has such an address itself.
bool is_referable_address(const SocketAddress& target, const IpAddress& referrer);

}  // namespace rankcast
