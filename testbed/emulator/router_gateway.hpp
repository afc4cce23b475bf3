// The public address of a router that clients can discover. A referral gives all clients the same address,
// but each must cross its own link.
#pragma once

#include <map>

#include "discovery/ip_prefix.hpp"
#include "testbed/emulator/port.hpp"

namespace rankcast::testbed {

SocketAddress get_gateway_address(const SocketAddress& node_address);

/// Returns the address from which a client process sends on the interface with the link `primary_link_index`.
IpAddress get_interface_source_address(size_t primary_link_index);

IpPrefix get_service_area_prefix(size_t service_area_index);

/// Returns an address of that prefix. Host numbers repeat after 4,096.
IpAddress get_service_area_address(size_t service_area_index, size_t host_number);

/// Relays UDP between client processes and their links to the router. Any other datagram goes to the router.
class RouterGateway {
 public:
  /// `socket` has the public address, and `router_port` leads to the router or to its shard.
  RouterGateway(Reactor& reactor, UdpSocket socket, Port& router_port);
  RouterGateway(const RouterGateway&) = delete;
  RouterGateway& operator=(const RouterGateway&) = delete;

  void add_client(const IpAddress& source_address, const SocketAddress& link_address) {
    destinations_[source_address] = link_address;
  }

 private:
  void relay_datagram(TimePoint now, const SocketAddress& source, ByteSpan datagram, EcnCodepoint ecn);

  Reactor* reactor_;
  Port* router_port_;
  uint16_t socket_index_;
  std::map<IpAddress, SocketAddress> destinations_;  ///< By source, for both directions.
};

}  // namespace rankcast::testbed
