// Conversions between SocketAddress and the address structures of BSD sockets. The Windows platform also uses
// them.
#pragma once

#ifdef _WIN32
#include <ws2tcpip.h>
#else
#include <arpa/inet.h>
#include <netdb.h>
#endif

#include <bit>
#include <cstring>

#include "base/address.hpp"

namespace rankcast {

/// Storage for a sockaddr_in or a sockaddr_in6.
struct NativeAddress {
  sockaddr_in6 storage{};
  socklen_t size_bytes = sizeof(sockaddr_in6);

  [[nodiscard]] sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
};

inline IpAddress to_ip_address(in_addr address) { return IpAddress::from_ipv4(ntohl(address.s_addr)); }
inline IpAddress to_ip_address(const in6_addr& address) { return std::bit_cast<IpAddress>(address); }
inline in6_addr to_native_ipv6(const IpAddress& address) { return std::bit_cast<in6_addr>(address); }

inline in_addr to_native_ipv4(const IpAddress& address) {
  return std::bit_cast<std::array<in_addr, 4>>(address).back();
}

/// Returns whether `address` is :: or 0.0.0.0.
inline bool is_wildcard(const IpAddress& address) {
  return address == IpAddress{} || address == IpAddress::from_ipv4(0);
}

/// An IPv4 address becomes a sockaddr_in, which Linux also accepts as the destination on a dual-stack socket.
inline NativeAddress to_native_address(const SocketAddress& address) {
  NativeAddress native;
  if (address.ip.is_ipv4()) {
    const sockaddr_in ipv4{
        .sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = to_native_ipv4(address.ip)};
    std::memcpy(&native.storage, &ipv4, sizeof ipv4);
    native.size_bytes = sizeof ipv4;
  } else {
    native.storage = {
        .sin6_family = AF_INET6, .sin6_port = htons(address.port), .sin6_addr = to_native_ipv6(address.ip)};
  }
  return native;
}

inline SocketAddress to_socket_address(const NativeAddress& native) {
  if (native.storage.sin6_family == AF_INET6) {
    return {.ip = to_ip_address(native.storage.sin6_addr), .port = ntohs(native.storage.sin6_port)};
  }
  sockaddr_in ipv4{};
  std::memcpy(&ipv4, &native.storage, sizeof ipv4);
  return {.ip = to_ip_address(ipv4.sin_addr), .port = ntohs(ipv4.sin_port)};
}

}  // namespace rankcast
