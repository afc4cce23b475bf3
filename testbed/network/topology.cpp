#include "testbed/network/topology.hpp"

namespace rankcast::testbed {
namespace {

constexpr uint32_t kFirstIpv4Address = 0x0A000001;  // 10.0.0.1

uint16_t get_port(AddressIndex address_index) {
  return static_cast<uint16_t>(6363 + (address_index % 32'768));
}

}  // namespace

SocketAddress make_socket_address(AddressIndex address_index) {
  return {IpAddress::from_ipv4(kFirstIpv4Address + address_index), get_port(address_index)};
}

AddressIndex Topology::allocate_address(SocketIndex socket_index) {
  address_owners.push_back(socket_index);
  return static_cast<AddressIndex>(address_owners.size() - 1);
}

std::optional<AddressIndex> Topology::find_address(const SocketAddress& address) const {
  const auto index = static_cast<AddressIndex>(load_big_endian(&address.ip.bytes[12], 4) - kFirstIpv4Address);
  if (index >= address_owners.size() || address.port != get_port(index)) return std::nullopt;
  return index;
}

std::optional<ChannelIndex> Topology::find_channel(SocketIndex source, SocketIndex destination) const {
  // A router has thousands of links and a client socket has one, so the search starts at the smaller end.
  const bool is_reversed =
      sockets[destination].outgoing_channels.size() < sockets[source].outgoing_channels.size();
  if (is_reversed) std::swap(source, destination);
  for (const ChannelIndex index : sockets[source].outgoing_channels) {
    if (channels[index].destination == destination) return is_reversed ? index ^ 1U : index;
  }
  return std::nullopt;
}

}  // namespace rankcast::testbed
