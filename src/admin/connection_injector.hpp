// Passes connections that another listener has accepted to an HTTP server. libevent 2.1 serves only what it
// has accepted itself, so each connection replaces the descriptor of a local placeholder connection.
#pragma once

#include <event2/bufferevent.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <deque>
#include <mutex>

#include "io/file_descriptor.hpp"

namespace rankcast {

class ConnectionInjector {
 public:
  /// `listener_descriptor` is the Unix socket on which the server listens.
  explicit ConnectionInjector(int listener_descriptor);

  /// Thread-safe. Closes `connection` if the server has a backlog.
  void inject_connection(FileDescriptor connection);

  /// Call it for each connection that the server has accepted, before the server reads from it.
  void replace_placeholder(bufferevent& placeholder);

 private:
  sockaddr_un address_{};
  socklen_t address_size_bytes_ = sizeof address_;
  std::mutex mutex_;
  std::deque<FileDescriptor> connections_;
};

}  // namespace rankcast
