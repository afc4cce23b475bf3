#include "io/tcp_listener.hpp"

#include <sys/socket.h>

#include "io/native_address.hpp"

namespace rankcast {
namespace {

/// Keeps TLS handshakes below about half of a worker's time.
constexpr Duration kAcceptInterval = 2ms;
constexpr int kMaxAcceptBurst = 16;

/// Without a free descriptor, the connection stays queued, and an immediate retry would be a busy loop.
constexpr Duration kAcceptErrorDelay = 100ms;

}  // namespace

std::optional<TcpListener::AcceptedSocket> TcpListener::accept_connection(TimePoint now,
                                                                          ConnectionId connection_id) {
  if (now < accept_time_) return std::nullopt;
  NativeAddress native;
  FileDescriptor descriptor(
      ::accept4(descriptor_.get(), native.get(), &native.size_bytes, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!descriptor.is_valid()) {
    if (errno != EAGAIN && errno != ECONNABORTED) accept_time_ = now + kAcceptErrorDelay;
    return std::nullopt;
  }
  accept_time_ = std::max(accept_time_, now - (kMaxAcceptBurst * kAcceptInterval)) + kAcceptInterval;
  const SocketAddress remote = to_socket_address(native);
  connections_.add_entry(remote.ip, connection_id);
  handshakes_.add_entry(remote.ip, connection_id);
  expiry_times_[connection_id] = now + limits_.handshake_timeout;
  return AcceptedSocket{std::move(descriptor), remote};
}

void TcpListener::finish_handshake(ConnectionId connection_id, const IpAddress& address) {
  if (expiry_times_.erase(connection_id) > 0) handshakes_.remove_entry(address, connection_id);
}

void TcpListener::remove_connection(ConnectionId connection_id, const IpAddress& address) {
  finish_handshake(connection_id, address);
  connections_.remove_entry(address, connection_id);
}

std::optional<ConnectionId> TcpListener::find_excess_connection() const {
  // The oldest handshake is the least likely to complete. The newest connection has the least to lose.
  if (handshakes_.get_entry_count() > limits_.max_handshake_count)
    return *handshakes_.get_heaviest_entries().begin();
  if (connections_.get_entry_count() > limits_.max_connection_count)
    return *connections_.get_heaviest_entries().rbegin();
  return std::nullopt;
}

std::optional<ConnectionId> TcpListener::find_expired_handshake(TimePoint now) const {
  return get_expiry_time() <= now ? std::optional(expiry_times_.begin()->first) : std::nullopt;
}

}  // namespace rankcast
