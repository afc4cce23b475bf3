#include "testbed/network/topology.hpp"

#include <stdexcept>

namespace rankcast::testbed {
namespace {

constexpr uint32_t kHostNumberMask = UINT32_MAX >> kAddressBlockLength;

uint16_t get_port(AddressIndex address_index) {
  return static_cast<uint16_t>(6363 + (address_index % 32'768));
}

}  // namespace

AddressIndex Topology::allocate_address(SocketIndex socket_index,
                                        std::optional<AddressIndex> public_address_index) {
  const auto index = static_cast<AddressIndex>(addresses.size());
  if (index >= kHostNumberMask)
    throw std::runtime_error("a simulation has used all of its 4194303 addresses");
  SocketAddress address{
      IpAddress::from_ipv4(get_block_address(sockets[socket_index].address_block) + 1 + index),
      get_port(index)};
  if (public_address_index) {
    std::vector<AddressIndex>& mappings = nat_mappings[*public_address_index];
    mappings.push_back(index);
    if (mappings.size() > UINT16_MAX)
      throw std::runtime_error("a simulated NAT has used all of its 65535 ports");
    address = addresses[*public_address_index].address;
    address.port = static_cast<uint16_t>(address.port + mappings.size());
  }
  addresses.push_back({address, socket_index});
  return index;
}

std::optional<AddressIndex> Topology::find_address(const SocketAddress& address) const {
  const auto index =
      static_cast<AddressIndex>((load_big_endian(&address.ip.bytes[12], 4) & kHostNumberMask) - 1);
  if (index >= addresses.size() || addresses[index].address.ip != address.ip) return std::nullopt;
  const auto port_offset = static_cast<uint16_t>(address.port - get_port(index));
  if (port_offset == 0) return index;
  const auto mappings = nat_mappings.find(index);
  if (mappings == nat_mappings.end() || port_offset > mappings->second.size()) return std::nullopt;
  return mappings->second[port_offset - 1];
}

std::optional<ChannelIndex> Topology::find_channel(SocketIndex source, SocketIndex destination) const {
  // A router has thousands of links and a client socket has one, so the search starts at the smaller end.
  const bool is_reversed =
      sockets[destination].outgoing_channels.size() < sockets[source].outgoing_channels.size();
  if (is_reversed) std::swap(source, destination);
  for (const auto& [socket_index, index] : sockets[source].outgoing_channels) {
    if (socket_index == destination) return is_reversed ? index ^ 1U : index;
  }
  return std::nullopt;
}

}  // namespace rankcast::testbed
