// The sockets and links of a Network. During a window, only a channel's sender changes the channel.
#pragma once

#include <optional>

#include "testbed/network/network.hpp"

namespace rankcast::testbed {

/// An index into Topology::sockets.
using SocketIndex = uint32_t;
using AddressIndex = uint32_t;

/// One direction of one link. The reverse direction has the lowest bit inverted.
using ChannelIndex = uint32_t;

constexpr ChannelIndex get_channel_index(LinkId link, Direction direction) {
  return (2 * static_cast<uint32_t>(link)) + static_cast<uint32_t>(direction);
}
constexpr LinkId get_link_id(ChannelIndex channel_index) { return LinkId{channel_index / 2}; }
constexpr Direction get_direction(ChannelIndex channel_index) {
  return static_cast<Direction>(channel_index % 2);
}

struct Socket {
  HostId host{};
  uint16_t index_in_host = 0;
  AddressIndex address_index = 0;
  std::vector<ChannelIndex> outgoing_channels;
};

struct Channel {
  SocketIndex source = 0;
  SocketIndex destination = 0;
  HostId destination_host{};
  AddressIndex source_address_index = 0;  ///< That of the socket, until a NAT rebinding on this link.
  std::shared_ptr<LinkModel> model;
  bool is_source_behind_nat = false;
  TimePoint last_send_time;
  uint64_t batch_count = 0;
};

struct Topology {
  NetworkOptions options;
  std::vector<Socket> sockets;
  std::vector<SocketIndex> address_owners;  ///< Indexed by AddressIndex.
  std::vector<Channel> channels;
  PacketFilter packet_filter;
  ArrivalObserver arrival_observer;

  AddressIndex allocate_address(SocketIndex socket_index);
  [[nodiscard]] std::optional<AddressIndex> find_address(const SocketAddress& address) const;
  [[nodiscard]] std::optional<ChannelIndex> find_channel(SocketIndex source, SocketIndex destination) const;
};

SocketAddress make_socket_address(AddressIndex address_index);

}  // namespace rankcast::testbed
