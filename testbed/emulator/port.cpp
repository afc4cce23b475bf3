#include "testbed/emulator/port.hpp"

#include <atomic>

namespace rankcast::testbed {
namespace {

/// Returns the next address of 127.64.0.0/10.
IpAddress allocate_loopback_address() {
  static std::atomic<uint32_t> allocation_count = 0;
  return IpAddress::from_ipv4(0x7F400000U | (++allocation_count & 0x3FFFFFU));
}

}  // namespace

IpAddress get_public_address(size_t shared_link_index) {
  return IpAddress::from_ipv4(0x7F800001U + static_cast<uint32_t>(shared_link_index));  // From 127.128.0.1.
}

SocketPort::SocketPort(Reactor& reactor, TcpProxy* tcp_proxy, std::optional<SocketAddress> remote_address,
                       MessageReceiver receiver, std::optional<IpAddress> shared_ip)
    : reactor_(&reactor),
      tcp_proxy_(tcp_proxy),
      remote_address_(remote_address),
      is_remote_address_fixed_(remote_address.has_value()),
      receiver_(std::move(receiver)),
      shared_ip_(shared_ip),
      socket_index_(open_socket()) {}

void SocketPort::send_datagram(ByteSpan datagram, EcnCodepoint ecn) {
  if (tcp_proxy_ != nullptr && is_tcp_segment(datagram)) {
    tcp_proxy_->handle_segment(socket_index_, datagram);
  } else if (remote_address_) {
    reactor_->send_datagram(socket_index_, *remote_address_, datagram, ecn);
  }
}

uint16_t SocketPort::open_socket() {
  const uint16_t socket_index =
      reactor_->open_socket({.ip = shared_ip_ ? *shared_ip_ : allocate_loopback_address()},
                            [this](TimePoint receive_time, const ReceivedMessage& message) {
                              if (!is_remote_address_fixed_) remote_address_ = message.path.remote;
                              if (message.path.remote == remote_address_) receiver_(receive_time, message);
                            });
  if (tcp_proxy_ != nullptr) {
    tcp_proxy_->add_port({.remote = remote_address_.value_or(SocketAddress{}), .socket_index = socket_index},
                         [this](TimePoint now, ByteSpan segment) {
                           receiver_(now, {.bytes = segment, .datagram_bytes = segment.size()});
                         });
  }
  return socket_index;
}

void SocketPort::close_socket(uint16_t socket_index) {
  if (tcp_proxy_ != nullptr) tcp_proxy_->remove_port(socket_index);
  reactor_->close_socket(socket_index);
}

}  // namespace rankcast::testbed
