#include "testbed/network/virtual_host.hpp"

#include <spdlog/spdlog.h>

#include <utility>

namespace rankcast::testbed {
namespace {

/// The packets that the socket buffer of a paused host keeps.
constexpr size_t kSocketBufferPackets = 2048;

/// A node that still reports work after this many polls at one instant would use a whole core in a daemon.
constexpr size_t kMaxPollsPerInstant = 1000;

/// The last bytes of a datagram are a checksum or a tag of all its bytes.
uint64_t hash_datagram(ByteSpan datagram) {
  constexpr size_t kHashedBytes = 32;
  return std::hash<std::string_view>{}(
      as_string_view(datagram.last(std::min(datagram.size(), kHashedBytes))));
}

}  // namespace

VirtualHost::VirtualHost(HostId id, Topology& topology, const TimePoint& network_time, uint64_t seed)
    : id_(id), topology_(&topology), network_time_(&network_time), random_(seed), now_(network_time) {
  open_socket(0);
}

SocketIndex VirtualHost::open_socket(uint16_t index_in_host) {
  while (sockets_.size() <= index_in_host) {
    topology_->sockets.push_back({.host = id_, .index_in_host = static_cast<uint16_t>(sockets_.size())});
    sockets_.push_back(static_cast<SocketIndex>(topology_->sockets.size() - 1));
    topology_->sockets.back().address_index = topology_->allocate_address(sockets_.back());
  }
  return sockets_[index_in_host];
}

void VirtualHost::start_node(Node& node) {
  node_ = &node;
  wake_node();
}

void VirtualHost::stop_node() {
  node_ = nullptr;
  is_paused_ = false;
  is_exiting_ = false;
  now_ = std::max(now_, *network_time_);
  deadline_ = kNoDeadline;
  tasks_.clear();
  task_queue_end_times_.clear();
}

void VirtualHost::resume_node() {
  if (std::exchange(is_paused_, false)) delivery_limit_ = kSocketBufferPackets;
  wake_node();
}

void VirtualHost::wake_node() {
  now_ = std::max(now_, *network_time_);
  if (node_ != nullptr) deadline_ = now_;
}

void VirtualHost::submit_task(size_t queue_index, std::function<void()> work,
                              std::function<void(TimePoint)> completion) {
  const Duration latency = topology_->options.task_latency;
  TimePoint& end_time = task_queue_end_times_[queue_index];
  end_time = std::max({end_time, now_, *network_time_}) + latency +
             Duration(random_.sample_below(static_cast<uint64_t>(latency.count()) + 1));
  tasks_.emplace(end_time, Task{std::move(work), std::move(completion)});
}

TimePoint VirtualHost::get_wake_time() const {
  if (is_paused_) return kNoDeadline;
  TimePoint time = std::min(deadline_, std::max(arrivals_.get_front_time(), input_gate_.get_read_time()));
  if (node_ != nullptr && !tasks_.empty()) time = std::min(time, tasks_.begin()->first);
  const Duration resolution = topology_->options.timer_resolution;
  if (time > kNoDeadline - resolution) return kNoDeadline;
  time = std::max(time, now_) + (resolution - 1ns);
  return time - (time.time_since_epoch() % resolution);
}

void VirtualHost::run_window(TimePoint end_time, Outbox& outbox) {
  outbox_ = &outbox;
  for (TimePoint time = get_wake_time(); time < end_time; time = get_wake_time()) {
    const TimePoint last_time = std::exchange(now_, time);
    deliver_due_packets(topology_->options.batches_input ? last_time : time);
    if (node_ == nullptr) continue;
    run_due_tasks();
    poll_node();
  }
}

void VirtualHost::run_due_tasks() {
  while (!tasks_.empty() && tasks_.begin()->first <= now_) {
    const auto entry = tasks_.extract(tasks_.begin());
    if (entry.mapped().work) entry.mapped().work();
    if (entry.mapped().completion) entry.mapped().completion(now_);
  }
}

void VirtualHost::deliver_due_packets(TimePoint min_time) {
  size_t remaining_count = std::exchange(delivery_limit_, SIZE_MAX);
  std::optional<PacketRoute> route;
  std::optional<NetworkPath> path;
  while (arrivals_.get_front_time() <= now_) {
    const LinkPacket packet = arrivals_.pop_packet();
    if (route != PacketRoute::from_link_packet(packet)) {
      route = PacketRoute::from_link_packet(packet);
      path = find_arrival_path(*route);
    }
    min_time = std::max(min_time, packet.time);
    if (!path || remaining_count == 0) continue;
    --remaining_count;
    deliver_packet(min_time, *route, *path, packet.datagram.get_bytes());
  }
}

std::optional<NetworkPath> VirtualHost::find_arrival_path(const PacketRoute& route) const {
  const Channel& reverse_channel = topology_->channels[route.channel_index ^ 1U];
  const Socket& socket = topology_->sockets[reverse_channel.source];
  const bool is_filtered =
      reverse_channel.is_source_behind_nat && now_ > reverse_channel.last_send_time + kNatTimeout;
  if (node_ == nullptr || is_filtered ||
      reverse_channel.source_address_index != route.destination_address_index) {
    return std::nullopt;
  }
  return NetworkPath{.remote = topology_->addresses[route.source_address_index].address,
                     .socket_index = socket.index_in_host,
                     .ecn = route.ecn};
}

void VirtualHost::deliver_packet(TimePoint time, const PacketRoute& route, const NetworkPath& path,
                                 ByteSpan datagram) {
  const uint64_t packet_hash = hash_datagram(datagram) + route.channel_index;
  trace_hash_ =
      Random((trace_hash_ + static_cast<uint64_t>(time.time_since_epoch().count())) ^ packet_hash)();
  if (topology_->arrival_observer) {
    topology_->arrival_observer(time, get_link_id(route.channel_index), get_direction(route.channel_index),
                                get_ip_size(topology_->options.payload_mode, datagram));
  }
  input_gate_.count_datagram(datagram.size());
  node_->handle_datagram(time, path, datagram);
}

void VirtualHost::poll_node() {
  deadline_ = now_;
  for (size_t poll_count = 0; deadline_ <= now_ && poll_count < kMaxPollsPerInstant; ++poll_count) {
    deadline_ = node_->poll(now_, *this);
    send_allocated_datagrams();
  }
  if (deadline_ <= now_) {
    if (busy_loop_count_++ == 0) {
      spdlog::error("host {}: poll() returned a due deadline {} times at {:.6f} s",
                    static_cast<uint32_t>(id_), kMaxPollsPerInstant, to_seconds(now_ - kNetworkStartTime));
    }
    deadline_ = now_ + 1ms;
  }
  if (topology_->options.batches_input)
    input_gate_.handle_poll(now_, deadline_, node_->get_max_input_delay());
  if (is_exiting_) stop_node();
}

MutableByteSpan VirtualHost::allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) {
  send_allocated_datagrams();
  allocated_burst_ = {now_, id_, path, SharedBytes(size_bytes * count), size_bytes};
  return allocated_burst_->bytes.get_mutable_bytes();
}

