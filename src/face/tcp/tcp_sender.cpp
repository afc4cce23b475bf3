#include "face/tcp/tcp_sender.hpp"

namespace rankcast {
namespace {

constexpr size_t kMaxMessagePartBytes = kMaxDatagramBytes - 2;

// Under a rate limit, single slices would each cost a wake-up, a TLS record, a segment and its
// acknowledgement.
constexpr double kLimitedBurstSeconds = 0.01;

constexpr double kMaxPacedBurstSeconds = 0.006;

}  // namespace

TcpSender::TcpSender(FaceContext& context, FaceInfo& info, TransportListener& listener)
    : context_(&context), info_(&info), listener_(&listener), rate_limiter_(context, info) {}

void TcpSender::queue_message(MessageChannel channel, ByteSpan message) {
  for (; message.size() > kMaxMessagePartBytes; message = message.subspan(kMaxMessagePartBytes))
    message_queue_.push_packet(encode_tcp_packet(TcpMessagePart{message.first(kMaxMessagePartBytes)}));
  message_queue_.push_packet(encode_tcp_packet(TcpMessage{channel, message}));
}

void TcpSender::handle_ping(TimePoint now, const TcpPing& ping) {
  rate_limit_pps_ = ping.rate_limit_pps == 0 ? INFINITY : static_cast<double>(ping.rate_limit_pps);
  if (ping.feedback) {
    if (!pacer_) pacer_.emplace(*context_, *info_);
    // The kernel paces a longer burst, but it would delay the face's own probes.
    Feedback feedback = *ping.feedback;
    feedback.max_burst_packets =
        static_cast<uint8_t>(std::min<double>(kMaxPacedBurstSeconds * feedback.pacing_rate_pps, UINT8_MAX));
    pacer_->handle_feedback(now, feedback);
  }
  queue_packet(TcpPong{ping.timestamp, pacer_ ? pacer_->get_rate_hint_pps() : 0,
                       pacer_ && pacer_->has_shared_faces()});
}

TimePoint TcpSender::get_slice_time() const {
  const size_t queued_count = listener_->get_queued_slice_count();
  if (queued_count == 0) return kNoDeadline;
  return std::max(rate_limiter_.get_send_time(),
                  pacer_ ? pacer_->get_send_time(queued_count) : TimePoint::min());
}

TimePoint TcpSender::get_send_time() const {
  if (is_blocked_) return kNoDeadline;
  return control_queue_.is_empty() && message_queue_.is_empty() ? get_slice_time() : TimePoint::min();
}

void TcpSender::send_packets(TimePoint now, DatagramSink& sink) {
  if (get_send_time() > now) return;
  size_t writable_bytes = sink.get_connections()->get_writable_bytes(info_->path.connection_id);
  is_blocked_ = writable_bytes == 0;
  writable_bytes = send_queued_packets(sink, writable_bytes);
  if (writable_bytes > 0 && get_slice_time() <= now)
    send_slices(now, sink, std::min(kMaxBurstDatagrams, 1 + (writable_bytes / kSliceBytes)));
}

size_t TcpSender::send_queued_packets(DatagramSink& sink, size_t writable_bytes) {
  for (TcpPacketQueue* queue : {&control_queue_, &message_queue_}) {
    while (writable_bytes > 0 && !queue->is_empty()) {
      const Bytes packet = queue->pop_packet();
      std::ranges::copy(packet, allocate_packets(sink, packet.size(), 1).begin());
      writable_bytes -= std::min(writable_bytes, packet.size());
    }
  }
  return writable_bytes;
}

void TcpSender::send_slices(TimePoint now, DatagramSink& sink, size_t max_count) {
  const size_t queued_count = listener_->get_queued_slice_count();
  const double min_burst_count =
      std::clamp<double>(kLimitedBurstSeconds * rate_limit_pps_, 1, kMaxBurstDatagrams);
  const size_t burst_count = context_->burst_scaler.scale_burst(
      rate_limit_pps_, static_cast<size_t>(min_burst_count), kMaxBurstDatagrams);
  size_t count = std::min(
      {max_count, queued_count, rate_limiter_.begin_burst(now, rate_limit_pps_, queued_count, burst_count)});
  if (pacer_) count = pacer_->take_tokens(now, count);
  const size_t header_bytes = get_tcp_data_header_bytes(pacer_.has_value());
  for (size_t sent_count = 0; sent_count < count;) {
    const SliceBatch batch = listener_->take_slices(count - sent_count);
    const size_t size_bytes =
        header_bytes + get_slice_size(batch.has_explicit_coefficients, context_->options.hooks.payload_mode);
    const MutableByteSpan packets = allocate_packets(sink, size_bytes, batch.run.count);
    const DataHeader header{.timestamp = pacer_ ? pacer_->make_data_timestamp(now) : 0,
                            .request_id = batch.run.request_id,
                            .stripe = batch.run.stripe,
                            .has_explicit_coefficients = batch.has_explicit_coefficients,
                            .is_application_limited = pacer_ && batch.follows_empty_queue};
    batch.write_slices(&packets[header_bytes], size_bytes, [&](size_t index) {
      write_tcp_data_header(header, pacer_.has_value(), &packets[index * size_bytes]);
    });
    sent_count += batch.run.count;
    listener_->handle_slices_delivered(now, batch.run);
  }
  rate_limiter_.finish_burst(now, rate_limit_pps_, count, queued_count - count);
}

MutableByteSpan TcpSender::allocate_packets(DatagramSink& sink, size_t size_bytes, size_t count) {
  context_->count_sent_packets(*info_, size_bytes, count);
  return sink.allocate_datagrams(info_->path, size_bytes, count);
}

}  // namespace rankcast
