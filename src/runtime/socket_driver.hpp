// The non-blocking sockets of a platform. One thread at a time uses a driver and its sockets.
#pragma once

#include <memory>

#include "base/node.hpp"
#include "base/result.hpp"

namespace rankcast {

/// The local end of a socket.
struct LocalLink {
  IpAddress source_address;    ///< A wildcard lets the kernel choose.
  std::string interface_name;  ///< Empty lets the kernel choose.
};

struct ReceivedDatagram {
  SocketAddress source;
  ByteSpan bytes;
  EcnCodepoint ecn = EcnCodepoint::kNotEct;  ///< Also if the platform does not report it.
};

class DatagramSocket {
 public:
  virtual ~DatagramSocket() = default;

  /// Drops the datagram on any error.
  virtual void send_datagram(const SocketAddress& destination, ByteSpan datagram) = 0;

  /// Returns a prefix of `buffer`, or nullopt if nothing is queued. It skips ICMP errors. A datagram that
  /// exceeds the buffer is skipped or truncated.
  virtual std::optional<ReceivedDatagram> receive_datagram(MutableByteSpan buffer) = 0;
};

/// Both transfers return their byte count. It is 0 if they would block, also while the socket connects, and
/// nullopt once the connection has failed or ended. They raise no signal.
class StreamSocket {
 public:
  virtual ~StreamSocket() = default;
  virtual std::optional<size_t> send_bytes(ByteSpan bytes) = 0;
  virtual std::optional<size_t> receive_bytes(MutableByteSpan buffer) = 0;

  /// Sets whether a wait must end when the socket accepts more bytes.
  virtual void watch_output(bool is_watched) = 0;
};

/// It outlives its sockets.
class SocketDriver {
 public:
  virtual ~SocketDriver() = default;

  /// Binds an ephemeral UDP port. With the source address ::, it serves IPv4 and, if available, IPv6. An
  /// unknown interface is ErrorCode::kInvalidArgument.
  virtual Result<std::unique_ptr<DatagramSocket>> open_datagram_socket(const LocalLink& link) = 0;

  /// Starts a TCP connection without Nagle's algorithm. Returns nullptr if that fails at once.
  virtual std::unique_ptr<StreamSocket> connect_stream_socket(const LocalLink& link,
                                                              const SocketAddress& remote,
                                                              SegmentSize segment_size) = 0;

  /// Blocks until a socket has unread input, has connected or failed, or has watched output space, but for at
  /// most `timeout`. It may return early.
  virtual void wait_for_sockets(Duration timeout) = 0;

  /// Thread-safe. Ends the current wait, or else the next one.
  virtual void interrupt_wait() = 0;
};

}  // namespace rankcast
