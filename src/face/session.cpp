#include "face/session.hpp"

#include "base/result.hpp"
#include "face/face_table.hpp"

namespace rankcast {
namespace {

struct SessionLimits {
  size_t open_requests;
  size_t stream_window_bytes;
  size_t stream_backlog_bytes;
};

constexpr SessionLimits kAnonymousLimits{1024, size_t{16} << 10, size_t{128} << 10};
constexpr SessionLimits kAuthenticatedLimits{8192, size_t{192} << 10, size_t{64} << 20};

// Behind a slow uplink, the first rate assumes a downlink that is 9 times as fast.
constexpr double kDataPacketsPerHello = 0.5;

const SessionLimits& get_limits(bool is_anonymous) {
  return is_anonymous ? kAnonymousLimits : kAuthenticatedLimits;
}

RepeatPolicy::SessionKind get_session_kind(bool is_anonymous, bool is_reconnection) {
  using enum RepeatPolicy::SessionKind;
  if (!is_anonymous) return kPeer;
  return is_reconnection ? kReconnectedClient : kNewClient;
}

StreamSender make_stream_sender(bool is_anonymous) {
  return StreamSender(get_limits(is_anonymous).stream_window_bytes);
}

StreamReceiver make_stream_receiver(bool is_anonymous, size_t max_record_bytes) {
  return {max_record_bytes, get_limits(is_anonymous).stream_window_bytes + kMaxChunkBytes};
}

}  // namespace

Session::Session(TimePoint now, FaceContext& context, FaceId face_id, FaceInfo& info, const Confirm& confirm,
                 const SessionKeys& keys)
    : context_(&context),
      face_id_(face_id),
      info_(&info),
      is_anonymous_(keys.mode == ProtectionMode::kChecksum),
      output_{&context, &info,
              info.is_outgoing ? get_responder_token(confirm) : confirm.hello.initiator_token,
              PacketProtection(keys.mode, info.is_outgoing ? keys.initiator_key : keys.responder_key)},
      receive_protection_(keys.mode, info.is_outgoing ? keys.responder_key : keys.initiator_key),
      liveness_(now, is_anonymous_ ? kClientLiveness : kPeerLiveness),
      repeats_(now, get_session_kind(is_anonymous_, context.is_reconnection(info))),
      sender_(output_),
      stream_senders_{make_stream_sender(is_anonymous_), make_stream_sender(is_anonymous_)},
      stream_receivers_{make_stream_receiver(is_anonymous_, kMaxTransferFrameBytes),
                        make_stream_receiver(is_anonymous_, 1 + (is_serving_client() ? kMaxClientMessageBytes
                                                                                     : kMaxMessageBytes))},
      confirm_prefix_(info.is_outgoing ? encode_confirm(confirm) : Bytes{}) {
  info.smoothed_rtt = rtt_.get_smoothed();
  info.min_rtt = rtt_.get_minimum();
  schedule_control_packet(now, Urgency::kRedundant);
}

DataReceiver& Session::get_receiver() {
  if (!receiver_) {
    double window_packets = is_anonymous_ ? kClientInitialWindowPackets : kPeerInitialWindowPackets;
    if (uplink_.get_packet_time() > 0ns) {
      window_packets = std::min(window_packets, kDataPacketsPerHello * to_seconds(rtt_.get_minimum()) /
                                                    to_seconds(uplink_.get_packet_time()));
    }
    receiver_ = std::make_unique<DataReceiver>(
        *context_, face_id_, context_->options.make_controller(rtt_.get_minimum(), window_packets));
  }
  return *receiver_;
}

size_t Session::get_request_limit() const { return get_limits(is_anonymous_).open_requests; }

size_t Session::get_queue_memory_bytes() const {
  size_t size_bytes = sender_.get_memory_bytes();
  for (size_t stream = 0; stream < kStreamCount; ++stream) {
    size_bytes +=
        stream_senders_[stream].get_backlog_bytes() + stream_receivers_[stream].get_buffered_bytes();
  }
  return size_bytes;
}

void Session::end_with_error(FaceDropReason reason) {
  if (!has_ended_) context_->counters.count_drop(reason);
  has_ended_ = true;
}

void Session::check_backlog(size_t stream) {
  if (stream_senders_[stream].get_backlog_bytes() > get_limits(is_anonymous_).stream_backlog_bytes) {
    end_with_error(FaceDropReason::kBacklogLimit);
  }
}

void Session::send_frame(TimePoint now, const TransferFrame& frame, Urgency urgency) {
  stream_senders_[kTransferStream].write_record(encode_transfer_frame(frame));
  check_backlog(kTransferStream);
  schedule_control_packet(now, urgency);
}

void Session::send_message(TimePoint now, MessageChannel channel, ByteSpan message) {
  RANKCAST_ASSERT(message.size() <= kMaxMessageBytes);
  if (has_ended_) return;
  stream_senders_[kMessageStream].write_record(std::array{static_cast<uint8_t>(channel)}, message);
  check_backlog(kMessageStream);
  if (is_anonymous_) schedule_control_packet(now, Urgency::kRedundant);
}

void Session::answer_interest(TimePoint now, RequestId request_id,
                              std::shared_ptr<const SliceSource> source) {
  OpenInterest* open_interest = sender_.find_interest(request_id);
  if (open_interest == nullptr) return;
  if (context_->options.wrap_source) source = context_->options.wrap_source(std::move(source));
  sender_.answer_interest(*open_interest, std::move(source));
  if (open_interest->is_waiting()) {
    if (open_interest->source->is_verified()) reject_interest(now, request_id, {NackReason::kInvalid});
  } else if (open_interest->is_waiting_announced) {
    open_interest->is_waiting_announced = false;
    send_frame(now, ReadyFrame{request_id}, Urgency::kDelayed);
  }
}

void Session::reject_interest(TimePoint now, RequestId request_id, const Nack& nack) {
  OpenInterest* open_interest = sender_.find_interest(request_id);
  if (open_interest == nullptr) return;
  sender_.remove_interest(*open_interest);
  if (is_serving_client() &&
      (nack.reason == NackReason::kOverloaded || nack.reason == NackReason::kCancelled)) {
    interest_throttle_.count_wasted_interest(now, sender_.get_next_sequence_number());
  }
  send_frame(now, NackFrame{request_id, nack}, Urgency::kRedundant);
}

void Session::shed_answers(TimePoint now, size_t retained_count, const Nack& nack) {
  std::vector<std::pair<uint32_t, RequestId>> answered;
  for (const auto& [request_id, open_interest] : sender_.get_interests()) {
    if (!open_interest.is_waiting()) answered.emplace_back(open_interest.serial_number, request_id);
  }
  std::ranges::sort(answered);
  for (size_t index = retained_count; index < answered.size(); ++index)
    reject_interest(now, answered[index].second, nack);
}

void Session::cancel_waiting_interests(TimePoint now) {
  for (const auto& [request_id, open_interest] : sender_.get_interests()) {
    if (open_interest.is_waiting())
      context_->interest_handler->handle_cancel(now, face_id_, request_id, open_interest.interest.key);
  }
}

std::optional<RequestId> Session::send_interest(TimePoint now, const Interest& interest, uint64_t tag) {
  RANKCAST_ASSERT(context_->slice_handler != nullptr && sum_counts(interest.counts) > 0);
  DataReceiver& receiver = get_receiver();
  // Half of the neighbor's limit is left for requests that have ended here and are not settled there.
  if (receiver.get_request_count() >= get_request_limit() / 2) return std::nullopt;
  const Urgency urgency = interest.is_urgent || receiver.get_request_count() == 0 ||
                                  (!is_receiving_data() && repeats_.has_budget())
                              ? Urgency::kRedundant
                              : Urgency::kImmediate;
  const RequestId request_id = receiver.add_request(interest.counts, tag);
  if (interest.key.content_id != sent_content_id_) {
    sent_content_id_ = interest.key.content_id;
    send_frame(now, ContentFrame{sent_content_id_}, urgency);
  }
  send_frame(now, InterestFrame{request_id, interest}, urgency);
  return request_id;
}

void Session::cancel_request(TimePoint now, RequestId request_id) {
  if (find_tag(request_id))
    send_frame(now, CancelFrame{request_id}, is_receiving_data() ? Urgency::kImmediate : Urgency::kRedundant);
}

void Session::abandon_request(TimePoint now, RequestId request_id) {
  cancel_request(now, request_id);
  get_receiver().remove_request(request_id);
}

void Session::set_receive_rate_limit(std::optional<double> rate_pps) {
  get_receiver().set_rate_limit(rate_pps);
}

std::optional<uint64_t> Session::find_tag(RequestId request_id) const {
  return receiver_ ? receiver_->find_tag(request_id) : std::nullopt;
}

}  // namespace rankcast
