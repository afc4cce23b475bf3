#include "testbed/link/queued_link.hpp"

#include <utility>

#include "base/result.hpp"

namespace rankcast::testbed {
namespace {

/// Bounds the work after an idle period. Cross traffic and TCP flows resume this long before the next packet.
constexpr Duration kMaxBackgroundHistory = 2s;

}  // namespace

QueuedLink::QueuedLink(const DirectionParameters& parameters, uint64_t seed, QueuedLinkOptions options)
    : model_(parameters, seed),
      queue_seed_(Random(~seed)()),
      next_cross_traffic_time_(parameters.cross_traffic_bps >= 1 ? TimePoint() : kNoDeadline),
      has_background_traffic_(parameters.cross_traffic_bps >= 1 || parameters.tcp_flows.count > 0),
      has_load_series_(options.has_load_series),
      passes_on_arrivals_(!options.has_rate_changes && !has_background_traffic_ &&
                          parameters.queue == QueueKind::kFifo),
      free_buffer_bytes_(parameters.get_buffer_bytes()) {}

void QueuedLink::run_until(TimePoint end_time, const PacketReceiver& receiver) {
  for (TimePoint time = get_next_event_time(); time < end_time; time = get_next_event_time()) {
    if (has_background_traffic_ && run_background_event(time, receiver)) continue;
    now_ = time;
    if (passes_on_arrivals_) {
      pass_on_arrival(receiver);
    } else if (now_ == get_next_departure_time()) {
      transmit_next_packet(receiver);
    } else {
      enqueue_arrival();
    }
  }
}

bool QueuedLink::run_background_event(TimePoint time, const PacketReceiver& receiver) {
  skip_idle_period(time - kMaxBackgroundHistory);
  const TimePoint tcp_time = tcp_flows_ ? std::max(now_, tcp_flows_->get_next_event_time()) : kNoDeadline;
  const TimePoint departure_time = get_next_departure_time();
  now_ = std::min({time, departure_time, next_cross_traffic_time_, tcp_time});
  if (now_ == departure_time) {
    transmit_next_packet(receiver);
  } else if (now_ == next_cross_traffic_time_) {
    enqueue_cross_traffic();
  } else if (now_ == tcp_time) {
    run_tcp_event();
  } else {
    return false;
  }
  return true;
}

void QueuedLink::set_rate_factor(TimePoint now, double rate_factor) {
  RANKCAST_ASSERT(!passes_on_arrivals_);
  if (model_.get_rate_factor() == 0) transmission_end_time_ = std::max(transmission_end_time_, now);
  model_.set_rate_factor(rate_factor);
}

void QueuedLink::set_time_zero(TimePoint time_zero) {
  time_zero_ = time_zero;
  model_.set_time_zero(time_zero);
}

QueueDiscipline& QueuedLink::create_queue() {
  const DirectionParameters& parameters = model_.get_parameters();
  queue_ = make_queue(parameters.queue, {.limit_bytes = parameters.get_buffer_bytes(),
                                         .has_ecn = parameters.has_ecn,
                                         .seed = queue_seed_,
                                         .handle_drop = std::bind_front(&QueuedLink::handle_queue_drop, this),
                                         .handle_mark = [this] { count_packet(load_.packets_marked); }});
  return *queue_;
}

bool QueuedLink::admit_arrival(const LinkPacket& packet) {
  count_packet(load_.packets_offered);
  add_load(load_.offered_counts, now_, 1);
  if (packet.ip_size_bytes > model_.get_parameters().mtu_bytes) return false;
  if (model_.take_policer_tokens(now_, packet.ip_size_bytes)) return true;
  count_drop();
  return false;
}

void QueuedLink::enqueue_arrival() {
  LinkPacket packet = arrivals_.pop_packet();
  packet.time = now_;
  if (!admit_arrival(packet)) return;
  ++queued_packet_count_;
  get_queue().enqueue_packet(std::move(packet));
}

void QueuedLink::pass_on_arrival(const PacketReceiver& receiver) {
  LinkPacket packet = arrivals_.pop_packet();
  packet.time = now_;
  if (!admit_arrival(packet)) return;
  size_t& index = first_waiting_index_;
  for (; index < waiting_packets_.size() && waiting_packets_[index].start_time <= now_; ++index)
    free_buffer_bytes_ += waiting_packets_[index].size_bytes;
  if (2 * index >= waiting_packets_.size())
    waiting_packets_.erase(waiting_packets_.begin(),
                           waiting_packets_.begin() + static_cast<ptrdiff_t>(std::exchange(index, 0)));
  if (packet.ip_size_bytes > free_buffer_bytes_) {
    count_drop();
    return;
  }
  free_buffer_bytes_ -= packet.ip_size_bytes;
  waiting_packets_.push_back({std::max(now_, transmission_end_time_), packet.ip_size_bytes});
  transmit_packet(waiting_packets_.back().start_time, packet, receiver);
}

void QueuedLink::skip_idle_period(TimePoint end_time) {
  next_cross_traffic_time_ = std::max(next_cross_traffic_time_, end_time);
  const TcpFlowParameters& parameters = model_.get_parameters().tcp_flows;
  if (parameters.count == 0 || time_zero_ == kNoDeadline) return;
  if (!tcp_flows_) tcp_flows_ = std::make_unique<TcpFlows>(parameters, ~queue_seed_, end_time);
  if (tcp_flows_->get_next_event_time() < end_time) tcp_flows_->postpone_sending(end_time);
}

void QueuedLink::run_tcp_event() {
  if (now_ >= tcp_resume_time_) {
    const Duration active_time = model_.get_parameters().tcp_flows.get_next_active_time(now_ - time_zero_);
    tcp_resume_time_ = active_time == Duration::max() ? kNoDeadline : time_zero_ + active_time;
    if (tcp_resume_time_ > now_) tcp_flows_->postpone_sending(tcp_resume_time_);
  }
  std::optional<LinkPacket> packet = tcp_flows_->run_event(now_);
  if (!packet || !model_.take_policer_tokens(now_, packet->ip_size_bytes)) return;
  ++queued_background_count_;
  get_queue().enqueue_packet(std::move(*packet));
}

void QueuedLink::enqueue_cross_traffic() {
  next_cross_traffic_time_ += from_seconds(8 * kEthernetMtuBytes / model_.get_parameters().cross_traffic_bps);
  ++queued_background_count_;
  get_queue().enqueue_packet(
      {.time = now_, .ip_size_bytes = kEthernetMtuBytes, .flow_id = kCrossTrafficFlowId});
}

void QueuedLink::transmit_next_packet(const PacketReceiver& receiver) {
  std::optional<LinkPacket> packet = get_queue().dequeue_packet(now_);
  if (!packet) return;
  if (packet->flow_id < kFirstTcpFlowId) {
    --queued_packet_count_;
    transmit_packet(now_, *packet, receiver);
    return;
  }
  --queued_background_count_;
  transmission_end_time_ = now_ + model_.compute_service_time(now_, packet->ip_size_bytes);
  if (packet->flow_id == kCrossTrafficFlowId) return;
  add_load(load_.tcp_flow_bytes, now_, packet->ip_size_bytes);
  // The packet takes part in the jitter, which keeps the order among all flows.
  if (model_.propagate_packet(transmission_end_time_).drop == LinkDrop::kNone)
    tcp_flows_->deliver_packet(transmission_end_time_, *packet);
}

void QueuedLink::transmit_packet(TimePoint start_time, LinkPacket& packet, const PacketReceiver& receiver) {
  transmission_end_time_ = start_time + model_.compute_service_time(start_time, packet.ip_size_bytes);
  add_load(load_.transmitted_bytes, start_time, packet.ip_size_bytes);
  const Transmission transmission = model_.propagate_packet(transmission_end_time_);
  if (transmission.drop != LinkDrop::kNone) return;
  model_.damage_datagram(transmission, packet.datagram);
  packet.queue_delay += start_time - packet.time;
  packet.time = transmission.arrival_time;
  ++packet.hop_count;
  if (transmission.is_duplicated) receiver(LinkPacket(packet));
  receiver(std::move(packet));
}

void QueuedLink::handle_queue_drop(const LinkPacket& packet) {
  if (packet.flow_id >= kFirstTcpFlowId) {
    --queued_background_count_;
  } else {
    --queued_packet_count_;
    count_drop();
  }
}

void QueuedLink::count_drop() {
  count_packet(load_.packets_dropped);
  add_load(load_.dropped_counts, now_, 1);
}

void QueuedLink::add_load(std::vector<uint64_t>& series, TimePoint time, uint64_t value) {
  if (!has_load_series_ || now_ < time_zero_) return;
  const auto interval_index = static_cast<size_t>((time - time_zero_) / kLinkLoadInterval);
  if (series.empty()) load_.first_interval_index = interval_index;
  const size_t index = interval_index - load_.first_interval_index;
  if (index >= series.size()) {
    for (std::vector<uint64_t>* values :
         {&load_.transmitted_bytes, &load_.offered_counts, &load_.dropped_counts, &load_.tcp_flow_bytes})
      values->resize(index + 1);
  }
  series[index] += value;
}

}  // namespace rankcast::testbed
