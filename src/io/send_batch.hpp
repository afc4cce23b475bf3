// Collects outgoing datagrams, and sends them with few system calls: one sendmmsg() for many paths, and one
// segmentation-offload (GSO) message for consecutive datagrams of one path. One thread owns a batch.
#pragma once

#include <sys/socket.h>

#include <functional>

#include "base/node.hpp"
#include "io/native_address.hpp"

namespace rankcast {

struct SendCounters {
  uint64_t datagrams = 0;
  uint64_t bytes = 0;
  uint64_t system_calls = 0;
  uint64_t buffer_full_drops = 0;  ///< The socket buffer was full. Linux hides the drops of interface queues.
  uint64_t error_drops = 0;        ///< No route, an interface that is down, a firewall, or a closed socket.
  uint64_t segmentation_fallbacks = 0;  ///< Messages that the kernel accepted only as single datagrams.

  void add_counters(const SendCounters& other) {
    datagrams += other.datagrams;
    bytes += other.bytes;
    system_calls += other.system_calls;
    buffer_full_drops += other.buffer_full_drops;
    error_drops += other.error_drops;
    segmentation_fallbacks += other.segmentation_fallbacks;
  }
};

/// Has the contract of sendmmsg(): returns the number of messages sent, or -1 with errno set.
using SendFunction = std::function<int(int descriptor, std::span<mmsghdr> messages)>;

int send_to_kernel(int descriptor, std::span<mmsghdr> messages);

class SendBatch final : public DatagramSink {
 public:
  explicit SendBatch(SendFunction send_messages = send_to_kernel);

  /// Associates a NetworkPath::socket_index with a non-blocking UDP socket, or with none if `descriptor` is
  /// -1.
  void set_socket(uint16_t socket_index, int descriptor);

  /// Flushes first if the batch is full, unless the datagrams fit its last message.
  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override;

  /// Sends all allocated datagrams. Those that do not fit the socket buffer stay for the next flush, as long
  /// as the batch has room. Others that the kernel refuses are dropped and counted.
  void flush();

  /// Returns whether the last flush has kept datagrams.
  [[nodiscard]] bool is_blocked() const override { return is_blocked_; }

  [[nodiscard]] const SendCounters& get_counters() const { return counters_; }

 private:
  /// Consecutive datagrams of one path and ECN codepoint. Only the last can be shorter than `datagram_bytes`.
  struct Message {
    NetworkPath path;
    size_t offset = 0;
    size_t size_bytes = 0;
    size_t datagram_bytes = 0;
    size_t datagram_count = 0;
  };

  /// What an mmsghdr points to.
  struct HeaderStorage {
    NativeAddress destination;
    iovec payload{};
    alignas(cmsghdr)
        std::array<uint8_t, CMSG_SPACE(sizeof(in6_pktinfo)) + (2 * CMSG_SPACE(sizeof(int)))> control{};
  };

  [[nodiscard]] size_t get_appendable_count(const NetworkPath& path, size_t datagram_bytes) const;
  mmsghdr build_header(const Message& message, HeaderStorage& storage);
  void send_range(std::span<const Message> messages, std::span<mmsghdr> headers, const auto& handle_error);
  void retain_message(Message message);
  void drop_backlog();
  void handle_send_error(const Message& message, int error_number);
  void send_unsegmented(const Message& message);
  void count_sent(const Message& message);
  void count_dropped(const Message& message, int error_number);

  SendFunction send_messages_;
  std::vector<int> descriptors_;
  Bytes buffer_;
  size_t used_bytes_ = 0;
  std::vector<Message> messages_;
  std::vector<Message> flushed_messages_;  // Reused by each flush.
  bool is_blocked_ = false;
  std::vector<HeaderStorage> header_storage_;
  std::vector<mmsghdr> headers_;
  SendCounters counters_;
};

}  // namespace rankcast
