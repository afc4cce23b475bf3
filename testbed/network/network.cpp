// Conservative parallel discrete-event simulation. A window is no longer than the smallest link delay, so no
// packet sent in a window arrives in it, and the hosts of one window are independent.
#include "testbed/network/network.hpp"

#include <deque>
#include <map>
#include <utility>

#include "base/result.hpp"
#include "testbed/network/virtual_hop.hpp"
#include "testbed/network/virtual_host.hpp"

namespace rankcast::testbed {

class Network::Implementation {
 public:
  explicit Implementation(const NetworkOptions& options)
      : topology_{.options = options},
        random_(options.seed),
        window_(options.max_window),
        scheduler_(options.thread_count) {}

  HostId add_host() {
    const HostId id{static_cast<uint32_t>(hosts_.size())};
    scheduler_.add_actor(hosts_.emplace_back(id, topology_, now_, random_()), 0, static_cast<size_t>(id));
    return id;
  }

  LinkId add_link(SocketIndex downstream, SocketIndex upstream) {
    const LinkId link = get_link_id(static_cast<ChannelIndex>(topology_.channels.size()));
    add_channel(upstream, downstream);
    add_channel(downstream, upstream);
    return link;
  }

  void limit_window(Duration link_delay) { window_ = std::min(window_, std::max(link_delay, Duration(1))); }

  /// The delay of a link with a route no longer limits the window.
  void create_hops() {
    const HopPlan& plan = topology_.hop_plan;
    const std::vector<HopPosition> positions = plan.compute_positions();
    window_ = topology_.options.max_window;
    limit_window(plan.compute_min_delivery_delay(positions));
    // The last hop of a route runs with the downstream host, and the others with the upstream host.
    std::vector<HostId> hop_hosts(plan.hops.size());
    for (ChannelIndex index = 0; index < topology_.channels.size(); ++index) {
      const Channel& channel = topology_.channels[index];
      if (!plan.has_route(index / 2)) {
        limit_window(channel.model->get_parameters().get_min_delay());
        continue;
      }
      const HopRoute& route = plan.routes[index / 2];
      set_route(index, route, plan.route_delays.empty() ? 0s : plan.route_delays[index / 2]);
      for (const uint32_t hop_index : route) {
        if ((hop_index == route.back()) == (get_direction(index) == Direction::kDownlink))
          hop_hosts[hop_index] = channel.destination_host;
      }
    }
    for (size_t index = 0; index < positions.size(); ++index) {
      VirtualHop& hop = hops_.emplace_back(topology_, index, positions[index].lookahead);
      scheduler_.add_actor(hop, 1 + positions[index].depth, static_cast<size_t>(hop_hosts[index / 2]));
      topology_.hops.push_back(&hop);
    }
  }

  void set_route(ChannelIndex index, const HopRoute& route, Duration delay) {
    topology_.channels[index].hop_path = topology_.hop_plan.make_path(route, delay, get_direction(index));
  }

  void set_hop_rate_factor(size_t directed_hop_index, double rate_factor) {
    hops_[directed_hop_index].set_rate_factor(now_, rate_factor);
    scheduler_.schedule_actor(hops_[directed_hop_index]);
  }

  void set_link_parameters(LinkId link, const LinkParameters& parameters) {
    for (const Direction direction : kDirections) {
      get_channel(link, direction).model->set_parameters(parameters.get_direction(direction));
      get_channel(link, direction).is_udp_blocked = parameters.is_udp_blocked;
    }
    get_channel(link, Direction::kUplink).is_source_behind_nat = parameters.has_nat;
  }

  /// Calls `method` of the host and reschedules the host.
  void change_host(HostId id, void (VirtualHost::*method)()) {
    (get_host(id).*method)();
    schedule_host(id);
  }

  void schedule_host(HostId id) { scheduler_.schedule_actor(get_host(id)); }

  void inject_datagram(ChannelIndex channel_index, ByteSpan datagram) {
    const Channel& channel = topology_.channels[channel_index];
    const Socket& source = topology_.sockets[channel.source];
    const PacketRoute route{channel_index, channel.source_address_index,
                            topology_.channels[channel_index ^ 1U].source_address_index};
    get_host(source.host).transmit_datagram(now_, route, SharedBytes(datagram), scheduler_.get_outbox());
    scheduler_.deliver_packets();
  }

  void schedule_action(TimePoint time, std::function<void()> action) {
    actions_.emplace(std::max(time, now_), std::move(action));
  }

  bool run_until(const std::function<bool()>& condition, TimePoint end_time) {
    for (uint32_t index = 0; index < hosts_.size(); ++index)
      change_host(HostId{index}, &VirtualHost::wake_node);
    while (!condition()) {
      const TimePoint action_time = actions_.empty() ? kNoDeadline : actions_.begin()->first;
      const TimePoint wake_time = scheduler_.find_next_wake_time();
      if (std::min(action_time, wake_time) > end_time) {
        now_ = end_time;
        return condition();
      }
      if (action_time <= wake_time) {
        now_ = action_time;
        actions_.extract(actions_.begin()).mapped()();
      } else {
        now_ = wake_time;
        run_window(std::min({wake_time + window_, action_time, end_time + 1ns}));
      }
    }
    return true;
  }

