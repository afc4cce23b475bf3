#include "io/receive_batch.hpp"

#include <netinet/ip.h>
#include <netinet/udp.h>

#include <algorithm>

#include "io/packet_info.hpp"

namespace rankcast {
namespace {

/// A batch of about this size is still in the L2 cache when the node reads it. See journal/udp-io.md.
constexpr size_t kTargetBatchBytes = 256 * size_t{1024};

template <class Value>
Value read_control_value(const cmsghdr* control) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(control), sizeof value);
  return value;
}

}  // namespace

ReceiveBatch::ReceiveBatch() {
  for (size_t index = 0; index < kMaxMessageCount; ++index) reset_header(index);
}

void ReceiveBatch::reset_header(size_t index) {
  HeaderStorage& storage = header_storage_[index];
  storage.payload = {.iov_base = (*buffers_)[index].data(), .iov_len = kBufferBytes};
  headers_[index].msg_hdr = {.msg_name = storage.source.get(),
                             .msg_namelen = storage.source.size_bytes,
                             .msg_iov = &storage.payload,
                             .msg_iovlen = 1,
                             .msg_control = storage.control.data(),
                             .msg_controllen = storage.control.size()};
}

std::span<const ReceivedMessage> ReceiveBatch::receive_messages(int descriptor, uint16_t socket_index) {
  ++counters_.system_calls;
  const int result =
      ::recvmmsg(descriptor, headers_.data(), static_cast<unsigned>(message_limit_), MSG_DONTWAIT, nullptr);
  const auto message_count = static_cast<size_t>(std::max(result, 0));
  is_socket_drained_ = message_count < message_limit_;
  size_t total_bytes = 0;
  for (size_t index = 0; index < message_count; ++index) {
    const ReceivedMessage& message = messages_[index] = parse_message(index, socket_index);
    total_bytes += message.bytes.size();
    counters_.datagrams += message.get_datagram_count();
    reset_header(index);
  }
  counters_.bytes += total_bytes;
  if (total_bytes > 0)
    message_limit_ = std::min(kTargetBatchBytes * message_count / total_bytes, kMaxMessageCount);
  return std::span(messages_).first(message_count);
}

ReceivedMessage ReceiveBatch::parse_message(size_t index, uint16_t socket_index) {
  msghdr& header = headers_[index].msg_hdr;
  const size_t size_bytes = headers_[index].msg_len;
  ReceivedMessage message{
      .path = {.remote = to_socket_address(header_storage_[index].source), .socket_index = socket_index},
      .bytes = ByteSpan(static_cast<const uint8_t*>(header_storage_[index].payload.iov_base), size_bytes),
      .datagram_bytes = std::max<size_t>(size_bytes, 1)};
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      message.datagram_bytes = static_cast<size_t>(std::max(read_control_value<int>(control), 1));
    } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_PKTINFO) {
      message.path.local = to_ip_address(read_control_value<in_pktinfo>(control).ipi_addr);
    } else if (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_PKTINFO) {
      message.path.local = to_local_address(read_control_value<in6_pktinfo>(control));
    } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_TOS) {
      message.path.ecn = static_cast<EcnCodepoint>(IPTOS_ECN(read_control_value<uint8_t>(control)));
    } else if (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_TCLASS) {
      message.path.ecn = static_cast<EcnCodepoint>(IPTOS_ECN(read_control_value<int>(control)));
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      const auto time = read_control_value<timespec>(control);
      message.kernel_time.emplace(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
    }
  }
  return message;
}

}  // namespace rankcast
