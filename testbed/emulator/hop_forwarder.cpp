#include "testbed/emulator/hop_forwarder.hpp"

#include "base/serialization.hpp"
#include "io/system.hpp"
#include "testbed/emulator/packet_queue.hpp"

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

Bytes encode_link_packet(const LinkPacket& packet, TimePoint send_time) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_integer(static_cast<uint64_t>((packet.time - send_time).count()));
  writer.write_integer(static_cast<uint32_t>(packet.queue_delay / 1us));
  writer.write_integer(packet.flow_id);
  writer.write_integer(static_cast<uint16_t>(packet.ip_size_bytes));
  writer.write_integer(packet.hop_count);
  writer.write_sized_bytes(packet.datagram);
  return bytes;
}

std::optional<LinkPacket> parse_link_packet(ByteSpan bytes, EcnCodepoint ecn, TimePoint receive_time) {
  ByteReader reader(bytes);
  const Duration time_offset(static_cast<int64_t>(reader.read_integer<uint64_t>()));
  LinkPacket packet{.ecn = ecn, .queue_delay = reader.read_integer<uint32_t>() * 1us};
  packet.flow_id = reader.read_integer<uint32_t>();
  packet.ip_size_bytes = reader.read_integer<uint16_t>();
  packet.hop_count = reader.read_integer<uint8_t>();
  const ByteSpan datagram = reader.read_sized_bytes();
  if (!reader.is_complete() || time_offset < -24h || time_offset > 24h ||
      datagram.size() > kMaxQueuedDatagramBytes)
    return std::nullopt;
  packet.time = receive_time + time_offset;
  packet.datagram.assign(datagram.begin(), datagram.end());
  return packet;
}

HopForwarder::HopForwarder(Reactor& reactor, HopForwarderOptions options)
    : reactor_(&reactor), options_(std::move(options)) {
  const HopPlan& plan = *options_.plan;
  if (plan.hops.empty()) return;
  const Duration tick = choose_tick(plan);
  const std::vector<HopPosition> positions = plan.compute_positions();
  for (uint32_t index = 0; index < positions.size(); ++index) {
    if (options_.placement->hop_locations[index / 2] != options_.location) continue;
    LocalHop& hop = hops_.try_emplace(index, plan.get_parameters(index), plan.get_seed(index)).first->second;
    hop.time_offset =
        positions[index].lookahead - kSortingDelay - (static_cast<int>(positions[index].depth) * tick);
    hop.timer.callback = [this, &hop](TimePoint now) {
      hop.link.run_until(now + hop.time_offset + 1ns,
                         [this](LinkPacket&& packet) { forward_packet(std::move(packet)); });
      schedule_hop(hop);
    };
  }
  reactor.limit_tick(tick);
  reactor.set_tick_handler([this] { post_outboxes(); });
  if (options_.tunnel != nullptr) {
    options_.tunnel->set_receiver(plan.routes.size(),
                                  std::bind_front(&HopForwarder::receive_from_tunnel, this));
  }
}

void HopForwarder::forward_packet(LinkPacket&& packet) {
  const std::optional<uint32_t> index = options_.plan->find_next_hop(packet);
  const Location location = locate_packet(packet, index);
  if (location.shard_index != options_.location.shard_index) {
    options_.tunnel->send_datagram(location.shard_index, options_.plan->routes.size(),
                                   encode_link_packet(packet, get_current_time()), packet.ecn);
  } else if (location.thread_index != options_.location.thread_index) {
    outboxes_[location.thread_index].push_back(std::move(packet));
  } else if (index) {
    LocalHop& hop = hops_.at(*index);
    const Duration lag = hop.link.get_last_event_time() - packet.time;
    if (lag > 0ns) reactor_->get_counters().lags.add_duration(lag);
    hop.link.add_packet(std::move(packet));
    schedule_hop(hop);
  } else {
    options_.deliver_packet(std::move(packet));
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

std::vector<SharedLinkRecord> HopForwarder::list_records(size_t shared_link_count) const {
  std::vector<SharedLinkRecord> records;
  for (const auto& [index, hop] : hops_) {
    if (index / 2 < shared_link_count && get_direction(index) == Direction::kDownlink)
      records.push_back({hop.link.get_load(), index / 2});
  }
  return records;
}

Location HopForwarder::locate_packet(const LinkPacket& packet, std::optional<uint32_t> next_hop_index) const {
  return next_hop_index ? options_.placement->hop_locations[*next_hop_index / 2]
                        : options_.placement->link_locations[packet.flow_id / 2];
}

void HopForwarder::schedule_hop(LocalHop& hop) {
  const TimePoint time = hop.link.get_next_event_time();
  if (time != kNoDeadline) reactor_->schedule_timer(hop.timer, time - hop.time_offset);
}

void HopForwarder::receive_from_tunnel(TimePoint receive_time, ByteSpan bytes, EcnCodepoint ecn) {
  std::optional<LinkPacket> packet = parse_link_packet(bytes, ecn, receive_time);
  if (packet && options_.plan->has_route(packet->flow_id / 2) &&
      locate_packet(*packet, options_.plan->find_next_hop(*packet)).shard_index ==
          options_.location.shard_index) {
    forward_packet(std::move(*packet));
  }
}

void HopForwarder::post_outboxes() {
  for (auto& [thread_index, packets] : outboxes_) options_.post_packets(thread_index, std::move(packets));
  outboxes_.clear();
}

}  // namespace rankcast::testbed
