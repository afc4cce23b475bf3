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

void limit_tick(Reactor& reactor, const LinkParameters& parameters) {
  reactor.limit_tick(std::min(parameters.downlink.get_min_delay() / kMinTicksPerDelay,
                              from_seconds(8 * kMaxBytesPerTick / parameters.downlink.rate_bps)));
}

EmulatedLink::EmulatedLink(WorkerContext& context, const ScenarioLink& link, EmulatedLinkOptions options)
    : context_(&context),
      options_(std::move(options)),
      has_nat_(link.parameters.has_nat),
      is_udp_blocked_(link.parameters.is_udp_blocked),
      mtu_bytes_{link.parameters.downlink.mtu_bytes, link.parameters.uplink.mtu_bytes},
      uplink_timer_{.callback = std::bind_front(&EmulatedLink::deliver_uplink, this)},
      idle_timer_{.callback = std::bind_front(&EmulatedLink::close_idle_port, this)},
      models_{LinkModel(link.parameters.downlink, link.downlink_seed),
              LinkModel(link.parameters.uplink, link.uplink_seed)} {
  if (!options_.forward_packet)
    options_.forward_packet = std::bind_front(&EmulatedLink::receive_packet, this);
  limit_tick(context.reactor, link.parameters);
  if (context.time_zero != kNoDeadline) start_measurement();
}

void EmulatedLink::attach_downstream_end(ArrivalQueue& arrivals, Timer& timer, uint64_t tag) {
  downlink_arrivals_ = &arrivals;
  downlink_timer_ = &timer;
  downlink_tag_ = tag;
}

void EmulatedLink::close_link() {
  is_closed_ = true;
  upstream_port_.reset();
}

void EmulatedLink::set_meter(ClientMeter& meter, size_t interface_index) {
  meter_ = &meter;
  interface_index_ = interface_index;
}

void EmulatedLink::send_uplink(TimePoint now, const SharedBytes& bytes, size_t datagram_bytes,
                               EcnCodepoint ecn) {
  nat_expiry_time_ = now + kNatTimeout;
  const size_t size_bytes = bytes.get_bytes().size();
  for (size_t offset = 0; meter_ != nullptr && offset < size_bytes; offset += datagram_bytes) {
    meter_->count_sent_packet(context_->get_time_s(now), interface_index_,
                              std::min(datagram_bytes, size_bytes - offset) + kIpOverheadBytes);
  }
  send_datagrams(Direction::kUplink, now, bytes, datagram_bytes, ecn);
}

void EmulatedLink::send_downlink(TimePoint now, const ReceivedMessage& message) {
  last_upstream_time_ = now;
  send_datagrams(Direction::kDownlink, now, context_->reactor.share_bytes(message.bytes),
                 message.datagram_bytes, message.path.ecn);
}

void EmulatedLink::send_datagrams(Direction direction, TimePoint now, const SharedBytes& bytes,
                                  size_t datagram_bytes, EcnCodepoint ecn) {
  const auto index = static_cast<size_t>(direction);
  last_send_times_[index] = std::max(last_send_times_[index], now);
  for (size_t offset = 0; offset < bytes.get_bytes().size(); offset += datagram_bytes) {
    ++context_->reactor.get_counters().packet_count;
    LinkPacket packet{.time = last_send_times_[index],
                      .datagram = bytes.share_part(offset, datagram_bytes),
                      .flow_id = get_directed_index(options_.link_index, direction),
                      .ecn = ecn};
    const ByteSpan datagram = packet.datagram.get_bytes();
    if (datagram.size() > kMaxLinkDatagramBytes || (is_udp_blocked_ && !is_tcp_segment(datagram))) continue;
    packet.ip_size_bytes = static_cast<uint32_t>(datagram.size() + kIpOverheadBytes);
    traffic_.bytes_sent[index] += packet.ip_size_bytes;
    if (!options_.has_hops) {
      transmit_packet(models_[index], std::move(packet));
    } else if (models_[index].admit_packet(packet.ip_size_bytes) == LinkDrop::kNone) {
      options_.forward_packet(std::move(packet));
    }
  }
}

void EmulatedLink::transmit_packet(LinkModel& model, LinkPacket&& packet) {
  const Transmission transmission = model.transmit_packet(packet.time, packet.ip_size_bytes);
  if (transmission.drop != LinkDrop::kNone) return;
  model.damage_datagram(transmission, packet.datagram);
  packet.time = transmission.arrival_time;
  packet.queue_delay = transmission.queue_delay;
  if (transmission.is_duplicated) options_.forward_packet(LinkPacket(packet));
  options_.forward_packet(std::move(packet));
}

