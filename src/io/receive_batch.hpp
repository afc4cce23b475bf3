// Receives many datagrams per system call, and splits those that the kernel has coalesced (GRO).
// One thread owns a batch, and can use it for any number of sockets.
#pragma once

#include <sys/socket.h>

#include <memory>

#include "base/node.hpp"
#include "io/native_address.hpp"

namespace rankcast {

struct ReceiveCounters {
  uint64_t datagrams = 0;
  uint64_t bytes = 0;
  uint64_t system_calls = 0;
};

/// Consecutive datagrams of one path and ECN codepoint. Only the last can be shorter than `datagram_bytes`.
struct ReceivedMessage {
  NetworkPath path;
  ByteSpan bytes;
  size_t datagram_bytes = 0;
  std::optional<std::chrono::system_clock::time_point> kernel_time;  ///< Of its arrival. qemu-user has none.

  [[nodiscard]] size_t get_datagram_count() const {
    return (bytes.size() + datagram_bytes - 1) / datagram_bytes;
  }

  template <std::invocable<ByteSpan> Visitor>
  void visit_datagrams(const Visitor& visitor) const {
    for (size_t offset = 0; offset < bytes.size(); offset += datagram_bytes) {
      visitor(bytes.subspan(offset, std::min(datagram_bytes, bytes.size() - offset)));
    }
  }
};

class ReceiveBatch {
 public:
  static constexpr size_t kMaxMessageCount = 32;
  static constexpr size_t kMaxMessageBytes = 65'536;

  ReceiveBatch();
  ReceiveBatch(const ReceiveBatch&) = delete;
  ReceiveBatch& operator=(const ReceiveBatch&) = delete;

  /// Makes one non-blocking system call. The messages are valid until the next call.
  std::span<const ReceivedMessage> receive_messages(int descriptor, uint16_t socket_index);

  /// Makes the next call put its first message into `buffer`, which has at least kMaxMessageBytes. That saves
  /// a copy if the message must outlive the call.
  void set_first_buffer(MutableByteSpan buffer) {
    header_storage_[0].payload = {buffer.data(), buffer.size()};
  }

  /// Returns whether the last call has emptied the socket's queue.
  [[nodiscard]] bool is_socket_drained() const { return is_socket_drained_; }

  [[nodiscard]] const ReceiveCounters& get_counters() const { return counters_; }

 private:
  /// The largest coalesced message, plus an offset that maps the starts of the buffers to different cache
  /// sets.
  static constexpr size_t kBufferBytes = kMaxMessageBytes + 320;

  static constexpr size_t kControlBytes =
      CMSG_SPACE(sizeof(in6_pktinfo)) + (2 * CMSG_SPACE(sizeof(int))) + CMSG_SPACE(sizeof(timespec));

  using Buffers = std::array<std::array<uint8_t, kBufferBytes>, kMaxMessageCount>;

  /// What an mmsghdr points to.
  struct HeaderStorage {
    NativeAddress source;
    iovec payload{};
    alignas(cmsghdr) std::array<uint8_t, kControlBytes> control{};
  };

  void reset_header(size_t index);
  ReceivedMessage parse_message(size_t index, uint16_t socket_index);

  /// Not initialized, so that only the pages that the kernel fills become resident.
  std::unique_ptr<Buffers> buffers_ = std::make_unique_for_overwrite<Buffers>();
  std::array<HeaderStorage, kMaxMessageCount> header_storage_;
  std::array<mmsghdr, kMaxMessageCount> headers_{};
  std::array<ReceivedMessage, kMaxMessageCount> messages_;
  size_t message_limit_ = kMaxMessageCount;
  bool is_socket_drained_ = true;
  ReceiveCounters counters_;
};

}  // namespace rankcast
