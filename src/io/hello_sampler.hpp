// Lets the kernel drop a random part of the clients' Hellos during a storm. A new console sends about 25
// copies, and reading them would cost a worker as much as the handshakes. See journal/handshake-storm.md.
#pragma once

#include "io/receive_batch.hpp"

namespace rankcast {

class HelloSampler {
 public:
  void count_messages(std::span<const ReceivedMessage> messages);

  /// Call it frequently. Returns whether get_divisor() has changed.
  bool update_divisor(TimePoint now);

  /// One in this many Hellos should pass. It is 1, 2 or 4.
  [[nodiscard]] uint32_t get_divisor() const { return divisor_; }

  /// Replaces the filter of the socket. If the kernel refuses that, the previous divisor applies again.
  void update_filter(TimePoint now, int descriptor);

 private:
  TimePoint sample_start_time_;
  size_t hello_count_ = 0;  // That have passed since then.
  uint32_t divisor_ = 1;
};

/// Makes a UDP socket accept one in `divisor` Hellos of clients, and all other datagrams. `divisor` is a
/// power of 2. Returns false if the kernel refuses the filter.
bool set_hello_filter(int descriptor, uint32_t divisor);

}  // namespace rankcast