void EmulatedLink::receive_packet(LinkPacket&& packet) {
  const Direction direction = get_direction(packet.flow_id);
  if (options_.has_hops && !get_model(direction).deliver_packet(packet.ip_size_bytes, packet.queue_delay))
    return;
  traffic_.bytes_delivered[static_cast<size_t>(direction)] += packet.ip_size_bytes;
  if (direction == Direction::kUplink) {
    context_->reactor.schedule_timer(uplink_timer_, packet.time);
    uplink_arrivals_.push_packet(std::move(packet));
  } else if (downlink_arrivals_ != nullptr) {
    if (meter_ != nullptr) meter_->add_queue_delay(packet.queue_delay);
    context_->reactor.schedule_timer(*downlink_timer_, packet.time);
    packet.tag = downlink_tag_;
    downlink_arrivals_->push_packet(std::move(packet));
  }
}

bool EmulatedLink::accept_downlink_packet(TimePoint now, const LinkPacket& packet) {
  context_->reactor.get_counters().lags.add_duration(now - packet.time);
  if (has_nat_ && packet.time > nat_expiry_time_) return false;
  if (meter_ != nullptr) {
    meter_->count_received_packet(context_->get_time_s(packet.time), interface_index_,
                                  packet.datagram.get_bytes().size() + kIpOverheadBytes);
  }
  return true;
}

void EmulatedLink::deliver_uplink(TimePoint now) {
  while (uplink_arrivals_.get_front_time() <= now) {
    const LinkPacket packet = uplink_arrivals_.pop_packet();
    context_->reactor.get_counters().lags.add_duration(now - packet.time);
    if (is_closed_) continue;
    if (!upstream_port_) {
      upstream_port_ = options_.make_upstream_port(std::bind_front(&EmulatedLink::send_downlink, this));
      upstream_open_time_ = now;
    }
    upstream_port_->send_datagram(packet.datagram.get_bytes(), packet.ecn);
    last_upstream_time_ = now;
  }
  context_->reactor.schedule_timer(uplink_timer_, uplink_arrivals_.get_front_time());
  close_idle_port(now);
}

void EmulatedLink::close_idle_port(TimePoint now) {
  if (!upstream_port_ || !options_.idle_timeout) return;
  Duration timeout = options_.initial_idle_timeout.value_or(*options_.idle_timeout);
  if (last_upstream_time_ > upstream_open_time_ + (timeout / 2)) timeout = *options_.idle_timeout;
  const TimePoint close_time = last_upstream_time_ + timeout;
  if (now >= close_time) {
    upstream_port_.reset();
  } else {
    context_->reactor.schedule_timer(idle_timer_, close_time);
  }
}

void EmulatedLink::set_rate_factor(double rate_factor) {
  for (LinkModel& model : models_) model.set_rate_factor(rate_factor);
}

void EmulatedLink::apply_fault(const Fault& fault, Direction direction, bool is_revert) {
  if (fault.action != FaultAction::kNatRebind) {
    apply_fault_to_model(fault, !is_revert, {.mtu_bytes = mtu_bytes_[static_cast<size_t>(direction)]},
                         get_model(direction));
  } else if (upstream_port_ && !is_revert) {
    upstream_port_->rebind_address();
  }
}

void EmulatedLink::start_measurement() {
  for (LinkModel& model : models_) model.set_time_zero(context_->time_zero);
  traffic_ = {};
}

ProcessEnd::ProcessEnd(Reactor& reactor, EmulatedLink& link, HostRole downstream_role)
    : tcp_proxy_(downstream_role == HostRole::kClient ? std::make_unique<TcpProxy>(reactor) : nullptr),
      port_(reactor, tcp_proxy_.get(), std::nullopt,
            [&link, &reactor](TimePoint now, const ReceivedMessage& message) {
              link.send_uplink(now, reactor.share_bytes(message.bytes), message.datagram_bytes,
                               message.path.ecn);
            }) {
  if (tcp_proxy_) tcp_proxy_->start_listening();
  link.attach_downstream_end(arrivals_, timer_);
  timer_.callback = [this, &reactor, &link](TimePoint now) {
    while (arrivals_.get_front_time() <= now) {
      const LinkPacket packet = arrivals_.pop_packet();
      arrivals_.prefetch_front();
      if (link.accept_downlink_packet(now, packet))
        port_.send_datagram(packet.datagram.get_bytes(), packet.ecn);
    }
    reactor.schedule_timer(timer_, arrivals_.get_front_time());
  };
}

}  // namespace rankcast::testbed
