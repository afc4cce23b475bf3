#include "config/address_probe.hpp"

#include <poll.h>

#include "face/secure/handshake.hpp"
#include "io/native_address.hpp"
#include "io/system.hpp"
#include "io/udp_socket.hpp"
#include "runtime/address_resolution.hpp"

namespace rankcast {
namespace {

constexpr Duration kProbeTimeout = 1s;
constexpr std::chrono::milliseconds kProbeInterval = 50ms;

/// Returns the first of `addresses` from which a datagram arrives within kProbeInterval.
std::optional<SocketAddress> wait_for_reply(int descriptor, const std::vector<SocketAddress>& addresses) {
  const TimePoint deadline = get_current_time() + kProbeInterval;
  pollfd event{.fd = descriptor, .events = POLLIN};
  while (get_current_time() < deadline && ::poll(&event, 1, kProbeInterval.count()) > 0) {
    NativeAddress source;
    if (::recvfrom(descriptor, nullptr, 0, 0, source.get(), &source.size_bytes) < 0) continue;
    if (std::ranges::count(addresses, to_socket_address(source)) > 0) return to_socket_address(source);
  }
  return std::nullopt;
}

}  // namespace

std::optional<SocketAddress> find_responding_address(const std::vector<SocketAddress>& addresses,
                                                     const ProbeOptions& options) {
  const Result<UdpSocket> socket = UdpSocket::open({.local_address = {options.local_ip}});
  if (!socket) return std::nullopt;
  SecureRandom random(generate_random_seed());
  const Bytes hello = encode_hello(make_hello(Role::kClient, {}, random));
  const TimePoint alternates_time = get_current_time() + options.attempt_delay;
  for (TimePoint now = get_current_time(); now < alternates_time + kProbeTimeout; now = get_current_time()) {
    for (const SocketAddress& address : addresses) {
      NativeAddress native = to_native_address(address);
      ::sendto(socket->get_descriptor(), hello.data(), hello.size(), 0, native.get(), native.size_bytes);
      if (now < alternates_time) break;
    }
    if (const auto address = wait_for_reply(socket->get_descriptor(), addresses)) return address;
  }
  return std::nullopt;
}

Result<SocketAddress> resolve_daemon_address(std::string_view text) {
  return resolve_addresses(text).map([](const std::vector<SocketAddress>& addresses) {
    return addresses.size() == 1 ? addresses[0]
                                 : find_responding_address(addresses, {}).value_or(addresses[0]);
  });
}

}  // namespace rankcast
