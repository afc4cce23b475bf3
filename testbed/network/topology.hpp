// The sockets and links of a Network. During a window, only a channel's sender, and then its last hop,
// changes the channel.
#pragma once

#include <mutex>
#include <optional>
#include <unordered_map>

#include "testbed/network/network.hpp"
#include "testbed/network/scheduler.hpp"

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
  uint32_t address_block = 0;                                           ///< See Network::set_address_block().
  std::vector<std::pair<SocketIndex, ChannelIndex>> outgoing_channels;  ///< With their destinations.
};

struct Channel {
  SocketIndex source = 0;
  SocketIndex destination = 0;
  HostId destination_host{};
  AddressIndex source_address_index = 0;  ///< That of the socket, until a NAT rebinding on this link.
  std::shared_ptr<LinkModel> model;
  Actor* destination_actor = nullptr;
  HopPath hop_path;
  bool is_source_behind_nat = false;
  bool is_udp_blocked = false;
  std::optional<AddressIndex> public_address_index;  ///< Has the IP address of a NAT that the source shares.
  TimePoint last_send_time;
};

/// LinkPacket::flow_id is the channel of a packet, and LinkPacket::tag has its addresses.
struct PacketRoute {
  ChannelIndex channel_index = 0;
  AddressIndex source_address_index = 0;
  AddressIndex destination_address_index = 0;
  EcnCodepoint ecn = EcnCodepoint::kNotEct;
  bool operator==(const PacketRoute&) const = default;

  [[nodiscard]] LinkPacket make_link_packet(TimePoint time, SharedBytes datagram,
                                            size_t ip_size_bytes) const {
    return {.time = time,
            .datagram = std::move(datagram),
            .ip_size_bytes = static_cast<uint32_t>(ip_size_bytes),
            .flow_id = channel_index,
            .ecn = ecn,
            .tag = (uint64_t{source_address_index} << 32U) | destination_address_index};
  }

  static PacketRoute from_link_packet(const LinkPacket& packet) {
    return {packet.flow_id, static_cast<AddressIndex>(packet.tag >> 32U),
            static_cast<AddressIndex>(packet.tag), packet.ecn};
  }
};

/// Datagrams of equal size that a host has sent on one path at one time.
struct SentBurst {
  TimePoint time;
  HostId source{};
  NetworkPath path;
  SharedBytes bytes;
  size_t datagram_bytes = 0;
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
  std::vector<Actor*> hops;  ///< By directed index.
  std::vector<Channel> channels;
  PacketFilter packet_filter;
  ArrivalObserver arrival_observer;
  LinkFactory link_factory;

  /// What the hosts have sent in this window without a link, if there is a `link_factory`.
  std::vector<SentBurst> unrouted_bursts;
  std::mutex unrouted_mutex;

  /// With `public_address_index`, the result is another port of that IP address.
  AddressIndex allocate_address(SocketIndex socket_index,
                                std::optional<AddressIndex> public_address_index = {});
  [[nodiscard]] std::optional<AddressIndex> find_address(const SocketAddress& address) const;
  [[nodiscard]] std::optional<ChannelIndex> find_channel(SocketIndex source, SocketIndex destination) const;
};

}  // namespace rankcast::testbed