std::optional<PacketRoute> VirtualHost::find_route(const NetworkPath& path) const {
  const std::optional<AddressIndex> address_index = topology_->find_address(path.remote);
  if (!address_index || path.socket_index >= sockets_.size()) return std::nullopt;
  const SocketIndex source = sockets_[path.socket_index];
  const auto channel_index = topology_->find_channel(source, topology_->addresses[*address_index].owner);
  if (!channel_index) return std::nullopt;
  return PacketRoute{*channel_index, topology_->channels[*channel_index].source_address_index, *address_index,
                     path.ecn};
}

void VirtualHost::send_allocated_datagrams() {
  if (!allocated_burst_) return;
  if (!send_burst(*allocated_burst_, *outbox_) && topology_->link_factory) {
    const std::scoped_lock lock(topology_->unrouted_mutex);
    topology_->unrouted_bursts.push_back(std::move(*allocated_burst_));
  }
  allocated_burst_.reset();
}

bool VirtualHost::send_burst(const SentBurst& burst, Outbox& outbox) {
  const std::optional<PacketRoute> route = find_route(burst.path);
  if (!route) return false;
  for (size_t offset = 0; offset < burst.bytes.get_bytes().size(); offset += burst.datagram_bytes) {
    SharedBytes datagram = burst.bytes.share_part(offset, burst.datagram_bytes);
    if (!topology_->packet_filter || filter_datagram(burst.time, *route, datagram))
      transmit_datagram(burst.time, *route, std::move(datagram), outbox);
  }
  return true;
}

bool VirtualHost::filter_datagram(TimePoint now, const PacketRoute& route, SharedBytes& datagram) const {
  SentPacket packet{.time = now,
                    .source = id_,
                    .destination = topology_->channels[route.channel_index].destination_host,
                    .link = get_link_id(route.channel_index),
                    .direction = get_direction(route.channel_index),
                    .datagram = Bytes(datagram.get_bytes().begin(), datagram.get_bytes().end())};
  if (!topology_->packet_filter(packet)) return false;
  if (!std::ranges::equal(packet.datagram, datagram.get_bytes())) datagram = SharedBytes(packet.datagram);
  return true;
}

void VirtualHost::transmit_datagram(TimePoint now, const PacketRoute& route, SharedBytes datagram,
                                    Outbox& outbox) {
  Channel& channel = topology_->channels[route.channel_index];
  if (channel.is_udp_blocked && !is_tcp_segment(datagram.get_bytes())) return;
  channel.last_send_time = now;
  const size_t ip_size_bytes = get_ip_size(topology_->options.payload_mode, datagram.get_bytes());
  LinkPacket packet = route.make_link_packet(now, std::move(datagram), ip_size_bytes);
  if (const std::optional<uint32_t> hop_index = channel.hop_path.find_next_hop(packet)) {
    if (channel.model->admit_packet(ip_size_bytes) != LinkDrop::kNone) return;
    channel.hop_path.add_delay(packet);
    outbox.send_packet(*topology_->hops[*hop_index], std::move(packet));
    return;
  }
  const Transmission transmission = channel.model->transmit_packet(now, ip_size_bytes);
  if (transmission.drop != LinkDrop::kNone) return;
  channel.model->damage_datagram(transmission, packet.datagram);
  packet.time = std::max(transmission.arrival_time, now + 1ns);
  if (transmission.is_duplicated) outbox.send_packet(*channel.destination_actor, LinkPacket(packet));
  outbox.send_packet(*channel.destination_actor, std::move(packet));
}

}  // namespace rankcast::testbed
