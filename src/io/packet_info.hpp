// Conversions between NetworkPath::local and IPV6_PKTINFO.
//
// A reply from a link-local address needs the index of its interface. Bytes 4 to 7 of such an address are
// zero (RFC 4291, 2.5.6), so they carry the index from the request to the reply.
#pragma once

#include "io/native_address.hpp"

namespace rankcast {

inline IpAddress to_local_address(in6_pktinfo info) {
  if (IN6_IS_ADDR_LINKLOCAL(&info.ipi6_addr)) info.ipi6_addr.s6_addr32[1] = info.ipi6_ifindex;
  return to_ip_address(info.ipi6_addr);
}

inline in6_pktinfo to_packet_info(const IpAddress& local_address) {
  in6_pktinfo info{.ipi6_addr = to_native_ipv6(local_address)};
  if (IN6_IS_ADDR_LINKLOCAL(&info.ipi6_addr)) std::swap(info.ipi6_addr.s6_addr32[1], info.ipi6_ifindex);
  return info;
}

}  // namespace rankcast
