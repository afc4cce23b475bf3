#include "testbed/emulator/hop_forwarder.hpp"

#include "base/serialization.hpp"
#include "testbed/scenario/hop_planning.hpp"

namespace rankcast::testbed {
namespace {

/// A hop stays this far behind, plus a tick per earlier hop, so that the packets of all sockets and threads
/// have reached it and enter its queue in the order of their timestamps.
constexpr Duration kSortingDelay = 1ms;

/// The delay of a route covers kSortingDelay and a tick per hop twice.
constexpr int kMinTicksPerRoute = 10;

/// All threads compute the same result.
Duration choose_tick(const HopPlan& plan) {
  Duration tick = kSortingDelay / 2;
  for (const std::vector<uint32_t>& route : plan.routes) {
    Duration delay{};
    for (const uint32_t index : route) delay += plan.hops[index].parameters.downlink.get_min_delay();
    if (!route.empty()) tick = std::min(tick, delay / kMinTicksPerRoute);
  }
  return std::max(tick, kMinTick);
}

}  // namespace

LinkPacketHeader encode_link_packet_header(const LinkPacket& packet) {
  LinkPacketHeader header{};
  store_big_endian(header.data(), static_cast<uint64_t>(packet.time.time_since_epoch().count()), 8);
  store_big_endian(&header[8], static_cast<uint64_t>(packet.queue_delay / 1us), 4);
  store_big_endian(&header[12], packet.flow_id, 4);
  store_big_endian(&header[16], packet.ip_size_bytes, 2);
  header[18] = packet.hop_count;
  return header;
}

std::optional<LinkPacket> parse_link_packet(const SharedBytes& bytes, EcnCodepoint ecn,
                                            Duration clock_offset) {
  ByteReader reader(bytes.get_bytes());
  const auto time_ns = reader.read_integer<uint64_t>();
  LinkPacket packet{.ecn = ecn, .queue_delay = reader.read_integer<uint32_t>() * 1us};
  packet.flow_id = reader.read_integer<uint32_t>();
  packet.ip_size_bytes = reader.read_integer<uint16_t>();
  packet.hop_count = reader.read_integer<uint8_t>();
  if (bytes.get_bytes().size() < sizeof(LinkPacketHeader) || time_ns > INT64_MAX / 4) return std::nullopt;
  packet.time = TimePoint(Duration(time_ns)) + clock_offset;
  packet.datagram = bytes.share_part(sizeof(LinkPacketHeader), SIZE_MAX);
  return packet;
}

HopForwarder::HopForwarder(Reactor& reactor, HopForwarderOptions options)
    : reactor_(&reactor),
      options_(std::move(options)),
      link_count_(options_.scenario->count_links()),
      forward_packet_(std::bind_front(&HopForwarder::forward_packet, this)) {
  if (options_.tunnel != nullptr)
    options_.tunnel->set_receiver(kPacketChannel, std::bind_front(&HopForwarder::receive_from_tunnel, this));
  const HopPlan& plan = *options_.plan;
  if (plan.hops.empty()) return;
  const Duration tick = choose_tick(plan);
  for (uint32_t index = 0; index < 2 * plan.hops.size(); ++index) {
    if (options_.placement->locate_hop(index) != options_.location) continue;
    LocalHop& hop = hops_.try_emplace(index, plan, index).first->second;
    const auto& [depth, lookahead] = (*options_.positions)[index];
    hop.time_offset = lookahead - kSortingDelay - (static_cast<int>(depth) * tick);
    hop.own_timer.callback = [this, &hop](TimePoint now) {
      run_hop(hop, now + hop.time_offset + 1ns);
      schedule_hop(hop);
    };
  }
  reactor.limit_tick(tick);
}

void HopForwarder::select_flow(uint32_t flow_id) {
  const auto [entry, is_new] = flows_.try_emplace(flow_id);
  Flow& flow = entry->second;
  get_cache_entry(flow_id) = {&flow, flow_id};
  if (!is_new) return;
  const HopPlan& plan = *options_.plan;
  const LinkDirection link_direction{flow_id / 2, get_direction(flow_id)};
  const ScenarioLink link = options_.scenario->make_link(link_direction.link_index);
  flow.path = plan.make_path(
      link.primary_link_index ? make_alternate_route(plan, link) : plan.routes[link_direction.link_index],
      get_route_delay(link), link_direction.direction);
  for (size_t index = 0; index < flow.path.hop_count; ++index) {
    const uint32_t hop_index = flow.path.directed_hop_indices[index];
    flow.locations[index] = options_.placement->locate_hop(hop_index);
    if (flow.locations[index] == options_.location) flow.local_hops[index] = &hops_.at(hop_index);
  }
  flow.locations[flow.path.hop_count] =
      options_.placement->locate_receiver(*options_.scenario, link_direction);
}

void HopForwarder::forward_packet(LinkPacket&& packet) {
  Flow& flow = get_flow(packet.flow_id);
  flow.path.add_delay(packet);
  dispatch_packet(flow, std::move(packet));
}

void HopForwarder::dispatch_packet(Flow& flow, LinkPacket&& packet) {
  Location location = flow.locations[packet.hop_count];
  const Location& own_location = options_.location;
  // One thread sends all packets to a shard, so that they share frames. Networks limit the rate of frames.
  if (location.shard_index != own_location.shard_index)
    location.thread_index = (location.shard_index + own_location.shard_index) % options_.thread_count;
  if (LocalHop* hop = flow.local_hops[packet.hop_count]) {
    const Duration lag = hop->link.get_last_event_time() - packet.time;
    if (lag > 0ns) reactor_->get_counters().lags.add_duration(lag);
    hop->link.add_packet(std::move(packet));
    schedule_hop(*hop);
  } else if (location.thread_index != own_location.thread_index) {
    if (location.thread_index >= outboxes_.size()) outboxes_.resize(location.thread_index + 1);
    outboxes_[location.thread_index].push_back(std::move(packet));
  } else if (location.shard_index != own_location.shard_index) {
    options_.tunnel->send_entry(location.shard_index, kPacketChannel, encode_link_packet_header(packet),
                                packet.datagram.get_bytes(), packet.ecn, packet.time);
  } else {
    if (!flow.receiver) flow.receiver = options_.get_link_receiver(packet.flow_id / 2);
    flow.receiver(std::move(packet));
  }
}

void HopForwarder::flush_packets() {
  for (size_t index = 0; index < outboxes_.size(); ++index) {
    if (!outboxes_[index].empty()) options_.post_packets(index, outboxes_[index]);
  }
}

void HopForwarder::set_rate_factor(TimePoint now, size_t hop_index, double rate_factor) {
  for (const Direction direction : kDirections) {
    const auto hop = hops_.find(get_directed_index(hop_index, direction));
    if (hop == hops_.end()) continue;
    hop->second.link.set_rate_factor(now, rate_factor);
    schedule_hop(hop->second);
  }
}

void HopForwarder::start_measurement(TimePoint time_zero) {
  for (auto& [index, hop] : hops_) hop.link.set_time_zero(time_zero);
}

std::vector<SharedLinkRecord> HopForwarder::list_records() const {
  std::vector<SharedLinkRecord> records;
  for (const auto& [index, hop] : hops_) {
    if (index / 2 < options_.scenario->shared_links.size() && get_direction(index) == Direction::kDownlink)
      records.push_back({hop.link.get_load(), index / 2});
  }
  return records;
}

void HopForwarder::receive_from_tunnel(const SharedBytes& bytes, EcnCodepoint ecn, Duration clock_offset) {
  std::optional<LinkPacket> packet = parse_link_packet(bytes, ecn, clock_offset);
  if (!packet || packet->flow_id / 2 >= link_count_) return;
  Flow& flow = get_flow(packet->flow_id);
  if (packet->hop_count <= flow.path.hop_count &&
      flow.locations[packet->hop_count].shard_index == options_.location.shard_index)
    dispatch_packet(flow, std::move(*packet));
}

}  // namespace rankcast::testbed
