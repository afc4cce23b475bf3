// The part of Session that handles packets, stream records and frames.
#include "face/session.hpp"

namespace rankcast {
namespace {

// A larger sample comes from a paused process or a wrapped timestamp.
constexpr Duration kMaxRttSample = 5s;

bool is_open_to_clients(MessageChannel channel) {
  return channel == MessageChannel::kDirectory || channel == MessageChannel::kIntegrity;
}

}  // namespace

std::optional<ControlPacket> open_control_packet(ByteSpan datagram, PacketProtection& protection) {
  auto packet = parse_control_packet(protection.get_body(datagram));
  if (packet && !protection.verify_packet(datagram, packet->number)) return std::nullopt;
  return packet;
}

bool Session::is_valid_reset(ByteSpan reset) {
  Bytes quoted_packet(reset.begin(), reset.end());
  quoted_packet.at(0) = static_cast<uint8_t>(PacketType::kControl);
  return open_control_packet(quoted_packet, output_.protection).has_value();
}

TimePoint Session::handle_data_packet(TimePoint now, ByteSpan datagram, EcnCodepoint ecn) {
  const auto packet =
      parse_data_packet(receive_protection_.get_body(datagram), context_->options.payload_mode);
  if (!packet || !receiver_) {
    context_->counters.count_drop(packet ? FaceDropReason::kCreditExceeded : FaceDropReason::kMalformed);
    return kNoDeadline;
  }
  const uint64_t sequence_number = receiver_->expand_sequence_number(packet->header);
  if (!receive_protection_.verify_packet(datagram, sequence_number)) {
    context_->counters.count_drop(FaceDropReason::kInvalidTag);
    return kNoDeadline;
  }

  if (!receiver_->accept_packet(now, packet->header, sequence_number, ecn)) return kNoDeadline;
  count_packet(datagram.size());
  record_response(now);
  receiver_->deliver_slice(now, *packet);
  return std::min(control_time_, receiver_->get_feedback_time());
}

void Session::handle_control_packet(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  if (has_ended_) return;
  const auto packet = open_control_packet(datagram, receive_protection_);
  if (!packet) {
    context_->counters.count_drop(FaceDropReason::kInvalidTag);
    return;
  }
  // A packet that a later one has overtaken counts as lost, which also rejects every replay.
  if (packet->number < next_receive_number_) {
    context_->counters.count_drop(FaceDropReason::kDuplicate);
    return;
  }
  if (packet->number > next_receive_number_) repeats_.record_loss(now);
  next_receive_number_ = packet->number + 1;
  if (receiver_ && packet->path_challenge) receiver_->get_controller().handle_outage_end(now);
  count_packet(datagram.size());
  // Only an echo shows that the neighbor also receives. Data shows it too, because it needs credit.
  if (packet->timestamp_echo || is_serving_client()) record_response(now);
  apply_latest_state(now, path, *packet);
  for (size_t stream = 0; stream < kStreamCount && !has_ended_; ++stream) {
    if (!handle_stream_section(now, stream, packet->streams[stream]))
      end_with_error(FaceDropReason::kProtocolViolation);
  }
  has_ended_ = has_ended_ || packet->is_close;
}

void Session::count_packet(size_t size_bytes) {
  info_->bytes_received += size_bytes;
  context_->counters.bytes_received += size_bytes;
  confirm_prefix_.clear();
}

void Session::record_response(TimePoint now) {
  if (retransmission_count_ > 0) {
    retransmission_count_ = 0;
    stream_pause_end_time_ = std::min(stream_pause_end_time_, now + 1ms);
  }
  if (!liveness_.handle_packet(now)) return;
  if (receiver_) receiver_->get_controller().handle_outage_end(now);
  info_->state = FaceState::kUp;
  schedule_control_packet(now, Urgency::kRedundant);
  context_->notify_listeners(&FaceListener::handle_face_liveness, now, face_id_, FaceState::kUp);
}

void Session::add_rtt_sample(TimePoint now, Duration rtt) {
  // The packets that queue up during a pause would inflate the timeouts to the length of the pause.
  if (rtt > kMaxRttSample || now - rtt < liveness_.get_resume_time()) return;
  rtt = std::max(rtt, kTimestampUnit);
  rtt_.add_sample(rtt);
  info_->smoothed_rtt = rtt_.get_smoothed();
  info_->min_rtt = rtt_.get_minimum();
  if (receiver_) receiver_->get_controller().handle_rtt_sample(now, rtt);
}

void Session::handle_handshake_rtt(TimePoint now, Duration rtt) {
  if (info_->is_outgoing) {
    handle_challenge(now, rtt);
  } else {
    add_rtt_sample(now, rtt);
  }
}

void Session::handle_challenge(TimePoint now, Duration rtt) {
  if (is_confirmed() || rtt > kMaxRttSample) return;
  // A neighbor that was paused answers the oldest Hello first, so only the later replies measure the path.
  add_rtt_sample(now, rtt);
  uplink_.add_challenge(now, rtt);
}

void Session::apply_latest_state(TimePoint now, const NetworkPath& path, const ControlPacket& packet) {
  remote_timestamp_ = packet.timestamp;
  remote_timestamp_arrival_time_ = now;
  if (packet.timestamp_echo) add_rtt_sample(now, get_timestamp_age(now, *packet.timestamp_echo));
  if (packet.feedback) sender_.handle_feedback(now, *packet.feedback);
  if (receiver_) receiver_->handle_sender_status(now, packet);
  if (packet.is_ping) schedule_control_packet(now, Urgency::kReply);
  if (packet.path_challenge) {
    path_response_ = packet.path_challenge;
    schedule_control_packet(now, Urgency::kImmediate);
  }
  if (!info_->is_outgoing && path != info_->path) validate_path(now, path, packet);
}

// Each packet from a new address earns one small challenge. Everything else goes to the old address until the
// neighbor has returned the challenge.
void Session::validate_path(TimePoint now, const NetworkPath& path, const ControlPacket& packet) {
  if (!path_validation_ || path_validation_->path != path) {
    path_validation_ = PathValidation{path, context_->secure_random.generate_integer()};
  }
  if (packet.path_response != path_validation_->challenge) {
    path_validation_->is_challenge_due = true;
    return;
  }
  info_->path = path;
  path_validation_.reset();
  schedule_control_packet(now, Urgency::kRedundant);
}

bool Session::handle_stream_section(TimePoint now, size_t stream, const StreamSection& section) {
  if (section.ack && !stream_senders_[stream].handle_ack(*section.ack)) return false;
  if (section.chunks.empty()) return true;
  if (stream == kTransferStream && interest_throttle_.is_exhausted(now)) {
    context_->counters.count_drop(FaceDropReason::kInterestLimit);
    return true;  // The chunks are not acknowledged, so the client repeats them.
  }
  StreamReceiver& receiver = stream_receivers_[stream];
  for (const StreamChunk& chunk : section.chunks) receiver.add_chunk(chunk);
  const bool is_valid = receiver.deliver_records([&](ByteSpan record) {
    if (stream == kMessageStream) return handle_message(now, record);
    const auto frame = parse_transfer_frame(record);
    return frame && std::visit([&](const auto& fields) { return handle_frame(now, fields); }, *frame);
  });
  schedule_control_packet(now, Urgency::kDelayed);
  return is_valid;
}

bool Session::handle_message(TimePoint now, ByteSpan record) {
  if (record.empty()) return false;
  const MessageChannel channel{record[0]};
  if (is_anonymous_ && !is_open_to_clients(channel)) return false;
  context_->notify_listeners(&FaceListener::handle_message, now, face_id_, channel, record.subspan(1));
  return true;
}

bool Session::handle_frame(TimePoint /*now*/, const ContentFrame& frame) {
  received_content_id_ = frame.content_id;
  return true;
}

bool Session::handle_frame(TimePoint now, InterestFrame frame) {
  frame.interest.key.content_id = received_content_id_;
  if (!sender_.add_interest(frame.request_id, frame.interest)) return false;
  if (context_->interest_handler == nullptr) {
    reject_interest(now, frame.request_id, {NackReason::kInvalid});
  } else if (get_open_interest_count() > get_request_limit()) {
    context_->counters.count_drop(FaceDropReason::kInterestLimit);
    reject_interest(now, frame.request_id, {NackReason::kOverloaded});
  } else {
    context_->interest_handler->handle_interest(now, face_id_, frame.request_id, frame.interest);
  }
  OpenInterest* open_interest = sender_.find_interest(frame.request_id);
  if (open_interest != nullptr && open_interest->is_waiting()) {
    open_interest->is_waiting_announced = true;
    send_frame(now, WaitingFrame{frame.request_id}, Urgency::kDelayed);
  }
  return true;
}

bool Session::handle_frame(TimePoint now, const CancelFrame& frame) {
  const OpenInterest* open_interest = sender_.find_interest(frame.request_id);
  if (open_interest == nullptr) return true;
  const bool was_waiting = open_interest->is_waiting();
  const GenerationKey key = open_interest->interest.key;
  reject_interest(now, frame.request_id, {NackReason::kCancelled, {}});
  if (was_waiting) context_->interest_handler->handle_cancel(now, face_id_, frame.request_id, key);
  return true;
}

bool Session::handle_frame(TimePoint now, const LossReportFrame& frame) {
  if (frame.has_loss()) repeats_.record_loss(now);
  return sender_.handle_loss_report(now, frame);
}

bool Session::handle_frame(TimePoint now, const WaitingFrame& frame) {
  if (const auto tag = find_tag(frame.request_id)) context_->slice_handler->handle_request_waiting(now, *tag);
  return true;
}

bool Session::handle_frame(TimePoint now, const ReadyFrame& frame) {
  if (const auto tag = find_tag(frame.request_id)) context_->slice_handler->handle_request_ready(now, *tag);
  return true;
}

bool Session::handle_frame(TimePoint now, const NackFrame& frame) {
  if (const auto tag = find_tag(frame.request_id)) {
    receiver_->remove_request(frame.request_id);
    context_->slice_handler->handle_nack(now, *tag, frame.nack);
  }
  return true;
}

}  // namespace rankcast