  [[nodiscard]] std::vector<LinkId> list_links(HostId id) const {
    std::vector<LinkId> links;
    for (ChannelIndex index = 0; index < topology_.channels.size(); ++index) {
      if (topology_.sockets[topology_.channels[index].source].host == id) links.push_back(get_link_id(index));
    }
    return links;
  }

  VirtualHost& get_host(HostId id) { return hosts_[static_cast<size_t>(id)]; }
  Channel& get_channel(LinkId link, Direction direction) {
    return topology_.channels[get_channel_index(link, direction)];
  }
  Topology& get_topology() { return topology_; }
  std::deque<VirtualHop>& get_hops() { return hops_; }
  [[nodiscard]] const std::deque<VirtualHost>& get_hosts() const { return hosts_; }
  [[nodiscard]] TimePoint get_time() const { return now_; }

 private:
  void add_channel(SocketIndex source, SocketIndex destination) {
    topology_.sockets[source].outgoing_channels.emplace_back(
        destination, static_cast<ChannelIndex>(topology_.channels.size()));
    const HostId host = topology_.sockets[destination].host;
    topology_.channels.push_back({source, destination, host, topology_.sockets[source].address_index,
                                  std::make_shared<LinkModel>(DirectionParameters{}, random_()),
                                  &get_host(host)});
  }

  void run_window(TimePoint end_time) {
    scheduler_.run_stage(0, end_time);
    if (!topology_.unrouted_bursts.empty()) route_bursts();
    for (size_t index = 1; index < scheduler_.get_stage_count(); ++index)
      scheduler_.run_stage(index, end_time);
    scheduler_.deliver_packets();
    now_ = end_time - 1ns;
  }

  /// Creates links in an order that depends on neither the windows nor the threads.
  void route_bursts() {
    std::vector<SentBurst> bursts = std::exchange(topology_.unrouted_bursts, {});
    std::ranges::stable_sort(bursts, {},
                             [](const SentBurst& burst) { return std::pair(burst.time, burst.source); });
    for (const SentBurst& burst : bursts) {
      const std::optional<AddressIndex> address_index = topology_.find_address(burst.path.remote);
      if (!address_index || get_host(burst.source).send_burst(burst, scheduler_.get_outbox())) continue;
      topology_.link_factory(burst.source, burst.path.socket_index,
                             topology_.sockets[topology_.addresses[*address_index].owner].host);
      get_host(burst.source).send_burst(burst, scheduler_.get_outbox());
    }
  }

