// Carries the outgoing TCP connections of one loop through a proxy. The thread of that loop calls it.
#pragma once

#include <functional>

#include "runtime/socket_driver.hpp"

namespace rankcast {

class ConnectionProxy {
 public:
  /// Returns nullptr if the connection fails at once.
  using SocketConnector = std::function<std::unique_ptr<StreamSocket>(const SocketAddress&)>;

  virtual ~ConnectionProxy() = default;

  /// `host` is the DNS name of `remote`, or empty.
  [[nodiscard]] virtual bool is_used_for(const SocketAddress& remote, const std::string& host) const = 0;

  /// Returns a socket whose bytes reach `path.remote`, or nullptr if the attempt is not made or fails at
  /// once. The proxy outlives the socket.
  virtual std::unique_ptr<StreamSocket> open_tunnel(TimePoint now, const NetworkPath& path,
                                                    const std::string& host,
                                                    const SocketConnector& connect_socket) = 0;
};

}  // namespace rankcast
