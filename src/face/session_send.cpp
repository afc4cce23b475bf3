// The part of Session that runs the timers and builds Control packets.
#include <utility>

#include "face/session.hpp"

namespace rankcast {
namespace {

// While Data flows, an acknowledgement waits for feedback or for the end of a burst, which makes it nearly
// free.
constexpr Duration kBusyAckDelay = 40ms;
constexpr Duration kIdleAckDelay = 2ms;
constexpr Duration kMaxAckAdvance = 25ms;

constexpr int kClosePacketCount = 3;

// Streams have no congestion control; this caps them at about 60 Mbit/s.
constexpr int kMaxControlBurstPackets = 8;
constexpr Duration kControlBurstInterval = 1ms;

// A client probes its router every second, so this much silence means that it is gone.
constexpr Duration kClientFaceExpiry = 5s;
constexpr Duration kMaxBackoff = 1s;

// An echo is evidence that this node receives, so an old timestamp is not echoed.
constexpr Duration kMaxEchoDelay = 90ms;

constexpr size_t kChunkBudgetBytes = kMaxDatagramBytes - kConfirmBytes - kMaxControlHeaderBytes - kGmacBytes;
static_assert(kChunkBudgetBytes >= kMaxChunkBytes + kMaxChunkHeaderBytes);

// The first attempts do not back off, because random loss is far more likely than an outage.
Duration apply_backoff(Duration timeout, int attempt_count) {
  return std::max(timeout, std::min(timeout * (1 << std::clamp(attempt_count - 2, 0, 10)), kMaxBackoff));
}

}  // namespace

Duration Session::get_ack_delay() const {
  return sender_.has_queued_slices() || is_receiving_data() ? kBusyAckDelay : kIdleAckDelay;
}

void Session::schedule_control_packet(TimePoint now, Urgency urgency) {
  TimePoint time = urgency == Urgency::kDelayed ? now + get_ack_delay() : now;
  if (urgency <= Urgency::kReply) time = std::max(time, repeats_.get_link_idle_time());
  control_time_ = std::min(control_time_, time);
  if (urgency == Urgency::kRedundant) repeats_.start_series();
}

bool Session::is_sender_stalled() const {
  return sender_.has_unsettled_packets() && sender_.get_send_time() == kNoDeadline;
}

bool Session::is_reply_pending() const {
  return is_sender_stalled() || !is_confirmed() || get_message_backlog() > 0 ||
         stream_senders_[kTransferStream].get_backlog_bytes() > 0;
}

TimePoint Session::get_liveness_time() const {
  return is_serving_client() ? liveness_.get_receive_time() + kClientFaceExpiry : liveness_.get_deadline();
}

TimePoint Session::get_retransmission_time() const {
  if (liveness_.is_silent()) return kNoDeadline;  // The probes carry the chunks.
  const Duration timeout = rtt_.get_timeout() + get_ack_delay();
  TimePoint time = kNoDeadline;
  for (const StreamSender& stream : stream_senders_)
    time = std::min(time, stream.get_retransmission_time(timeout));
  return std::max(time, stream_pause_end_time_);
}

TimePoint Session::get_control_time() const {
  TimePoint time = receiver_ ? std::min(control_time_, receiver_->get_feedback_time()) : control_time_;
  // A frame sets control_time_ when it is written, so it is unscheduled only if the last packet was full.
  const bool has_new_chunk =
      stream_senders_[kMessageStream].can_send_new_chunk() ||
      (control_time_ == kNoDeadline && stream_senders_[kTransferStream].can_send_new_chunk());
  if (has_new_chunk && !liveness_.is_silent()) time = std::min(time, stream_pause_end_time_);
  return time;
}

// A sender that has stopped with unsettled packets asks for feedback: either they or the feedback were lost.
TimePoint Session::get_tail_probe_time() const {
  if (!is_sender_stalled() || liveness_.is_silent()) return kNoDeadline;
  return tail_probe_base_time_ + apply_backoff(rtt_.get_timeout(), tail_probe_count_);
}

TimePoint Session::get_deadline() const {
  if (has_ended_ || (path_validation_ && path_validation_->is_challenge_due)) return TimePoint::min();
  return std::min({sender_.get_send_time(), get_control_time(), get_retransmission_time(),
                   get_tail_probe_time(), get_liveness_time()});
}

void Session::poll(TimePoint now, DatagramSink& sink) {
  poll_liveness(now);
  if (has_ended_) return;
  if (path_validation_ && std::exchange(path_validation_->is_challenge_due, false)) {
    transmit_packet(now, sink, path_validation_->path, {.path_challenge = path_validation_->challenge});
  }
  poll_data(now, sink);
  poll_control(now, sink);
}

void Session::poll_liveness(TimePoint now) {
  if (is_serving_client()) {
    has_ended_ = has_ended_ || now >= get_liveness_time();
    return;
  }
  liveness_.set_has_open_requests((receiver_ && receiver_->get_request_count() > 0) ||
                                  get_message_backlog() > 0 || !is_confirmed());
  switch (liveness_.poll(now, rtt_.get_timeout(), context_->random)) {
    case LivenessMonitor::Action::kNone:
      break;
    case LivenessMonitor::Action::kProbe:
      is_ping_due_ = true;
      schedule_control_packet(now, Urgency::kImmediate);
      break;
    case LivenessMonitor::Action::kDeclareSilent:
      info_->state = FaceState::kSilent;
      context_->notify_listeners(&FaceListener::handle_face_liveness, now, face_id_, FaceState::kSilent);
      break;
    case LivenessMonitor::Action::kExpire:
      has_ended_ = true;
      break;
  }
}

void Session::poll_data(TimePoint now, DatagramSink& sink) {
  if (sender_.get_send_time() <= now) {
    sender_.send_burst(now, sink);
    tail_probe_base_time_ = now;
    tail_probe_count_ = 0;
    // A Control packet after the last slice reveals tail loss. After any burst it shares the system call.
    if (is_sender_stalled() && repeats_.has_budget()) {
      schedule_control_packet(now, Urgency::kRedundant);
    } else if (!sender_.has_queued_slices() || control_time_ <= now + kMaxAckAdvance) {
      schedule_control_packet(now, Urgency::kImmediate);
    }
  } else if (get_tail_probe_time() <= now) {
    tail_probe_base_time_ = now;
    is_ping_due_ = true;
    repeats_.record_timeout(now, tail_probe_count_++);
    schedule_control_packet(now, Urgency::kRedundant);
  }
}

void Session::poll_control(TimePoint now, DatagramSink& sink) {
  const bool is_retransmission = get_retransmission_time() <= now;
  if (!is_retransmission && get_control_time() > now) return;
  if (is_retransmission && !is_receiving_data() && !sender_.has_queued_slices()) {
    repeats_.record_timeout(now, retransmission_count_);
    schedule_control_packet(now, Urgency::kRedundant);
  }
  int packet_count = 0;
  while (packet_count < kMaxControlBurstPackets &&
         std::min(get_control_time(), get_retransmission_time()) <= now) {
    send_control_packet(now, sink);
    ++packet_count;
  }
  if (packet_count == kMaxControlBurstPackets) stream_pause_end_time_ = now + kControlBurstInterval;
  if (is_retransmission)
    stream_pause_end_time_ = now + apply_backoff(kControlBurstInterval, ++retransmission_count_);
}

void Session::send_control_packet(TimePoint now, DatagramSink& sink) {
  ControlPacket packet{.is_ping = is_ping_due_, .path_response = std::exchange(path_response_, std::nullopt)};
  if (receiver_) {
    const Urgency urgency = receiver_->has_tail_loss() ? Urgency::kRedundant : Urgency::kImmediate;
    while (auto report = receiver_->take_loss_report(now)) {
      if (report->has_loss()) {
        repeats_.record_loss(now);
        info_->has_lost_data = true;
      }
      send_frame(now, std::move(*report), urgency);
    }
    packet.feedback = receiver_->take_feedback(now);
  }
  const Duration echo_delay = now - remote_timestamp_arrival_time_;
  // A packet that is read as a pause ends has waited for an unknown time, which the neighbor would measure.
  const bool has_arrival_time = remote_timestamp_arrival_time_ > liveness_.get_resume_time() + 1ms;
  if (next_receive_number_ > 0 && echo_delay < kMaxEchoDelay && has_arrival_time) {
    packet.timestamp_echo = (remote_timestamp_ + (echo_delay / kTimestampUnit)) & kTruncatedMask;
  }
  if (sender_.has_unsettled_packets()) packet.next_sequence_number = sender_.get_next_sequence_number();
  repeats_.begin_packet(
      now, sender_.get_next_sequence_number() + (receiver_ ? receiver_->get_next_sequence_number() : 0));
  const size_t extra_copy_bytes = repeats_.get_extra_copy_bytes(now);
  size_t budget_bytes = kChunkBudgetBytes;
  for (size_t stream = 0; stream < kStreamCount; ++stream) {
    packet.streams[stream] = {stream_receivers_[stream].take_ack(),
                              stream_senders_[stream].take_chunks(now, rtt_.get_timeout() + get_ack_delay(),
                                                                  budget_bytes, extra_copy_bytes)};
  }
  transmit_packet(now, sink, info_->path, std::move(packet));

  if (liveness_.is_silent()) repeats_.stop_series();
  control_time_ = repeats_.finish_packet(now, rtt_, uplink_.get_packet_time(), is_reply_pending());
  is_ping_due_ = is_ping_due_ && repeats_.is_in_series();
}

void Session::send_close(TimePoint now, DatagramSink& sink) {
  if (!has_ended_ && get_message_backlog() > 0) send_control_packet(now, sink);
  const int packet_count = has_ended_ ? 1 : kClosePacketCount;
  for (int index = 0; index < packet_count; ++index)
    transmit_packet(now, sink, info_->path, {.is_close = true});
}

void Session::transmit_packet(TimePoint now, DatagramSink& sink, const NetworkPath& path,
                              ControlPacket packet) {
  packet.token = output_.remote_token;
  packet.number = next_send_number_++;
  packet.timestamp = make_timestamp(now);
  packet.has_queued_data = sender_.has_queued_slices();
  packet.congestion_summary = sender_.get_congestion_summary();
  Bytes& datagram = context_->packet_buffer;
  datagram = confirm_prefix_;
  encode_control_packet(packet, datagram);
  datagram.resize(datagram.size() + output_.protection.get_tag_size());
  output_.protection.seal_packet(MutableByteSpan(datagram).subspan(confirm_prefix_.size()), packet.number);
  std::ranges::copy(datagram, output_.allocate_packets(sink, path, datagram.size(), 1).begin());
}

}  // namespace rankcast
