#include "admin/connection_injector.hpp"

#include <event2/event.h>
#include <fcntl.h>

namespace rankcast {
namespace {

constexpr size_t kMaxQueuedConnections = 16;

}  // namespace

ConnectionInjector::ConnectionInjector(int listener_descriptor) {
  throw_if_failed(
      ::getsockname(listener_descriptor, reinterpret_cast<sockaddr*>(&address_), &address_size_bytes_),
      "getsockname");
}

void ConnectionInjector::inject_connection(FileDescriptor connection) {
  const std::scoped_lock lock(mutex_);
  if (connections_.size() == kMaxQueuedConnections) return;
  const FileDescriptor placeholder(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (::connect(placeholder.get(), reinterpret_cast<sockaddr*>(&address_), address_size_bytes_) == 0)
    connections_.push_back(std::move(connection));
}

void ConnectionInjector::replace_placeholder(bufferevent& placeholder) {
  const std::scoped_lock lock(mutex_);
  if (connections_.empty()) return;
  // epoll watches the socket, not the number of its descriptor.
  const short events = bufferevent_get_enabled(&placeholder);
  bufferevent_disable(&placeholder, events);
  ::dup3(connections_.front().get(), bufferevent_getfd(&placeholder), O_CLOEXEC);
  bufferevent_enable(&placeholder, events);
  connections_.pop_front();
}

}  // namespace rankcast
