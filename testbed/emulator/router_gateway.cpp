#include "testbed/emulator/router_gateway.hpp"

#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {
namespace {

constexpr uint32_t kFirstSourceAddress = 0x7FA00001;       // 127.160.0.1
constexpr uint32_t kFirstServiceAreaAddress = 0x7FC00000;  // 127.192.0.0
constexpr uint8_t kServiceAreaPrefixLength = 20;
constexpr size_t kServiceAreaSize = 1U << (32U - kServiceAreaPrefixLength);

}  // namespace

SocketAddress get_gateway_address(const SocketAddress& node_address) {
  SocketAddress address = node_address;
  address.ip.bytes[13] += 16;  // From 127.17.0.0.
  return address;
}

IpAddress get_interface_source_address(size_t primary_link_index) {
  return IpAddress::from_ipv4(kFirstSourceAddress + static_cast<uint32_t>(primary_link_index));
}

IpPrefix get_service_area_prefix(size_t service_area_index) {
  return {get_service_area_address(service_area_index, 0),
          kIpv4MappedPrefixLength + kServiceAreaPrefixLength};
}

IpAddress get_service_area_address(size_t service_area_index, size_t host_number) {
  return IpAddress::from_ipv4(
      kFirstServiceAreaAddress +
      static_cast<uint32_t>((get_address_block(service_area_index) * kServiceAreaSize) +
                            (host_number % kServiceAreaSize)));
}

RouterGateway::RouterGateway(Reactor& reactor, UdpSocket socket, Port& router_port)
    : reactor_(&reactor),
      router_port_(&router_port),
      socket_index_(reactor.add_socket(
          std::move(socket), make_message_receiver(std::bind_front(&RouterGateway::relay_datagram, this)))) {}

void RouterGateway::relay_datagram(TimePoint /*now*/, const SocketAddress& source, ByteSpan datagram,
                                   EcnCodepoint ecn) {
  const auto entry = destinations_.find(source.ip);
  if (entry == destinations_.end()) {
    router_port_->send_datagram(datagram, ecn);
    return;
  }
  destinations_[entry->second.ip] = source;
  reactor_->send_datagram(socket_index_, entry->second, datagram, ecn);
}

}  // namespace rankcast::testbed
