#include "io/send_batch.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <utility>

#include "base/log.hpp"
#include "base/result.hpp"
#include "io/packet_info.hpp"

namespace rankcast {
namespace {

/// The kernel copies the batch while it is still in the L2 cache. See journal/udp-io.md.
constexpr size_t kFlushBytes = 128 * size_t{1024};
constexpr size_t kFlushMessageCount = 64;

/// Room for a batch that the socket has not accepted, and for what the node sends before it notices.
constexpr size_t kBufferBytes = (2 * kFlushBytes) + (kMaxBurstDatagrams * kMaxDatagramBytes);
constexpr size_t kMaxMessageCount = 2 * (kFlushMessageCount + kMaxBurstDatagrams);

/// The limits of one GSO message: 65,535 bytes with IPv6 and UDP headers, and the kernel's UDP_MAX_SEGMENTS.
constexpr size_t kMaxSegmentedBytes = 65'535 - 40 - 8;
constexpr size_t kMaxSegmentCount = 64;

template <class Value>
void append_control_message(msghdr& header, int level, int type, const Value& value) {
  uint8_t* destination = static_cast<uint8_t*>(header.msg_control) + header.msg_controllen;
  const cmsghdr control{.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(destination, &control, sizeof control);
  std::memcpy(destination + CMSG_LEN(0), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

void append_source_address(msghdr& header, const IpAddress& source) {
  if (source.is_ipv4()) {
    append_control_message(header, IPPROTO_IP, IP_PKTINFO,
                           in_pktinfo{.ipi_spec_dst = to_native_ipv4(source)});
  } else {
    append_control_message(header, IPPROTO_IPV6, IPV6_PKTINFO, to_packet_info(source));
  }
}

void append_ecn_codepoint(msghdr& header, const NetworkPath& path) {
  if (path.remote.ip.is_ipv4()) {
    append_control_message(header, IPPROTO_IP, IP_TOS, static_cast<int>(path.ecn));
  } else {
    append_control_message(header, IPPROTO_IPV6, IPV6_TCLASS, static_cast<int>(path.ecn));
  }
}

}  // namespace

int send_to_kernel(int descriptor, std::span<mmsghdr> messages) {
  return ::sendmmsg(descriptor, messages.data(), static_cast<unsigned>(messages.size()), MSG_DONTWAIT);
}

SendBatch::SendBatch(SendFunction send_messages)
    : send_messages_(std::move(send_messages)),
      buffer_(kBufferBytes),
      header_storage_(kMaxMessageCount),
      headers_(kMaxMessageCount) {}

void SendBatch::set_socket(uint16_t socket_index, int descriptor) {
  flush();
  if (socket_index >= descriptors_.size()) descriptors_.resize(socket_index + size_t{1}, -1);
  descriptors_[socket_index] = descriptor;
}

MutableByteSpan SendBatch::allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) {
  RANKCAST_ASSERT(size_bytes > 0 && count <= kMaxBurstDatagrams && size_bytes * count <= kFlushBytes);
  if (path.socket_index >= descriptors_.size()) set_socket(path.socket_index, -1);
  const auto exceeds_limits = [&](size_t max_bytes, size_t max_message_count) {
    return used_bytes_ + (size_bytes * count) > max_bytes || messages_.size() >= max_message_count;
  };
  // A flush between two allocations of one burst would cost a second message.
  const bool extends_message = !is_blocked_ && get_appendable_count(path, size_bytes) >= count;
  if (!extends_message && exceeds_limits(kFlushBytes, kFlushMessageCount)) flush();
  if (exceeds_limits(kBufferBytes, kMaxMessageCount - kMaxBurstDatagrams)) drop_backlog();
  const MutableByteSpan storage = MutableByteSpan(buffer_).subspan(used_bytes_, size_bytes * count);
  while (count > 0) {
    size_t appended_count = std::min(count, get_appendable_count(path, size_bytes));
    if (appended_count == 0) {
      messages_.push_back({.path = path, .offset = used_bytes_, .datagram_bytes = size_bytes});
      appended_count = 1;
    }
    messages_.back().datagram_count += appended_count;
    messages_.back().size_bytes += appended_count * size_bytes;
    used_bytes_ += appended_count * size_bytes;
    count -= appended_count;
  }
  return storage;
}

size_t SendBatch::get_appendable_count(const NetworkPath& path, size_t datagram_bytes) const {
  if (messages_.empty()) return 0;
  const Message& message = messages_.back();
  const bool has_short_datagram = message.size_bytes != message.datagram_count * message.datagram_bytes;
  if (has_short_datagram || datagram_bytes > message.datagram_bytes) return 0;
  if (message.path != path || message.path.ecn != path.ecn) return 0;
  if (!message.path.is_segmentable || !path.is_segmentable) return 0;
  const size_t free_count = std::min(kMaxSegmentCount - message.datagram_count,
                                     (kMaxSegmentedBytes - message.size_bytes) / datagram_bytes);
  return datagram_bytes == message.datagram_bytes ? free_count : std::min<size_t>(free_count, 1);
}

void SendBatch::send_range(std::span<const Message> messages, std::span<mmsghdr> headers,
                           const auto& handle_error) {
  const int descriptor = descriptors_[messages.front().path.socket_index];
  for (size_t begin = 0; begin < messages.size();) {
    ++counters_.system_calls;
    const int sent_count = send_messages_(descriptor, headers.subspan(begin, messages.size() - begin));
    // After a partial send, the next call reports the error of the first message that was not sent.
    if (sent_count <= 0) {
      const int error_number = errno;
      const size_t end = error_number == EAGAIN ? messages.size() : begin + 1;  // EAGAIN concerns the socket.
      while (begin < end) handle_error(messages[begin++], error_number);
    }
    for (int index = 0; index < sent_count; ++index) count_sent(messages[begin++]);
  }
}

void SendBatch::flush() {
  flushed_messages_.swap(messages_);
  messages_.clear();
  used_bytes_ = 0;
  const std::span<const Message> messages = flushed_messages_;
  size_t begin = 0;
  for (size_t end = 1; end <= messages.size(); ++end) {
    headers_[end - 1] = build_header(messages[end - 1], header_storage_[end - 1]);
    if (end == messages.size() || messages[end].path.socket_index != messages[begin].path.socket_index) {
      send_range(messages.subspan(begin, end - begin), std::span(headers_).subspan(begin),
                 std::bind_front(&SendBatch::handle_send_error, this));
      begin = end;
    }
  }
  is_blocked_ = !messages_.empty();
}

// It moves only over the bytes of earlier messages, which the flush has finished with.
void SendBatch::retain_message(Message message) {
  if (message.offset != used_bytes_)
    std::memmove(&buffer_[used_bytes_], &buffer_[message.offset], message.size_bytes);
  message.offset = used_bytes_;
  used_bytes_ += message.size_bytes;
  messages_.push_back(message);
}

void SendBatch::drop_backlog() {
  for (const Message& message : messages_) count_dropped(message, EAGAIN);
  messages_.clear();
  used_bytes_ = 0;
  is_blocked_ = false;
}

mmsghdr SendBatch::build_header(const Message& message, HeaderStorage& storage) {
  storage.destination = to_native_address(message.path.remote);
  storage.payload = {.iov_base = &buffer_[message.offset], .iov_len = message.size_bytes};
  msghdr header{.msg_name = storage.destination.get(),
                .msg_namelen = storage.destination.size_bytes,
                .msg_iov = &storage.payload,
                .msg_iovlen = 1,
                .msg_control = storage.control.data()};
  if (message.path.local != IpAddress{}) append_source_address(header, message.path.local);
  if (message.path.ecn != EcnCodepoint::kNotEct) append_ecn_codepoint(header, message.path);
  if (message.datagram_count > 1) {
    append_control_message(header, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(message.datagram_bytes));
  }
  return {.msg_hdr = header};
}

void SendBatch::handle_send_error(const Message& message, int error_number) {
  if (error_number == EAGAIN) {
    retain_message(message);
    return;
  }
  // EIO: the device has no checksum offload. EINVAL and EMSGSIZE: its MTU is below the datagram size, or the
  // kernel refuses segmentation on this socket.
  if (message.datagram_count == 1 ||
      (error_number != EIO && error_number != EINVAL && error_number != EMSGSIZE)) {
    count_dropped(message, error_number);
    return;
  }
  // The error depends on the route of one destination, so it is not remembered (journal/udp-io.md).
  const uint64_t initial_count = counters_.datagrams;
  send_unsegmented(message);
  // An invalid destination also gives EINVAL, but fails without segmentation too.
  if (counters_.datagrams > initial_count && ++counters_.segmentation_fallbacks == 1) {
    log_message(
        LogLevel::kWarning,
        "UDP segmentation offload failed for {} ({}); such destinations get single datagrams, which uses "
        "more CPU",
        message.path.remote.to_string(), std::generic_category().message(error_number));
  }
}

void SendBatch::send_unsegmented(const Message& message) {
  std::array<Message, kMaxSegmentCount> datagrams;
  std::array<HeaderStorage, kMaxSegmentCount> storage;
  std::array<mmsghdr, kMaxSegmentCount> headers{};
  for (size_t index = 0; index < message.datagram_count; ++index) {
    const size_t offset = index * message.datagram_bytes;
    datagrams[index] = {.path = message.path,
                        .offset = message.offset + offset,
                        .size_bytes = std::min(message.datagram_bytes, message.size_bytes - offset),
                        .datagram_count = 1};
    headers[index] = build_header(datagrams[index], storage[index]);
  }
  send_range(std::span(datagrams).first(message.datagram_count), headers,
             std::bind_front(&SendBatch::count_dropped, this));
}

void SendBatch::count_sent(const Message& message) {
  counters_.datagrams += message.datagram_count;
  counters_.bytes += message.size_bytes;
}

void SendBatch::count_dropped(const Message& message, int error_number) {
  const bool is_buffer_full = error_number == EAGAIN || error_number == ENOBUFS;
  (is_buffer_full ? counters_.buffer_full_drops : counters_.error_drops) += message.datagram_count;
}

}  // namespace rankcast
