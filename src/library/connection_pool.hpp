// The idle connections of a Client. It is thread-safe.
#pragma once

#include "library/connection.hpp"

namespace rankcast::client {

class ConnectionPool {
 public:
  /// Outlasts the pauses between a launcher's fetches, and frees the routers' sessions soon after the last.
  static constexpr Duration kKeepAliveTime = 30s;

  /// Returns an idle connection that has exactly these paths and this Options::proxy, or a new one.
  std::unique_ptr<Connection> take_connection(const std::vector<Path>& paths,
                                              const std::string& proxy_option);

  /// Keeps the connection of a finished fetch if it is still open.
  void return_connection(std::unique_ptr<Connection> connection);

 private:
  std::mutex mutex_;
  std::vector<std::unique_ptr<Connection>> connections_;  // The most recently used is first.
};

}  // namespace rankcast::client
