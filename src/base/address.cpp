#include "base/address.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/serialization.hpp"

namespace rankcast {
namespace {

constexpr std::array<uint8_t, 12> kIpv4MappedPrefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF};

}  // namespace

IpAddress IpAddress::from_ipv4(uint32_t value) {
  IpAddress address;
  std::ranges::copy(kIpv4MappedPrefix, address.bytes.begin());
  store_big_endian(&address.bytes[kIpv4MappedPrefix.size()], value, sizeof value);
  return address;
}

bool IpAddress::is_ipv4() const {
  return std::equal(kIpv4MappedPrefix.begin(), kIpv4MappedPrefix.end(), bytes.begin());
}

std::string IpAddress::to_string() const {
  if (is_ipv4()) return fmt::format("{}.{}.{}.{}", bytes[12], bytes[13], bytes[14], bytes[15]);
  // RFC 5952: "::" replaces the first of the longest runs of at least two zero groups.
  std::array<uint64_t, 8> groups{};
  size_t gap_length = 0;
  size_t gap_end = 0;
  for (size_t index = 0, run_length = 0; index < groups.size(); ++index) {
    groups[index] = load_big_endian(&bytes[2 * index], 2);
    run_length = groups[index] == 0 ? run_length + 1 : 0;
    if (run_length <= gap_length) continue;
    gap_length = run_length;
    gap_end = index + 1;
  }
  if (gap_length < 2) return fmt::format("{:x}", fmt::join(groups, ":"));
  return fmt::format("{:x}::{:x}", fmt::join(std::span(groups).first(gap_end - gap_length), ":"),
                     fmt::join(std::span(groups).subspan(gap_end), ":"));
}

IpAddress get_quota_address(IpAddress address) {
  if (!address.is_ipv4()) std::fill(address.bytes.begin() + 8, address.bytes.end(), 0);
  return address;
}

std::array<IpAddress, 3> list_quota_prefixes(const IpAddress& address) {
  std::array<IpAddress, 3> prefixes;
  prefixes.fill(get_quota_address(address));
  if (address.is_ipv4()) {
    prefixes[0].bytes[15] = 0;
    prefixes[1].bytes[15] &= 0xF0;
  } else {
    prefixes[0].bytes[6] = prefixes[0].bytes[7] = prefixes[1].bytes[7] = 0;
  }
  return prefixes;
}

std::string SocketAddress::to_string() const {
  return ip.is_ipv4() ? fmt::format("{}:{}", ip.to_string(), port)
                      : fmt::format("[{}]:{}", ip.to_string(), port);
}

}  // namespace rankcast
