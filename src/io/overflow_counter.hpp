// Counts the datagrams that a socket has dropped because its receive buffer was full.
#pragma once

#include <utility>

#include "io/receive_batch.hpp"
#include "io/udp_socket.hpp"

namespace rankcast {

/// The kernel counts a coalesced message as one drop, and does not report its size. This scales its count by
/// the mean size of the messages that were received around the same time.
class OverflowCounter {
 public:
  void count_messages(const UdpSocket& socket, std::span<const ReceivedMessage> messages) {
    if (message_count_ >= kSampleMessageCount) {
      update_drop_count(socket);
      message_count_ /= 2;
      datagram_count_ /= 2;
    }
    message_count_ += messages.size();
    for (const ReceivedMessage& message : messages) datagram_count_ += message.get_datagram_count();
  }

  /// Returns the total number of dropped datagrams.
  uint64_t update_drop_count(const UdpSocket& socket) {
    const auto kernel_count = static_cast<uint32_t>(socket.get_overflow_count());  // It wraps at 32 bits.
    const uint64_t new_count = kernel_count - std::exchange(kernel_count_, kernel_count);
    drop_count_ += std::max(new_count, new_count * datagram_count_ / std::max<uint64_t>(message_count_, 1));
    return drop_count_;
  }

 private:
  static constexpr uint64_t kSampleMessageCount = 1024;

  uint64_t message_count_ = 0;
  uint64_t datagram_count_ = 0;
  uint64_t drop_count_ = 0;
  uint32_t kernel_count_ = 0;
};

}  // namespace rankcast
