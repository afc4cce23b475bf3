// Conservative parallel discrete-event simulation. A window is no longer than the smallest link delay, so no
// packet sent in a window arrives in it, and the hosts of one window are independent.
#include "testbed/network/network.hpp"

#include <deque>
#include <utility>

#include "base/result.hpp"
#include "testbed/network/hop_scheduler.hpp"
#include "testbed/network/virtual_host.hpp"

namespace rankcast::testbed {
namespace {

/// With fewer due hosts, waking the threads costs more than it saves.
constexpr size_t kMinParallelHostCount = 16;
constexpr size_t kMinParallelDistributionHostCount = 256;

/// Consecutive hosts share cache lines, so one thread distributes to all of them.
constexpr size_t kHostsPerPartitionRange = 8;

}  // namespace

class Network::Implementation {
 public:
  explicit Implementation(const NetworkOptions& options)
      : topology_{.options = options},
        random_(options.seed),
        window_(options.max_window),
        outboxes_(options.thread_count),
        parallel_loop_(options.thread_count),
        hops_(topology_, outboxes_, parallel_loop_) {}

  HostId add_host() {
    const HostId id{static_cast<uint32_t>(hosts_.size())};
    hosts_.emplace_back(id, topology_, now_, random_());
    wake_queue_.set_id_count(hosts_.size());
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
    window_ = topology_.options.max_window;
    limit_window(hops_.create_hops());
    for (ChannelIndex index = 0; index < topology_.channels.size(); ++index) {
      if (!topology_.hop_plan.has_route(index / 2))
        limit_window(topology_.channels[index].model->get_parameters().get_min_delay());
    }
  }

  /// Calls `method` of the host and reschedules the host.
  void change_host(HostId id, void (VirtualHost::*method)()) {
    (get_host(id).*method)();
    schedule_host(id);
  }

  void schedule_host(HostId id) { wake_queue_.schedule_wake(id, get_host(id).get_next_event_time()); }

  void inject_datagram(ChannelIndex channel_index, Bytes datagram) {
    const Channel& channel = topology_.channels[channel_index];
    const Socket& source = topology_.sockets[channel.source];
    const PacketRoute route{channel_index, channel.source_address_index,
                            topology_.channels[channel_index ^ 1U].source_address_index};
    get_host(source.host).transmit_datagram(now_, route, datagram, outboxes_[0]);
    hops_.distribute_packets();
    distribute_batches();
  }

  void schedule_action(TimePoint time, std::function<void()> action) {
    actions_.emplace(std::max(time, now_), std::move(action));
  }

