// The sockets and links of a Network. During a window, only a channel's sender, and then its last hop,
// changes the channel.
#pragma once

#include <optional>
#include <unordered_map>

#include "testbed/network/network.hpp"

namespace rankcast::testbed {

/// An index into Topology::sockets.
using SocketIndex = uint32_t;
using AddressIndex = uint32_t;

/// One direction of one link. The reverse direction has the lowest bit inverted.
using ChannelIndex = uint32_t;

constexpr ChannelIndex get_channel_index(LinkId link, Direction direction) {
  return get_directed_index(static_cast<size_t>(link), direction);
}
constexpr LinkId get_link_id(ChannelIndex channel_index) { return LinkId{channel_index / 2}; }

struct Socket {
  HostId host{};
  uint16_t index_in_host = 0;
  AddressIndex address_index = 0;
  uint32_t address_block = 0;  ///< See Network::set_address_block().
  std::vector<ChannelIndex> outgoing_channels;
};

struct Channel {
  SocketIndex source = 0;
  SocketIndex destination = 0;
  HostId destination_host{};
  AddressIndex source_address_index = 0;  ///< That of the socket, until a NAT rebinding on this link.
  std::shared_ptr<LinkModel> model;
  bool is_source_behind_nat = false;
  bool is_udp_blocked = false;
  std::optional<AddressIndex> public_address_index;  ///< Has the IP address of a NAT that the source shares.
  TimePoint last_send_time;
  uint64_t batch_count = 0;
};

struct AddressEntry {
  SocketAddress address;
  SocketIndex owner = 0;
};

struct Topology {
  NetworkOptions options;
  std::vector<Socket> sockets;
  std::vector<AddressEntry> addresses;  ///< Indexed by AddressIndex.

  /// The addresses that have the IP address of the key, with the ports that follow its port.
  std::unordered_map<AddressIndex, std::vector<AddressIndex>> nat_mappings;
  HopPlan hop_plan;
  std::vector<Channel> channels;
  PacketFilter packet_filter;
  ArrivalObserver arrival_observer;

  /// With `public_address_index`, the result is another port of that IP address.
  AddressIndex allocate_address(SocketIndex socket_index,
                                std::optional<AddressIndex> public_address_index = {});
  [[nodiscard]] std::optional<AddressIndex> find_address(const SocketAddress& address) const;
  [[nodiscard]] std::optional<ChannelIndex> find_channel(SocketIndex source, SocketIndex destination) const;
};

}  // namespace rankcast::testbed
