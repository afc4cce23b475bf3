#include "face/tcp/tcp_transport.hpp"

namespace rankcast {
namespace {

// Silence outlasts four retransmission timeouts that double from 200 ms.
constexpr Duration kSlowProbeInterval = 1s;
constexpr int kSlowProbeCount = 3;

/// A loss burst lasts for a number of packets, so the probes are as frequent as over UDP.
/// Silence outlasts two retransmission timeouts. After an outage, a new connection is faster than the
/// exponential backoff of the old one, so the expiry is short.
LivenessPolicy make_tcp_liveness(Duration idle_timeout, const HandshakeBudget& budget) {
  LivenessPolicy policy = make_client_liveness(idle_timeout);
  policy.probe_count = static_cast<int>(500ms / policy.probe_interval);
  policy.expiry = 2s;
  if (!budget.has_credit()) {
    // Each probe costs the router's port an acknowledgement and a Pong, and silence cancels the slices that
    // wait in the router's kernel.
    policy.active_interval = policy.probe_interval = kSlowProbeInterval;
    policy.probe_count = kSlowProbeCount;
  }
  return policy;
}

/// While slices arrive, pings carry feedback, and let the kernel detect a lost request without a
/// timeout.
constexpr Duration kTcpPingInterval = 50ms;

/// The request window grows with the RTT, and fills the buffers of proxies, which raises the RTT again. A
/// Pong also waits for the retransmission of every earlier segment, which can take seconds.
Duration limit_queue_delay(Duration rtt, Duration min_rtt) {
  constexpr Duration kMaxQueueDelay = 50ms;
  return std::clamp(rtt, min_rtt, (2 * min_rtt) + kMaxQueueDelay);
}

}  // namespace

TcpTransport::TcpTransport(TimePoint now, FaceContext& context, FaceId face_id, FaceInfo& info,
                           TransportListener& listener)
    : context_(&context),
      face_id_(face_id),
      info_(&info),
      listener_(&listener),
      sender_(context, info, listener),
      liveness_(now, make_tcp_liveness(info.remote_parameters.idle_timeout, context.handshake_budget)),
      arrival_meter_(info.min_rtt),
      controller_(info.min_rtt) {}

void TcpTransport::handle_datagram(TimePoint now, ByteSpan datagram) {
  if (has_ended_) return;
  info_->bytes_received += datagram.size();
  context_->counters.bytes_received += datagram.size();
  if (liveness_.handle_packet(now)) context_->set_liveness(now, face_id_, *info_, FaceState::kUp);
  const auto packet = parse_tcp_packet(datagram, context_->options.hooks.payload_mode);
  if (!packet || !std::visit([&](const auto& fields) { return this->handle_packet(now, fields); }, *packet))
    end_with_error(FaceDropReason::kProtocolViolation);
  // A Nack can end the last request too. The idle time after it must not lower the measured rate.
  is_receiving_ = is_receiving_ && listener_->has_open_requests();
}

void TcpTransport::handle_probe_datagram(TimePoint now, ByteSpan datagram) {
  const TcpPacket packet =
      parse_tcp_packet(datagram, context_->options.hooks.payload_mode).value_or(TcpPadding{});
  const auto* probe = std::get_if<TcpDelayProbe>(&packet);
  if (probe == nullptr) return;
  probe_policy_.handle_probe(now);
  is_feedback_urgent_ |= controller_.handle_delay_probe(now, probe->timestamp * kTimestampUnit);
}

void TcpTransport::handle_event(ConnectionEvent::Kind kind) {
  if (kind == ConnectionEvent::Kind::kWritable) {
    sender_.handle_writable();
  } else {
    has_ended_ = true;
  }
}

bool TcpTransport::handle_packet(TimePoint now, const TcpFrame& frame) {
  if (deferred_frames_.is_empty() && listener_->get_frame_resume_time() <= now)
    return listener_->handle_frame(now, frame.bytes);
  deferred_frames_.push_packet(Bytes(frame.bytes.begin(), frame.bytes.end()));
  check_backlog(deferred_frames_.get_memory_bytes());
  return true;
}

bool TcpTransport::handle_packet(TimePoint /*now*/, const TcpMessagePart& part) {
  partial_message_.insert(partial_message_.end(), part.bytes.begin(), part.bytes.end());
  return partial_message_.size() <= (info_->is_outgoing ? kMaxMessageBytes : kMaxClientMessageBytes);
}

bool TcpTransport::handle_packet(TimePoint now, const TcpMessage& message) {
  return handle_packet(now, TcpMessagePart{message.bytes}) &&
         listener_->handle_message(now, message.channel, std::exchange(partial_message_, {}));
}

bool TcpTransport::handle_packet(TimePoint now, const TcpPing& ping) {
  sender_.handle_ping(now, ping);
  check_backlog(sender_.get_control_backlog());
  return true;
}

bool TcpTransport::handle_packet(TimePoint now, const TcpPong& pong) {
  const Duration rtt = std::max(get_timestamp_age(now, pong.timestamp), kTimestampUnit);
  if (!info_->is_outgoing || now - rtt < liveness_.get_resume_time()) return true;
  rtt_.add_sample(rtt);
  controller_.handle_pong(now, rtt, pong);
  info_->min_rtt = rtt_.get_minimum();
  arrival_meter_.set_min_rtt(info_->min_rtt);
  info_->smoothed_rtt = limit_queue_delay(rtt_.get_smoothed(), info_->min_rtt);
  return true;
}

bool TcpTransport::handle_packet(TimePoint now, const TcpData& data) {
  if (!info_->is_outgoing) return false;
  if (data.has_timestamp) {
    const Duration send_time = timestamps_.expand_timestamp(now, data.header.timestamp);
    if (controller_.may_share_link())
      probe_policy_.handle_slice(now, arrival_meter_.get_estimate().delivery_rate_pps);
    controller_.set_delay_source(probe_policy_.expects_probes(now) ? DelaySource::kProbes
                                                                   : DelaySource::kSlices);
    is_feedback_urgent_ |= controller_.handle_data(
        now, {.send_time = send_time, .is_application_limited = data.header.is_application_limited});
    if (data.header.is_application_limited) arrival_meter_.skip_sender_idle_time(now, send_time);
  }
  arrival_meter_.count_slice(now);
  context_->handshake_budget.count_tcp_slice();
  listener_->handle_slice(now, data.header.request_id, data.slice);
  return true;
}

void TcpTransport::send_frame(TimePoint now, ByteSpan frame, FrameUrgency /*urgency*/) {
  if (!std::exchange(is_receiving_, listener_->has_open_requests()) && is_receiving_) {
    arrival_meter_.skip_idle_time(now + info_->min_rtt);
    send_ping(now);  // The rate must precede the first Interest.
  }
  sender_.queue_packet(TcpFrame{frame});
  check_backlog(sender_.get_control_backlog());
}

void TcpTransport::send_message(TimePoint /*now*/, MessageChannel channel, ByteSpan message,
                                MessageUrgency /*urgency*/) {
  if (has_ended_) return;
  sender_.queue_message(channel, message);
  check_backlog(sender_.get_message_backlog());
}

void TcpTransport::check_backlog(size_t size_bytes) {
  if (size_bytes > kAnonymousLimits.stream_backlog_bytes) end_with_error(FaceDropReason::kBacklogLimit);
}

void TcpTransport::end_with_error(FaceDropReason reason) {
  if (!std::exchange(has_ended_, true)) context_->counters.count_drop(reason);
}

LinkEstimate TcpTransport::get_link_estimate() {
  LinkEstimate estimate = arrival_meter_.get_estimate();
  estimate.delivery_rate_pps = std::min(estimate.delivery_rate_pps, feedback_writer_.get_rate_limit_pps());
  return estimate;
}

size_t TcpTransport::get_memory_bytes() const {
  return sender_.get_control_backlog() + sender_.get_message_backlog() + deferred_frames_.get_memory_bytes() +
         partial_message_.size();
}

TimePoint TcpTransport::get_ping_time() const {
  if (is_feedback_urgent_) return last_ping_time_;
  const bool has_pinged = last_ping_time_ != TimePoint{};
  const bool is_due = !has_pinged || (is_receiving_ && liveness_.get_receive_time() > last_ping_time_);
  return is_due ? last_ping_time_ + kTcpPingInterval : kNoDeadline;
}

TimePoint TcpTransport::get_client_expiry_time() const {
  // The client's kernel may have to repeat a ping several times.
  return liveness_.get_receive_time() + (2 * context_->options.client_parameters.idle_timeout);
}

TimePoint TcpTransport::get_deadline() const {
  if (has_ended_) return TimePoint::min();
  return std::min(
      {sender_.get_send_time(),
       deferred_frames_.is_empty() ? kNoDeadline : listener_->get_frame_resume_time(),
       info_->is_outgoing ? std::min(liveness_.get_deadline(), get_ping_time()) : get_client_expiry_time()});
}

void TcpTransport::poll(TimePoint now, DatagramSink& sink) {
  if (info_->is_outgoing) {
    poll_liveness(now);
  } else if (now >= get_client_expiry_time()) {
    has_ended_ = true;
  }
  while (!has_ended_ && !deferred_frames_.is_empty() && listener_->get_frame_resume_time() <= now) {
    if (!listener_->handle_frame(now, deferred_frames_.pop_packet()))
      end_with_error(FaceDropReason::kProtocolViolation);
  }
  if (!has_ended_) sender_.send_packets(now, sink);
}

void TcpTransport::poll_liveness(TimePoint now) {
  using enum LivenessMonitor::Action;
  liveness_.set_policy(make_tcp_liveness(info_->remote_parameters.idle_timeout, context_->handshake_budget));
  liveness_.set_has_open_requests(listener_->has_open_requests());
  const auto action =
      liveness_.poll(now, limit_queue_delay(rtt_.get_timeout(), info_->min_rtt), context_->random);
  if (action == kProbe || get_ping_time() <= now) send_ping(now);
  if (action == kDeclareSilent) context_->set_liveness(now, face_id_, *info_, FaceState::kSilent);
  if (action == kExpire) has_ended_ = true;
}

void TcpTransport::send_ping(TimePoint now) {
  last_ping_time_ = now;
  is_feedback_urgent_ = false;
  TcpPing ping{make_timestamp(now)};
  if (const double limit_pps = feedback_writer_.get_rate_limit_pps(); std::isfinite(limit_pps))
    ping.rate_limit_pps = static_cast<uint32_t>(std::lround(std::clamp(limit_pps, 1.0, 1e9)));
  ping.feedback = feedback_writer_.make_feedback(controller_.update_allowance(now));
  // A probe of TCP must not follow the hint of UDP faces that a shaper limits.
  if (feedback_writer_.is_rate_limited()) ping.feedback->congestion_report->link_use = LinkUse::kPrivate;
  sender_.queue_packet(ping);
}

void TcpTransport::send_close(TimePoint /*now*/, DatagramSink& sink) {
  if (!has_ended_) sender_.send_queued_packets(sink, kMaxMessageBytes);
}

}  // namespace rankcast
