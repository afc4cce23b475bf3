// Joins Nodes by modelled links in virtual time. One seed gives one trace, whatever the thread count.
//
//   Network network;
//   const HostId server = network.add_host();
//   const HostId client = network.add_host();
//   const LinkId link = network.add_link(client, server, make_symmetric_link(100, 20ms, 0.05));
//   ServerNode server_node(network.get_executor(server));
//   ClientNode client_node(network.get_uplink_path(link));
//   network.start_node(server, server_node);
//   network.start_node(client, client_node);
//   const bool is_complete = network.run_until([&] { return client_node.is_complete(); }, 10s);
#pragma once

#include <functional>
#include <memory>

#include "base/executor.hpp"
#include "base/geometry.hpp"
#include "base/node.hpp"
#include "testbed/link/hop_plan.hpp"
#include "testbed/link/link.hpp"
#include "testbed/link/link_load.hpp"
#include "testbed/tcp_model/segment.hpp"
#include "wire/protocol.hpp"

namespace rankcast::testbed {

/// Hosts and links are numbered from 0 in the order of their creation.
enum class HostId : uint32_t {};
enum class LinkId : uint32_t {};

/// Virtual time does not start at TimePoint{}, because a real monotonic clock does not.
inline constexpr TimePoint kNetworkStartTime{1000s};

inline constexpr uint8_t kAddressBlockLength = 10;

/// Returns the first IPv4 address of a block. Block 0 is 10.0.0.0/10.
constexpr uint32_t get_block_address(uint32_t block) {
  return 0x0A000000 + (block << (32U - kAddressBlockLength));
}

struct NetworkOptions {
  uint64_t seed = 1;
  PayloadMode payload_mode =
      PayloadMode::kIncluded;  ///< kOmitted: links add kSliceBytes to each Data packet.

  /// An executor task takes from 1 to 2 times this. Tasks of different queues can overtake each other.
  Duration task_latency = 100us;

  /// Hosts wake only at multiples of this, and handle the packets that have arrived since as one batch.
  Duration timer_resolution = 1ns;

  /// Hosts leave their input queued for up to Node::get_max_input_delay(), as the event loop of a process
  /// does.
  bool batches_input = false;

  /// Each host runs alone for this long, or for the smallest link delay if that is less. The value does not
  /// change the trace. The default keeps hooks and run_until() conditions in exact global time order.
  Duration max_window = 1ns;

  /// With more than one thread, nodes must share no mutable state, and hooks must be thread-safe.
  size_t thread_count = 1;
};

/// Returns the size with which `datagram` occupies a link.
inline size_t get_ip_size(PayloadMode payload_mode, ByteSpan datagram) {
  if (is_tcp_segment(datagram)) return kIpOverheadBytes + datagram.size() + get_omitted_bytes(datagram);
  const bool lacks_payload = payload_mode == PayloadMode::kOmitted && is_data_packet(datagram);
  return kIpOverheadBytes + datagram.size() + (lacks_payload ? kSliceBytes : 0);
}

/// A datagram that is about to enter a link.
struct SentPacket {
  TimePoint time;
  HostId source{};
  HostId destination{};
  LinkId link{};
  Direction direction = Direction::kDownlink;
  Bytes datagram;  ///< A filter may change it.
};

/// Returns false to drop the packet. It may call only the const methods of the network.
using PacketFilter = std::function<bool(SentPacket&)>;

/// Called when a running node receives a packet.
using ArrivalObserver = std::function<void(TimePoint, LinkId, Direction, size_t ip_size_bytes)>;

/// Called when a socket of `source` has sent to `destination` without a link. It may call only
/// Network::add_alternate_link() and the methods that change that link, which then carries the datagram.
using LinkFactory = std::function<void(HostId source, uint16_t socket_index, HostId destination)>;

/// The methods that are not const may be called between runs and from scheduled actions, not from nodes.
class Network {
 public:
  explicit Network(const NetworkOptions& options = {});
  ~Network();

  HostId add_host();

