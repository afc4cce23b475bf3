#include "io/tcp_listener.hpp"

#include <openssl/ssl3.h>
#include <poll.h>
#include <sys/socket.h>

#include "io/native_address.hpp"

namespace rankcast {
namespace {

/// Keeps TLS handshakes below about half of a worker's time.
constexpr Duration kAcceptInterval = 2ms;
constexpr int kMaxAcceptBurst = 16;

/// Without a free descriptor, the connection stays queued, and an immediate retry would be a busy loop.
constexpr Duration kAcceptErrorDelay = 100ms;

/// Abandoned connections cost no handshake, and many more of them fit the same time.
constexpr Duration kDiscardInterval = 10us;

/// A client of the plaintext endpoint may close its direction after the request, but a TLS client may not.
bool is_abandoned(const FileDescriptor& descriptor) {
  pollfd event{.fd = descriptor.get(), .events = POLLRDHUP};
  if (::poll(&event, 1, 0) <= 0) return false;
  uint8_t first_byte = 0;
  return ::recv(descriptor.get(), &first_byte, 1, MSG_PEEK) <= 0 || first_byte == SSL3_RT_HANDSHAKE;
}

}  // namespace

std::optional<TcpListener::AcceptedSocket> TcpListener::accept_connection(TimePoint now,
                                                                          ConnectionId connection_id) {
  while (now >= accept_time_) {
    NativeAddress native;
    FileDescriptor descriptor(
        ::accept4(descriptor_.get(), native.get(), &native.size_bytes, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!descriptor.is_valid()) {
      if (errno != EAGAIN && errno != ECONNABORTED) accept_time_ = now + kAcceptErrorDelay;
      break;
    }
    const bool is_discarded = is_abandoned(descriptor);
    accept_time_ = std::max(accept_time_, now - (kMaxAcceptBurst * kAcceptInterval)) +
                   (is_discarded ? kDiscardInterval : kAcceptInterval);
    if (is_discarded) continue;
    const SocketAddress remote = to_socket_address(native);
    connections_.add_entry(remote.ip, connection_id);
    handshakes_.add_entry(remote.ip, connection_id);
    expiry_times_[connection_id] = now + limits_.handshake_timeout;
    return AcceptedSocket{std::move(descriptor), remote};
  }
  return std::nullopt;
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