  bool run_until(const std::function<bool()>& condition, TimePoint end_time) {
    for (uint32_t index = 0; index < hosts_.size(); ++index)
      change_host(HostId{index}, &VirtualHost::wake_node);
    while (!condition()) {
      const TimePoint action_time = actions_.empty() ? kNoDeadline : actions_.begin()->first;
      const TimePoint wake_time = std::min(wake_queue_.find_next_wake_time(), hops_.find_next_wake_time());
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
  HopScheduler& get_hops() { return hops_; }
  [[nodiscard]] const std::deque<VirtualHost>& get_hosts() const { return hosts_; }
  [[nodiscard]] TimePoint get_time() const { return now_; }

 private:
  void add_channel(SocketIndex source, SocketIndex destination) {
    topology_.sockets[source].outgoing_channels.push_back(
        static_cast<ChannelIndex>(topology_.channels.size()));
    topology_.channels.push_back({source, destination, topology_.sockets[destination].host,
                                  topology_.sockets[source].address_index,
                                  std::make_shared<LinkModel>(DirectionParameters{}, random_())});
    for (Outbox& outbox : outboxes_) outbox.newest_batch_indices.push_back(0);
  }

  void run_window(TimePoint end_time) {
    wake_queue_.take_due_ids(end_time, due_hosts_);
    if (outboxes_.size() == 1 || due_hosts_.size() < kMinParallelHostCount) {
      for (const HostId id : due_hosts_) get_host(id).run_window(end_time, outboxes_[0]);
    } else {
      // Routers have the lowest identifiers and the most events, so starting with them balances the threads.
      std::ranges::sort(due_hosts_);
      parallel_loop_.run_iterations(due_hosts_.size(), [&](size_t index, size_t thread_index) {
        get_host(due_hosts_[index]).run_window(end_time, outboxes_[thread_index]);
      });
    }
    hops_.run_window(end_time);
    now_ = end_time - 1ns;
    distribute_batches();
  }

  /// Moves the batches to their destinations, and reschedules those and the due hosts.
  void distribute_batches() {
    const size_t partition_count =
        due_hosts_.size() < kMinParallelDistributionHostCount ? 1 : outboxes_.size();
    if (partition_count == 1) {
      distribute_partition(0, 1);
    } else {
      parallel_loop_.run_iterations(partition_count, [&](size_t index, size_t /*thread_index*/) {
        distribute_partition(index, partition_count);
      });
    }
    for (Outbox& outbox : outboxes_) {
      for (const HostId id : outbox.rescheduled_hosts) wake_queue_.push_entry(id);
      outbox.rescheduled_hosts.clear();
      outbox.batches.clear();
      outbox.destinations.clear();
    }
    due_hosts_.clear();
  }

  void distribute_partition(size_t partition_index, size_t partition_count) {
    const auto is_in_partition = [&](HostId id) {
      return static_cast<size_t>(id) / kHostsPerPartitionRange % partition_count == partition_index;
    };
    const auto reschedule_hosts = [&](const std::vector<HostId>& ids) {
      for (const HostId id : ids) {
        if (is_in_partition(id) && wake_queue_.update_wake_time(id, get_host(id).get_next_event_time()))
          outboxes_[partition_index].rescheduled_hosts.push_back(id);
      }
    };
    for (Outbox& outbox : outboxes_) {
      for (size_t index = 0; index < outbox.batches.size(); ++index) {
        const HostId id = outbox.destinations[index];
        if (is_in_partition(id)) get_host(id).receive_batch(std::move(outbox.batches[index]));
      }
    }
    reschedule_hosts(due_hosts_);
    for (const Outbox& outbox : outboxes_) reschedule_hosts(outbox.destinations);
  }

  Topology topology_;
  Random random_;
  Duration window_;
  TimePoint now_ = kNetworkStartTime;
  std::deque<VirtualHost> hosts_;
  WakeQueue<HostId> wake_queue_;
  std::multimap<TimePoint, std::function<void()>> actions_;
  std::vector<HostId> due_hosts_;
  std::vector<Outbox> outboxes_;
  ParallelLoop parallel_loop_;
  HopScheduler hops_;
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
  for (const Direction direction : kDirections) {
    get_link_model(link, direction).set_parameters(parameters.get_direction(direction));
    implementation_->get_channel(link, direction).is_udp_blocked = parameters.is_udp_blocked;
    implementation_->limit_window(parameters.get_direction(direction).get_min_delay());
  }
  implementation_->get_channel(link, Direction::kUplink).is_source_behind_nat = parameters.has_nat;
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
  return implementation_->get_hops().get_link(get_directed_index(hop_index, direction)).get_load();
}

void Network::set_hop_rate_factor(size_t hop_index, double rate_factor) {
  for (const Direction direction : kDirections)
    implementation_->get_hops().set_rate_factor(get_time(), get_directed_index(hop_index, direction),
                                                rate_factor);
}

void Network::start_measurement() {
  for (const Channel& channel : implementation_->get_topology().channels)
    channel.model->set_time_zero(get_time());
  for (uint32_t index = 0; index < 2 * get_hop_plan().hops.size(); ++index)
    implementation_->get_hops().get_link(index).set_time_zero(get_time());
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
  implementation_->inject_datagram(get_channel_index(link, direction),
                                   Bytes(datagram.begin(), datagram.end()));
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
