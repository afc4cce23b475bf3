#include "discovery/ip_prefix.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace rankcast {
namespace {

enum class AddressScope : uint8_t { kUnusable, kHost, kPrivate, kGlobal };

AddressScope get_address_scope(const IpAddress& address) {
  using enum AddressScope;
  static const auto kRanges = std::to_array<std::pair<IpPrefix, AddressScope>>({
      {IpPrefix::from_ipv4(0x00000000, 8), kUnusable},   // Unspecified.
      {IpPrefix::from_ipv4(0xA9FE0000, 16), kUnusable},  // Link-local.
      {IpPrefix::from_ipv4(0xE0000000, 3), kUnusable},   // Multicast and broadcast.
      {IpPrefix::from_ipv4(0x7F000000, 8), kHost},
      {IpPrefix::from_ipv4(0x0A000000, 8), kPrivate},
      {IpPrefix::from_ipv4(0xAC100000, 12), kPrivate},
      {IpPrefix::from_ipv4(0xC0A80000, 16), kPrivate},
      {{{}, kMaxIpPrefixLength}, kUnusable},  // Unspecified.
      {{{{0xFE, 0x80}}, 10}, kUnusable},      // Link-local.
      {{{{0xFF}}, 8}, kUnusable},             // Multicast.
      {{{}, kMaxIpPrefixLength - 1}, kHost},
      {{{{0xFC}}, 7}, kPrivate},
  });
  const auto* range =
      std::ranges::find_if(kRanges, [&](const auto& entry) { return entry.first.contains_address(address); });
  return range == kRanges.end() ? kGlobal : range->second;
}

}  // namespace

IpPrefix IpPrefix::from_address(IpAddress address, uint8_t length) {
  int remaining_bits = length;
  for (uint8_t& byte : address.bytes) {
    byte &= static_cast<uint8_t>(0xFF00U >> std::clamp(remaining_bits, 0, 8));
    remaining_bits -= 8;
  }
  return {address, length};
}

IpPrefix IpPrefix::from_ipv4(uint32_t value, uint8_t length) {
  return from_address(IpAddress::from_ipv4(value), kIpv4MappedPrefixLength + length);
}

std::string IpPrefix::to_string() const {
  return fmt::format("{}/{}", address.to_string(),
                     length - (address.is_ipv4() ? kIpv4MappedPrefixLength : 0));
}

int find_longest_match(const std::vector<IpPrefix>& prefixes, const IpAddress& address) {
  int length = -1;
  for (const IpPrefix& prefix : prefixes) {
    if (prefix.address.is_ipv4() == address.is_ipv4() && prefix.contains_address(address))
      length = std::max<int>(length, prefix.length);
  }
  return length;
}

bool is_referable_address(const SocketAddress& target, const IpAddress& referrer) {
  const AddressScope scope = get_address_scope(target.ip);
  const AddressScope referrer_scope = get_address_scope(referrer);
  return target.port != 0 &&
         scope >= (referrer_scope == AddressScope::kUnusable ? AddressScope::kPrivate : referrer_scope);
}

}  // namespace rankcast
