#include "testbed/emulator/emulated_link.hpp"

#include "testbed/faults/fault_state.hpp"
#include "testbed/link/hop_plan.hpp"

namespace rankcast::testbed {
namespace {

/// The mean lag is half a tick, so it adds at most 10% to a link's delay.
constexpr int kMinTicksPerDelay = 5;

/// The packets of one tick fit a socket buffer of the default size.
constexpr double kMaxBytesPerTick = 128'000;

}  // namespace

EmulatedLink::EmulatedLink(WorkerContext& context, const ScenarioLink& link, PortFactory make_upstream_port,
                           Timer& timer, PortReceiver downstream_receiver)
    : context_(&context),
      parameters_(&link.parameters),
      make_upstream_port_(std::move(make_upstream_port)),
      timer_(&timer),
      downstream_receiver_(std::move(downstream_receiver)),
      downlink_(link.parameters.downlink, link.downlink_seed, context.packet_pools),
      uplink_(link.parameters.uplink, link.uplink_seed, context.packet_pools),
      has_nat_(link.parameters.has_nat) {
  const DirectionParameters& downlink = link.parameters.downlink;
  context.reactor.limit_tick(std::min(downlink.get_min_delay() / kMinTicksPerDelay,
                                      from_seconds(8 * kMaxBytesPerTick / downlink.rate_bps)));
}

void EmulatedLink::open_link() {
  if (upstream_port_) return;
  upstream_port_ = make_upstream_port_([this](TimePoint now, ByteSpan datagram, EcnCodepoint ecn) {
    send_datagram(Direction::kDownlink, now, datagram, ecn);
  });
}

void EmulatedLink::set_meter(ClientMeter& meter, size_t interface_index) {
  meter_ = &meter;
  interface_index_ = interface_index;
}

void EmulatedLink::send_uplink(TimePoint now, ByteSpan datagram, EcnCodepoint ecn) {
  nat_expiry_time_ = now + kNatTimeout;
  if (meter_ != nullptr)
    meter_->count_sent_packet(context_->get_time_s(now), interface_index_,
                              datagram.size() + kIpOverheadBytes);
  send_datagram(Direction::kUplink, now, datagram, ecn);
}

void EmulatedLink::send_datagram(Direction direction, TimePoint now, ByteSpan datagram, EcnCodepoint ecn) {
  ++context_->reactor.get_counters().packet_count;
  if (datagram.size() > kMaxQueuedDatagramBytes) return;
  if (parameters_->is_udp_blocked && !is_tcp_segment(datagram)) return;
  TimePoint& send_time = last_send_times_[static_cast<size_t>(direction)];
  send_time = std::max(send_time, now);
  if (!forward_packet_) {
    const Transmission transmission = get_line(direction).send_datagram(send_time, datagram, ecn);
    if (transmission.drop == LinkDrop::kNone)
      schedule_arrival(direction, transmission.arrival_time, transmission.queue_delay);
    return;
  }
  const auto ip_size_bytes = static_cast<uint32_t>(datagram.size() + kIpOverheadBytes);
  if (get_model(direction).admit_packet(ip_size_bytes) != LinkDrop::kNone) return;
  forward_packet_({.time = send_time,
                   .datagram = context_->packet_pools.datagrams.copy_datagram(datagram),
                   .ip_size_bytes = ip_size_bytes,
                   .flow_id = get_directed_index(link_index_, direction),
                   .ecn = ecn});
}

void EmulatedLink::set_route(size_t link_index, QueuedLink::PacketReceiver forward_packet) {
  link_index_ = link_index;
  forward_packet_ = std::move(forward_packet);
}

void EmulatedLink::receive_routed_packet(LinkPacket&& packet) {
  const Direction direction = get_direction(packet.flow_id);
  if (!get_model(direction).deliver_packet(packet.ip_size_bytes, packet.queue_delay)) return;
  schedule_arrival(direction, packet.time, packet.queue_delay);
  get_line(direction).insert_routed_packet(std::move(packet));
}

void EmulatedLink::schedule_arrival(Direction direction, TimePoint arrival_time, Duration queue_delay) {
  if (meter_ != nullptr && direction == Direction::kDownlink) meter_->add_queue_delay(queue_delay);
  context_->reactor.schedule_timer(*timer_, arrival_time);
}

void EmulatedLink::set_rate_factor(double rate_factor) {
  for (const Direction direction : kDirections) get_model(direction).set_rate_factor(rate_factor);
}

void EmulatedLink::deliver_uplink(TimePoint now) {
  uplink_.deliver_packets(now, [&](const QueuedPacket& packet) {
    context_->reactor.get_counters().lags.add_duration(now - packet.arrival_time);
    if (upstream_port_) upstream_port_->send_datagram(packet.datagram, packet.ecn);
  });
}

void EmulatedLink::deliver_downlink(TimePoint now, TimePoint end_time) {
  downlink_.deliver_packets(end_time, [&](const QueuedPacket& packet) {
    context_->reactor.get_counters().lags.add_duration(now - packet.arrival_time);
    if (has_nat_ && packet.arrival_time > nat_expiry_time_) return;
    if (meter_ != nullptr) {
      meter_->count_received_packet(context_->get_time_s(packet.arrival_time), interface_index_,
                                    packet.datagram.size() + kIpOverheadBytes);
    }
    downstream_receiver_(packet.arrival_time, packet.datagram, packet.ecn);
  });
}

void EmulatedLink::schedule_delivery() {
  context_->reactor.schedule_timer(
      *timer_, std::min(downlink_.get_next_arrival_time(), uplink_.get_next_arrival_time()));
}

void EmulatedLink::apply_fault(const Fault& fault, Direction direction, bool is_revert) {
  if (fault.action != FaultAction::kNatRebind) {
    apply_fault_to_model(fault, !is_revert, parameters_->get_direction(direction), get_model(direction));
  } else if (upstream_port_ && !is_revert) {
    upstream_port_->rebind_address();
  }
}

void EmulatedLink::start_measurement() {
  downlink_.get_model().set_time_zero(context_->time_zero);
  uplink_.get_model().set_time_zero(context_->time_zero);
  take_traffic();
}

LinkTraffic EmulatedLink::take_traffic() {
  LinkTraffic traffic;
  for (const Direction direction : {Direction::kDownlink, Direction::kUplink}) {
    const auto index = static_cast<size_t>(direction);
    const LinkCounters& counters = get_model(direction).get_counters();
    traffic.bytes_sent[index] =
        counters.bytes_sent - std::exchange(reported_traffic_.bytes_sent[index], counters.bytes_sent);
    traffic.bytes_delivered[index] =
        counters.bytes_delivered -
        std::exchange(reported_traffic_.bytes_delivered[index], counters.bytes_delivered);
  }
  return traffic;
}

ProcessLink::ProcessLink(WorkerContext& context, const ScenarioLink& link, PortFactory make_upstream_port,
                         HostRole downstream_role)
    : link_(context, link, std::move(make_upstream_port), timer_,
            [this](TimePoint /*arrival_time*/, ByteSpan datagram, EcnCodepoint ecn) {
              port_.send_datagram(datagram, ecn);
            }),
      tcp_proxy_(downstream_role == HostRole::kClient ? std::make_unique<TcpProxy>(context.reactor)
                                                      : nullptr),
      port_(context.reactor, tcp_proxy_.get(), std::nullopt,
            [this](TimePoint now, ByteSpan datagram, EcnCodepoint ecn) {
              link_.send_uplink(now, datagram, ecn);
            }) {
  if (tcp_proxy_) tcp_proxy_->start_listening();
  timer_.callback = [this](TimePoint now) {
    link_.deliver_downlink(now, now);
    link_.deliver_uplink(now);
    link_.schedule_delivery();
  };
}

}  // namespace rankcast::testbed
