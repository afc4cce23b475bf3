#include "base/address.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>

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
  std::array<char, INET6_ADDRSTRLEN> text{};
  return is_ipv4() ? inet_ntop(AF_INET, &bytes[kIpv4MappedPrefix.size()], text.data(), text.size())
                   : inet_ntop(AF_INET6, bytes.data(), text.data(), text.size());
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
