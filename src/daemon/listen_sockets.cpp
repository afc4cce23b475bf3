#include "daemon/listen_sockets.hpp"

#include <spdlog/spdlog.h>

#include "io/native_address.hpp"
#include "io/system.hpp"
#include "io/tcp_socket.hpp"

namespace rankcast {
namespace {

/// With port 0, the number that the kernel assigns for UDP can be in use for TCP.
constexpr int kMaxPortAttempts = 16;

/// For the workers, the disk cache and the admin endpoint.
constexpr size_t kReservedDescriptorCount = 1024;

size_t fit_connection_count(size_t requested_count) {
  const size_t descriptor_count = reserve_descriptors(requested_count + kReservedDescriptorCount);
  const size_t count = descriptor_count - std::min(descriptor_count / 2, kReservedDescriptorCount);
  if (count >= requested_count) return requested_count;
  spdlog::info("using {} of --max-tcp-connections ({}), because ulimit -n is {}", count, requested_count,
               descriptor_count);
  return count;
}

std::vector<TcpListener> make_tcp_listeners(std::vector<FileDescriptor> descriptors,
                                            size_t max_connection_count) {
  const TcpListenerLimits limits{.max_connection_count = std::max<size_t>(
                                     1, fit_connection_count(max_connection_count) / descriptors.size())};
  std::vector<TcpListener> listeners;
  for (FileDescriptor& descriptor : descriptors) {
    if (const Result<> result = enable_bbr(descriptor.get()); !result && listeners.empty())
      spdlog::warn(result.error().message);
    listeners.emplace_back(std::move(descriptor), limits);
  }
  return listeners;
}

Result<std::vector<FileDescriptor>> open_tcp_sockets(const SocketAddress& address,
                                                     const DaemonConfig& config) {
  const std::optional<SocketAddress>& admin = config.admin_address;
  if (admin && admin->port == address.port && admin->ip != address.ip &&
      (is_wildcard(admin->ip) || is_wildcard(address.ip)))
    return make_error(
        ErrorCode::kIo,
        "--admin occupies TCP port {} of --listen; give it another port, or exactly the same address",
        address.port);
  return open_tcp_listeners(address, count_router_workers(config));
}

}  // namespace

Result<ListenSockets> open_listen_sockets(Role role, const DaemonConfig& config) {
  const size_t worker_count = role == Role::kRouter ? count_router_workers(config) : 1;
  for (int attempt = 1;; ++attempt) {
    auto udp_sockets = UdpSocket::open_group(config.socket, worker_count, kSteeringByteOffset,
                                             has_dedicated_forwarder(config) ? 1 : 0);
    // An address can be assigned later, and systemd does not restart a daemon after kInvalidArgument.
    if (!udp_sockets) return make_error(ErrorCode::kIo, "{}", udp_sockets.error().message);
    ListenSockets sockets{.udp_sockets = std::move(*udp_sockets)};
    if (role != Role::kRouter || config.max_tcp_connections == 0) return sockets;

    auto descriptors = open_tcp_sockets(sockets.udp_sockets.front().get_local_address(), config);
    if (descriptors) {
      sockets.tcp_listeners = make_tcp_listeners(std::move(*descriptors), config.max_tcp_connections);
      return sockets;
    }
    if (config.socket.local_address.port != 0 || attempt == kMaxPortAttempts) {
      spdlog::error("{}; clients whose network blocks UDP cannot use this router",
                    descriptors.error().message);
      return sockets;
    }
  }
}

}  // namespace rankcast