  /// Joins socket `socket_index` of `downstream` to socket 0 of `upstream`. Each socket has its own address.
  /// A datagram for an address that is not at the other end of one of its socket's links is dropped.
  LinkId add_link(HostId downstream, HostId upstream, const LinkParameters& parameters = {},
                  uint16_t socket_index = 0);

  /// Joins the downstream socket of `link`, with its present address, to `upstream`. `route` must consist of
  /// parts of the hop plan. For `route_delay`, see HopPlan::route_delays.
  LinkId add_alternate_link(LinkId link, HostId upstream, const LinkParameters& parameters,
                            const HopRoute& route, Duration route_delay);
  void set_link_factory(LinkFactory factory);

  [[nodiscard]] SocketAddress get_address(HostId host, uint16_t socket_index = 0) const;

  /// Returns the path on which the downstream host of `link` reaches the upstream host.
  [[nodiscard]] NetworkPath get_uplink_path(LinkId link) const;

  /// The executor stays valid across restarts of the host.
  Executor& get_executor(HostId host);

  /// Attaches and polls `node`, which the network borrows until stop_node() or its last run.
  void start_node(HostId host, Node& node);

  /// A crash: detaches the node and discards its executor tasks. Call it before constructing the next node.
  void stop_node(HostId host);

  /// A paused host runs nothing. Its socket buffer keeps the first packets that arrive.
  void pause_node(HostId host);
  void resume_node(HostId host);

  /// Polls the node at the current time. A scheduled action needs this after it has called into a node.
  void wake_node(HostId host);

  /// Makes the next poll of the node its last. Unlike the other methods, the host's own node may call it.
  void exit_node(HostId host);

  /// Gives access to the counters, the MTU and one-way blocking.
  LinkModel& get_link_model(LinkId link, Direction direction);
  void set_link_parameters(LinkId link, const LinkParameters& parameters);

  /// Both directions drop every packet until the matching unblock_link().
  void block_link(LinkId link);
  void unblock_link(LinkId link);

  /// Blocks or unblocks all links of the host.
  void partition_host(HostId host);
  void reconnect_host(HostId host);

  /// Routes the packets of links through hops, which can be shared and can have any queue. Call it at most
  /// once, before the first run.
  void set_hop_plan(HopPlan plan);
  [[nodiscard]] const HopPlan& get_hop_plan() const;
  [[nodiscard]] const LinkLoad& get_hop_load(size_t hop_index, Direction direction) const;

  /// Multiplies both rates of the hop, in place of the previous `rate_factor`.
  void set_hop_rate_factor(size_t hop_index, double rate_factor);

  /// Makes the current time the reference of all rate and delay cycles, and of the hops' loads.
  void start_measurement();

  /// Makes all later addresses of the downstream socket of `link` part of `block` instead of block 0.
  void set_address_block(LinkId link, uint32_t block);

  /// Gives the downstream hosts of `links` one IP address on them.
  void share_public_address(std::span<const LinkId> links);

  /// Gives the downstream host a new port on `link`, and a new IP address unless it shares one. Packets for
  /// the old ones are dropped.
  void rebind_nat(LinkId link);

  /// Sends `datagram` as the sender of that direction would, without the filter.
  void inject_datagram(LinkId link, Direction direction, ByteSpan datagram);

  void set_packet_filter(PacketFilter filter);
  void set_arrival_observer(ArrivalObserver observer);

  /// Runs `action` at `time`, before the nodes' events of that time. Equal times run in scheduling order.
  void schedule_action(TimePoint time, std::function<void()> action);

  /// Each run first polls every node, so the caller may call into nodes between runs.
  void run_for(Duration duration);

  /// Returns whether `condition` became true within `timeout`. It is checked after each window.
  bool run_until(const std::function<bool()>& condition, Duration timeout);

  [[nodiscard]] TimePoint get_time() const;
  [[nodiscard]] Duration get_elapsed_time() const { return get_time() - kNetworkStartTime; }

  /// Returns a hash of the time, link and bytes of every packet that a node has received.
  [[nodiscard]] uint64_t get_trace_hash() const;

  /// Returns how often a node kept returning a due deadline, so that the network had to advance its time.
  [[nodiscard]] uint64_t get_busy_loop_count() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rankcast::testbed
