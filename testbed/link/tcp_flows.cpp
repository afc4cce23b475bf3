#include "testbed/link/tcp_flows.hpp"

#include "base/random.hpp"

namespace rankcast::testbed {
namespace {

constexpr Duration kMinRetransmissionTimeout = 200ms;
constexpr int kMaxTimeoutDoublings = 4;

/// The receive window. It bounds the memory of a flow on a link that never drops.
constexpr double kMaxWindowPackets = 100'000;

// The segmentation offload of Linux. Evenly paced packets would keep a tail-drop queue exactly full, which
// would then drop half of every other flow's bursts.
constexpr double kTcpBurstSeconds = 0.001;
constexpr double kMaxTcpBurstPackets = 44;

/// Equal round trips would lock the flows' phases at a tail-drop queue.
constexpr double kRttSpread = 0.1;

}  // namespace

void TcpFlow::deliver_packet(TimePoint time, uint64_t packet_number) {
  acks_.push_back({time + base_rtt_, packet_number});
}

TimePoint TcpFlow::get_next_event_time() const {
  return std::min({get_ack_time(), get_send_time(), get_timeout_time()});
}

std::optional<uint64_t> TcpFlow::run_event(TimePoint now) {
  if (get_ack_time() <= now) {
    handle_ack(now, acks_.front().packet_number);
    acks_.pop_front();
  } else if (get_timeout_time() <= now) {
    handle_timeout(now);
  }
  if (get_send_time() > now) return std::nullopt;
  return send_packet(now);
}

TimePoint TcpFlow::get_ack_time() const { return acks_.empty() ? kNoDeadline : acks_.front().arrival_time; }

TimePoint TcpFlow::get_send_time() const {
  const double window_packets = std::min(congestion_control_->get_window_packets(), kMaxWindowPackets);
  return static_cast<double>(in_flight_.size() + 1) <= window_packets ? pacing_time_ : kNoDeadline;
}

TimePoint TcpFlow::get_timeout_time() const {
  if (in_flight_.empty()) return kNoDeadline;
  return delivery_time_ + apply_doublings((2 * smoothed_rtt_) + kMinRetransmissionTimeout, timeout_count_,
                                          kMaxTimeoutDoublings);
}

void TcpFlow::handle_ack(TimePoint now, uint64_t packet_number) {
  if (packet_number < oldest_number_) return;
  if (packet_number > std::max(oldest_number_, recovery_end_number_)) {
    congestion_control_->handle_loss(now);
    recovery_end_number_ = get_next_number();
  }
  const SentPacket packet = in_flight_[packet_number - oldest_number_];
  for (; oldest_number_ <= packet_number; ++oldest_number_) in_flight_.pop_front();
  ++delivered_count_;
  const Duration interval =
      std::max(now - packet.delivery_time, packet.send_time - packet.delivered_send_time);
  const TcpAckSample sample{
      .rtt = now - packet.send_time,
      .delivery_rate_pps =
          static_cast<double>(delivered_count_ - packet.delivered_count) / to_seconds(interval),
      .starts_round = packet.delivered_count >= round_end_count_,
      .is_in_recovery = packet_number < recovery_end_number_,
      .in_flight_count = in_flight_.size()};
  if (sample.starts_round) round_end_count_ = delivered_count_;
  smoothed_rtt_ += (sample.rtt - smoothed_rtt_) / 8;
  delivery_time_ = now;
  delivered_send_time_ = packet.send_time;
  timeout_count_ = 0;
  congestion_control_->handle_ack(now, sample);
}

void TcpFlow::handle_timeout(TimePoint now) {
  if (timeout_count_++ == 0) congestion_control_->handle_timeout(now);
  oldest_number_ = recovery_end_number_ = get_next_number();
  in_flight_.clear();
}

uint64_t TcpFlow::send_packet(TimePoint now) {
  if (in_flight_.empty()) delivery_time_ = delivered_send_time_ = now;
  in_flight_.push_back({now, delivered_count_, delivery_time_, delivered_send_time_});
  const double rate_pps = congestion_control_->get_pacing_rate_pps(smoothed_rtt_);
  const auto burst_packets =
      static_cast<uint64_t>(std::clamp(rate_pps * kTcpBurstSeconds, 2.0, kMaxTcpBurstPackets));
  if (get_next_number() % burst_packets == 0)
    pacing_time_ = now + from_seconds(static_cast<double>(burst_packets) / rate_pps);
  return get_next_number() - 1;
}

TcpFlows::TcpFlows(const TcpFlowParameters& parameters, uint64_t seed, TimePoint start_time) {
  Random random(seed);
  for (size_t index = 0; index < parameters.count; ++index) {
    const double rtt_s = to_seconds(std::max<Duration>(parameters.rtt, 1ms)) *
                         (1 + (kRttSpread * (random.sample_uniform() - 0.5)));
    TcpFlow& flow = flows_.emplace_back(
        parameters.algorithm == TcpAlgorithm::kBbr ? make_bbr(random()) : make_cubic(), from_seconds(rtt_s));
    flow.postpone_sending(start_time + from_seconds(rtt_s * random.sample_uniform()));
    schedule_.emplace(event_times_.emplace_back(flow.get_next_event_time()), index);
  }
}

void TcpFlows::deliver_packet(TimePoint time, const LinkPacket& packet) {
  const size_t flow_index = packet.flow_id - kFirstTcpFlowId;
  flows_[flow_index].deliver_packet(time, packet.tag);
  reschedule_flow(flow_index);
}

void TcpFlows::postpone_sending(TimePoint time) {
  for (size_t index = 0; index < flows_.size(); ++index) {
    flows_[index].postpone_sending(time);
    reschedule_flow(index);
  }
}

std::optional<LinkPacket> TcpFlows::run_event(TimePoint now) {
  const size_t flow_index = schedule_.begin()->second;
  const std::optional<uint64_t> packet_number = flows_[flow_index].run_event(now);
  reschedule_flow(flow_index);
  if (!packet_number) return std::nullopt;
  return LinkPacket{.time = now,
                    .ip_size_bytes = kEthernetMtuBytes,
                    .flow_id = static_cast<uint32_t>(kFirstTcpFlowId + flow_index),
                    .tag = *packet_number};
}

void TcpFlows::reschedule_flow(size_t flow_index) {
  const TimePoint time = flows_[flow_index].get_next_event_time();
  if (time == event_times_[flow_index]) return;
  auto entry = schedule_.extract({event_times_[flow_index], flow_index});
  entry.value().first = event_times_[flow_index] = time;
  schedule_.insert(std::move(entry));
}

}  // namespace rankcast::testbed
