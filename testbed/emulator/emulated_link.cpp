#include "testbed/emulator/emulated_link.hpp"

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
      downlink_(link.parameters.downlink, link.downlink_seed, context.chunk_pool),
      uplink_(link.parameters.uplink, link.uplink_seed, context.chunk_pool),
      has_nat_(link.parameters.has_nat) {
  const DirectionParameters& downlink = link.parameters.downlink;
  context.reactor.limit_tick(std::min(downlink.get_min_delay() / kMinTicksPerDelay,
                                      from_seconds(8 * kMaxBytesPerTick / downlink.rate_bps)));
}

void EmulatedLink::open_link() {
  if (upstream_port_) return;
  upstream_port_ =
      make_upstream_port_([this](TimePoint now, ByteSpan datagram) { send_downlink(now, datagram); });
}

void EmulatedLink::set_meter(ClientMeter& meter, size_t interface_index) {
  meter_ = &meter;
  interface_index_ = interface_index;
}

void EmulatedLink::send_uplink(TimePoint now, ByteSpan datagram) {
  ++context_->reactor.get_counters().packet_count;
  nat_expiry_time_ = now + kNatTimeout;
  if (meter_ != nullptr)
    meter_->count_sent_packet(context_->get_time_s(now), interface_index_,
                              datagram.size() + kIpOverheadBytes);
  const Transmission transmission = uplink_.send_datagram(now, datagram);
  if (transmission.drop == LinkDrop::kNone)
    context_->reactor.schedule_timer(*timer_, transmission.arrival_time);
}

void EmulatedLink::send_downlink(TimePoint now, ByteSpan datagram) {
  ++context_->reactor.get_counters().packet_count;
  const Transmission transmission = downlink_.send_datagram(now, datagram);
  if (transmission.drop != LinkDrop::kNone) return;
  if (meter_ != nullptr) meter_->add_queue_delay(transmission.queue_delay);
  context_->reactor.schedule_timer(*timer_, transmission.arrival_time);
}

void EmulatedLink::deliver_uplink(TimePoint now) {
  uplink_.deliver_packets(now, [&](const QueuedPacket& packet) {
    context_->reactor.get_counters().lags.add_duration(now - packet.arrival_time);
    if (upstream_port_) upstream_port_->send_datagram(packet.datagram);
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
    downstream_receiver_(packet.arrival_time, packet.datagram);
  });
}

void EmulatedLink::schedule_delivery() {
  context_->reactor.schedule_timer(
      *timer_, std::min(downlink_.get_next_arrival_time(), uplink_.get_next_arrival_time()));
}

void EmulatedLink::apply_fault(const Fault& fault, Direction direction, bool is_revert) {
  LinkModel& model = get_model(direction);
  if (fault.action == FaultAction::kSetMtu) {
    model.set_mtu(is_revert ? parameters_->get_direction(direction).mtu_bytes : fault.mtu_bytes);
  } else if (fault.action == FaultAction::kNatRebind) {
    if (upstream_port_ && !is_revert) upstream_port_->rebind_address();
  } else if (is_revert) {
    model.remove_block();
  } else {
    model.add_block();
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

ProcessLink::ProcessLink(WorkerContext& context, const ScenarioLink& link, PortFactory make_upstream_port)
    : link_(context, link, std::move(make_upstream_port), timer_,
            [this](TimePoint /*arrival_time*/, ByteSpan datagram) { port_.send_datagram(datagram); }),
      port_(context.reactor, std::nullopt,
            [this](TimePoint now, ByteSpan datagram) { link_.send_uplink(now, datagram); }) {
  timer_.callback = [this](TimePoint now) {
    link_.deliver_downlink(now, now);
    link_.deliver_uplink(now);
    link_.schedule_delivery();
  };
}

}  // namespace rankcast::testbed
