// The boundary between protocol logic and its drivers: the event loop and the simulator.
#pragma once

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"

namespace rankcast {

/// The UDP payload that fits the IPv6 minimum MTU of 1,280 bytes.
inline constexpr size_t kMaxDatagramBytes = 1232;

/// The most datagrams in one allocation. They fit one 64 KiB segmentation-offload send.
inline constexpr size_t kMaxBurstDatagrams = 52;

/// Collects outgoing datagrams. Delivery is not guaranteed.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  /// Returns contiguous storage for `count` datagrams of `size_bytes` each. The caller fills all of it before
  /// the next allocation and before it returns to the driver.
  virtual MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) = 0;
};

/// A protocol state machine. One thread at a time calls it, and `now` never decreases.
class Node {
 public:
  virtual ~Node() = default;

  virtual void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) = 0;

  /// Runs the timers that are due, sends, and returns the next deadline, which is at most `now` if work
  /// remains. The driver calls it at that deadline, and after each batch of datagrams, executor completions
  /// or other calls into the node.
  virtual TimePoint poll(TimePoint now, DatagramSink& sink) = 0;

  /// If the next deadline is at most this far away, the driver may leave all input queued until then, which
  /// saves a wake-up per datagram.
  [[nodiscard]] virtual Duration get_max_input_delay(TimePoint /*now*/) const { return {}; }
};

}  // namespace rankcast
