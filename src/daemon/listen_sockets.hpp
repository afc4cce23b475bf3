// Opens the sockets of --listen.
#pragma once

#include "daemon/daemon_config.hpp"
#include "io/tcp_listener.hpp"

namespace rankcast {

struct ListenSockets {
  std::vector<UdpSocket> udp_sockets;      ///< One per worker.
  std::vector<TcpListener> tcp_listeners;  ///< One per worker, or none.
};

/// A router whose TCP port is in use logs an error, and serves UDP only.
Result<ListenSockets> open_listen_sockets(Role role, const DaemonConfig& config);

}  // namespace rankcast
