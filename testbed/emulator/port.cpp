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

SocketPort::SocketPort(Reactor& reactor, std::optional<SocketAddress> remote_address, PortReceiver receiver)
    : reactor_(&reactor),
      remote_address_(remote_address),
      is_remote_address_fixed_(remote_address.has_value()),
      receiver_(std::move(receiver)),
      socket_index_(open_socket()) {}

void SocketPort::send_datagram(ByteSpan datagram) {
  if (remote_address_) reactor_->send_datagram(socket_index_, *remote_address_, datagram);
}

uint16_t SocketPort::open_socket() {
  return reactor_->open_socket(
      {.ip = allocate_loopback_address()},
      [this](TimePoint receive_time, const SocketAddress& source, ByteSpan datagram) {
        if (!is_remote_address_fixed_) remote_address_ = source;
        if (source == remote_address_) receiver_(receive_time, datagram);
      });
}

}  // namespace rankcast::testbed
