// Converts the addresses that users type to SocketAddress. DNS lookups block.
#pragma once

#include <string_view>
#include <vector>

#include "base/address.hpp"
#include "base/result.hpp"

namespace rankcast {

struct HostAndPort {
  std::string host;  ///< Without brackets.
  uint16_t port = 0;
  bool operator==(const HostAndPort&) const = default;
};

/// Parses HOST:PORT, where HOST is an IPv4 address, a bracketed IPv6 address or a DNS name.
Result<HostAndPort> parse_host_and_port(std::string_view text);

/// Parses a numeric IPv4 or IPv6 address, with or without brackets.
Result<IpAddress> parse_ip_address(std::string_view text);

/// Returns at least one address for HOST:PORT. Those to which this host has a route come first; otherwise
/// IPv4 and IPv6 addresses alternate. Invalid syntax is kInvalidArgument, and a failed DNS lookup is
/// kUnavailable.
Result<std::vector<SocketAddress>> resolve_addresses(std::string_view text);

/// Returns the first result of resolve_addresses().
Result<SocketAddress> resolve_address(std::string_view text);

}  // namespace rankcast
