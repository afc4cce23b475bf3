// Accepts the connections of one worker, and bounds their number, their handshakes and their rate.
#pragma once

#include <optional>

#include "base/address_usage_table.hpp"
#include "base/time.hpp"
#include "io/file_descriptor.hpp"

namespace rankcast {

struct TcpListenerLimits {
  size_t max_connection_count = 1000;

  /// Connections that have sent no datagram yet. OpenSSL can hold 200 KiB for each.
  size_t max_handshake_count = 512;
  Duration handshake_timeout = 10s;
};

class TcpListener {
 public:
  struct AcceptedSocket {
    FileDescriptor descriptor;
    SocketAddress remote;
  };

  TcpListener(FileDescriptor descriptor, const TcpListenerLimits& limits)
      : descriptor_(std::move(descriptor)), limits_(limits) {}

  /// Returns a waiting connection, which then counts as `connection_id` until remove_connection(). It
  /// discards the connections that their clients have closed in the queue.
  std::optional<AcceptedSocket> accept_connection(TimePoint now, ConnectionId connection_id);
  void finish_handshake(ConnectionId connection_id, const IpAddress& address);
  void remove_connection(ConnectionId connection_id, const IpAddress& address);

  /// While a limit is exceeded, returns a connection of the address that has the most.
  [[nodiscard]] std::optional<ConnectionId> find_excess_connection() const;
  [[nodiscard]] std::optional<ConnectionId> find_expired_handshake(TimePoint now) const;

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  /// Before this time, connections stay in the kernel's queue.
  [[nodiscard]] TimePoint get_accept_time() const { return accept_time_; }
  [[nodiscard]] TimePoint get_expiry_time() const {
    return expiry_times_.empty() ? kNoDeadline : expiry_times_.begin()->second;
  }

 private:
  FileDescriptor descriptor_;
  TcpListenerLimits limits_;
  AddressUsageTable<ConnectionId> connections_;
  AddressUsageTable<ConnectionId> handshakes_;
  std::map<ConnectionId, TimePoint> expiry_times_;  ///< Of the handshakes.
  TimePoint accept_time_;
};

}  // namespace rankcast