  Topology topology_;
  Random random_;
  Duration window_;
  TimePoint now_ = kNetworkStartTime;
  std::deque<VirtualHost> hosts_;
  std::deque<VirtualHop> hops_;  ///< By directed index.
  std::multimap<TimePoint, std::function<void()>> actions_;
  Scheduler scheduler_;
};

Network::Network(const NetworkOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {}
Network::~Network() = default;

HostId Network::add_host() { return implementation_->add_host(); }

LinkId Network::add_link(HostId downstream, HostId upstream, const LinkParameters& parameters,
                         uint16_t socket_index) {
  const LinkId link =
      implementation_->add_link(implementation_->get_host(downstream).open_socket(socket_index),
                                implementation_->get_host(upstream).get_socket(0));
  set_link_parameters(link, parameters);
  return link;
}

LinkId Network::add_alternate_link(LinkId link, HostId upstream, const LinkParameters& parameters,
                                   const HopRoute& route, Duration route_delay) {
  const Channel uplink = implementation_->get_channel(link, Direction::kUplink);
  const LinkId new_link =
      implementation_->add_link(uplink.source, implementation_->get_host(upstream).get_socket(0));
  implementation_->set_link_parameters(new_link, parameters);
  for (const Direction direction : kDirections)
    implementation_->set_route(get_channel_index(new_link, direction), route, route_delay);
  Channel& new_uplink = implementation_->get_channel(new_link, Direction::kUplink);
  new_uplink.source_address_index = uplink.source_address_index;
  new_uplink.public_address_index = uplink.public_address_index;
  return new_link;
}

void Network::set_link_factory(LinkFactory factory) {
  implementation_->get_topology().link_factory = std::move(factory);
}

SocketAddress Network::get_address(HostId host, uint16_t socket_index) const {
  const SocketIndex socket = implementation_->get_host(host).get_socket(socket_index);
  const Topology& topology = implementation_->get_topology();
  return topology.addresses[topology.sockets[socket].address_index].address;
}

NetworkPath Network::get_uplink_path(LinkId link) const {
  const Channel& uplink = implementation_->get_channel(link, Direction::kUplink);
  const std::vector<Socket>& sockets = implementation_->get_topology().sockets;
  return {.remote = get_address(uplink.destination_host),
          .socket_index = sockets[uplink.source].index_in_host};
}

Executor& Network::get_executor(HostId host) { return implementation_->get_host(host); }

void Network::start_node(HostId host, Node& node) {
  implementation_->get_host(host).start_node(node);
  implementation_->schedule_host(host);
}

void Network::stop_node(HostId host) { implementation_->change_host(host, &VirtualHost::stop_node); }
void Network::pause_node(HostId host) { implementation_->change_host(host, &VirtualHost::pause_node); }
void Network::resume_node(HostId host) { implementation_->change_host(host, &VirtualHost::resume_node); }
void Network::wake_node(HostId host) { implementation_->change_host(host, &VirtualHost::wake_node); }
void Network::exit_node(HostId host) { implementation_->get_host(host).exit_node(); }

LinkModel& Network::get_link_model(LinkId link, Direction direction) {
  return *implementation_->get_channel(link, direction).model;
}

void Network::set_link_parameters(LinkId link, const LinkParameters& parameters) {
  implementation_->set_link_parameters(link, parameters);
  for (const Direction direction : kDirections)
    implementation_->limit_window(parameters.get_direction(direction).get_min_delay());
}

void Network::block_link(LinkId link) {
  for (const Direction direction : kDirections) get_link_model(link, direction).add_block();
}

void Network::unblock_link(LinkId link) {
  for (const Direction direction : kDirections) get_link_model(link, direction).remove_block();
}

void Network::partition_host(HostId host) {
  for (const LinkId link : implementation_->list_links(host)) block_link(link);
}

void Network::reconnect_host(HostId host) {
  for (const LinkId link : implementation_->list_links(host)) unblock_link(link);
}

void Network::set_hop_plan(HopPlan plan) {
  RANKCAST_ASSERT(get_hop_plan().hops.empty());
  implementation_->get_topology().hop_plan = std::move(plan);
  implementation_->create_hops();
}

const HopPlan& Network::get_hop_plan() const { return implementation_->get_topology().hop_plan; }

const LinkLoad& Network::get_hop_load(size_t hop_index, Direction direction) const {
  return implementation_->get_hops()[get_directed_index(hop_index, direction)].get_link().get_load();
}

void Network::set_hop_rate_factor(size_t hop_index, double rate_factor) {
  for (const Direction direction : kDirections)
    implementation_->set_hop_rate_factor(get_directed_index(hop_index, direction), rate_factor);
}

void Network::start_measurement() {
  for (const Channel& channel : implementation_->get_topology().channels)
    channel.model->set_time_zero(get_time());
  for (VirtualHop& hop : implementation_->get_hops()) hop.get_link().set_time_zero(get_time());
}

void Network::set_address_block(LinkId link, uint32_t block) {
  const SocketIndex socket = implementation_->get_channel(link, Direction::kUplink).source;
  implementation_->get_topology().sockets[socket].address_block = block;
}

void Network::share_public_address(std::span<const LinkId> links) {
  const SocketIndex owner = implementation_->get_channel(links.front(), Direction::kUplink).source;
  const AddressIndex address_index = implementation_->get_topology().allocate_address(owner);
  for (const LinkId link : links) {
    implementation_->get_channel(link, Direction::kUplink).public_address_index = address_index;
    rebind_nat(link);
  }
}

void Network::rebind_nat(LinkId link) {
  Channel& uplink = implementation_->get_channel(link, Direction::kUplink);
  uplink.source_address_index =
      implementation_->get_topology().allocate_address(uplink.source, uplink.public_address_index);
}

void Network::inject_datagram(LinkId link, Direction direction, ByteSpan datagram) {
  implementation_->inject_datagram(get_channel_index(link, direction), datagram);
}

void Network::set_packet_filter(PacketFilter filter) {
  implementation_->get_topology().packet_filter = std::move(filter);
}

void Network::set_arrival_observer(ArrivalObserver observer) {
  implementation_->get_topology().arrival_observer = std::move(observer);
}

void Network::schedule_action(TimePoint time, std::function<void()> action) {
  implementation_->schedule_action(time, std::move(action));
}

void Network::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Network::run_until(const std::function<bool()>& condition, Duration timeout) {
  return implementation_->run_until(condition, get_time() + timeout);
}

TimePoint Network::get_time() const { return implementation_->get_time(); }

uint64_t Network::get_trace_hash() const {
  uint64_t hash = 0;
  for (const VirtualHost& host : implementation_->get_hosts()) hash = Random(hash ^ host.get_trace_hash())();
  return hash;
}

uint64_t Network::get_busy_loop_count() const {
  uint64_t count = 0;
  for (const VirtualHost& host : implementation_->get_hosts()) count += host.get_busy_loop_count();
  return count;
}

}  // namespace rankcast::testbed
