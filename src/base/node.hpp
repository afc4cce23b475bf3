// The boundary between protocol logic and its drivers: the event loop and the simulator.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"

namespace rankcast {

/// The UDP payload that fits the IPv6 minimum MTU of 1,280 bytes.
inline constexpr size_t kMaxDatagramBytes = 1232;

/// The most datagrams in one allocation. They fit one 64 KiB segmentation-offload send.
inline constexpr size_t kMaxBurstDatagrams = 52;

inline constexpr size_t kMaxConnectionBacklogBytes = size_t{192} << 10;

/// kMinimum costs more headers, and crosses a path that silently drops large packets.
enum class SegmentSize : uint8_t { kDefault, kMinimum };

struct ConnectionEvent {
  enum class Kind : uint8_t {
    kWritable,  ///< get_writable_bytes() has returned 0, and is now positive.
    kClosed,    ///< The connection has failed, or the neighbor has closed it.
  };

  ConnectionId connection_id{};
  Kind kind = Kind::kClosed;
};

/// The TCP connections of a driver. Each delivers datagrams of at most kMaxDatagramBytes reliably and in
/// order. They pass through DatagramSink and Node::handle_datagram(), with a NetworkPath that names the
/// connection. A node learns of an incoming connection by its first datagram.
class ConnectionDriver {
 public:
  virtual ~ConnectionDriver() = default;

  /// Connects to `path.remote` over the link of `path.socket_index`. Datagrams may be sent at once.
  virtual ConnectionId open_connection(const NetworkPath& path, SegmentSize segment_size) = 0;

  /// Sends a SYN to `path.remote`, and abandons the handshake. The probes must share a few source ports,
  /// because a gateway tracks each port for minutes. A driver that cannot choose them sends nothing.
  virtual void send_syn_probe(const NetworkPath& /*path*/) {}

  /// Returns whether the neighbor has answered the SYN of the connection, which is still open.
  virtual bool is_connected(ConnectionId /*connection_id*/) { return false; }

  /// The datagrams that the connection has not delivered yet can be lost. It may be closed already.
  virtual void close_connection(ConnectionId connection_id) = 0;

  /// Returns how much the connection can send without a long queue. The driver accepts more, but closes a
  /// connection whose queue exceeds kMaxConnectionBacklogBytes.
  virtual size_t get_writable_bytes(ConnectionId connection_id) = 0;

  /// Returns the events since the last call. The driver polls the node after each event.
  virtual std::vector<ConnectionEvent> take_events() = 0;
};

class SendQueues;

/// Collects outgoing datagrams. Delivery over UDP is not guaranteed.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  /// Returns storage for `count` datagrams of `size_bytes` each. The caller fills all of them before the next
  /// allocation and before it returns to the driver.
  virtual MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) = 0;

  /// Returns the distance between the starts of two UDP datagrams of one allocation. A transmit ring needs
  /// headroom before each, for the Ethernet, IP and UDP headers. The datagrams of a TCP path are contiguous.
  [[nodiscard]] virtual size_t get_stride_bytes(size_t size_bytes) const { return size_bytes; }

  /// While the transmit queue is full, a node defers its bulk traffic, and the driver polls it again once
  /// there is room. A blocked sink still accepts one burst.
  [[nodiscard]] virtual bool is_blocked() const { return false; }

  void send_datagram(const NetworkPath& path, ByteSpan datagram) {
    std::ranges::copy(datagram, allocate_datagrams(path, datagram.size(), 1).begin());
  }

  /// Opens a socket with the IP address of socket 0 and an unused port, in place of `replaced_index` if that
  /// is set. Returns its NetworkPath::socket_index, or nullopt if the driver cannot open one.
  virtual std::optional<uint16_t> open_alternate_socket(std::optional<uint16_t> /*replaced_index*/) {
    return std::nullopt;
  }

  /// Returns nullptr if the driver has no TCP.
  virtual ConnectionDriver* get_connections() { return nullptr; }

  /// Returns nullptr if the driver has no threads for sending.
  virtual SendQueues* get_send_queues() { return nullptr; }
};

/// States that a datagram has a valid tag as the given Data packet of the given session.
struct VerifiedTag {
  uint64_t session_number = 0;  ///< 0 states nothing, so the node checks the datagram itself.
  uint64_t sequence_number = 0;
};

/// A snapshot of a node's keys. It shares no state with the node, so any one thread can use it.
class TagVerifier {
 public:
  virtual ~TagVerifier() = default;
  virtual VerifiedTag verify_tag(ByteSpan datagram) = 0;
};

/// A protocol state machine. One thread at a time calls it, and `now` never decreases.
class Node {
 public:
  virtual ~Node() = default;

  virtual void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) = 0;

  /// Returns a verifier for the present sessions, or nullptr.
  [[nodiscard]] virtual std::unique_ptr<TagVerifier> make_tag_verifier() const { return nullptr; }

  /// Has the effect of handle_datagram(). `tag` is what one of this node's verifiers returned for `datagram`.
  virtual void handle_verified_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram,
                                        VerifiedTag /*tag*/) {
    handle_datagram(now, path, datagram);
  }

  /// A hint that handle_datagram() follows for each of `datagrams`, of which only the headers count.
  virtual void prefetch_input(std::span<const ByteSpan> /*datagrams*/) {}

  /// Runs the timers that are due, sends, and returns the next deadline, which is at most `now` if work
  /// remains. The driver calls it at that deadline, and after each batch of datagrams, executor completions
  /// or other calls into the node.
  virtual TimePoint poll(TimePoint now, DatagramSink& sink) = 0;

  /// The driver may leave input queued for this long, which saves a wake-up per datagram. handle_datagram()
  /// still gets the arrival time of each UDP datagram.
  [[nodiscard]] virtual Duration get_max_input_delay() const { return {}; }
};

}  // namespace rankcast
