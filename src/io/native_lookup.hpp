// The address functions of a Platform with BSD sockets. The Windows platform also uses them.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/result.hpp"
#include "io/native_address.hpp"

namespace rankcast {

inline std::optional<IpAddress> parse_native_address(const std::string& text) {
  if (in_addr ipv4{}; ::inet_pton(AF_INET, text.c_str(), &ipv4) == 1) return to_ip_address(ipv4);
  if (in6_addr ipv6{}; ::inet_pton(AF_INET6, text.c_str(), &ipv6) == 1) return to_ip_address(ipv6);
  return std::nullopt;
}

/// `describe_status` converts a result of getaddrinfo() to text.
Result<std::vector<IpAddress>> look_up_native_addresses(const std::string& host,
                                                        const auto& describe_status) {
  const addrinfo hints{.ai_family = AF_UNSPEC, .ai_socktype = SOCK_DGRAM};
  addrinfo* first_entry = nullptr;
  if (const int status = ::getaddrinfo(host.c_str(), nullptr, &hints, &first_entry); status != 0)
    return make_error(ErrorCode::kUnavailable, "cannot resolve {}: {}", host, describe_status(status));
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> entries(first_entry, ::freeaddrinfo);
  std::vector<IpAddress> addresses;
  for (const addrinfo* entry = entries.get(); entry != nullptr; entry = entry->ai_next) {
    NativeAddress native;
    std::memcpy(&native.storage, entry->ai_addr, std::min<size_t>(entry->ai_addrlen, sizeof native.storage));
    addresses.push_back(to_socket_address(native).ip);
  }
  return addresses;
}

}  // namespace rankcast
