#include "face/udp/reliable_streams.hpp"

#include <utility>

#include "face/udp/backoff.hpp"
#include "wire/frame_type.hpp"

namespace rankcast {
namespace {

// A client that responds without acknowledging would otherwise get its window in every round trip. The limit
// outlasts a loss burst, and the interval is short enough for the end of a one-way outage.
constexpr uint64_t kMaxIgnoredCount = 32;
constexpr Duration kIgnoredRetransmissionInterval = 500ms;

}  // namespace

ReliableStreams::ReliableStreams(const SessionLimits& limits, bool is_incoming_client)
    : max_backlog_bytes_(limits.stream_backlog_bytes),
      is_incoming_client_(is_incoming_client),
      senders_{StreamSender(limits.stream_window_bytes, limits.stream_window_bytes),
               StreamSender(limits.stream_window_bytes, limits.min_message_window_bytes)},
      receivers_{StreamReceiver(kMaxFrameBytes, limits.stream_window_bytes + kMaxChunkBytes),
                 StreamReceiver(sizeof(MessageChannel) +
                                    (is_incoming_client ? kMaxClientMessageBytes : kMaxMessageBytes),
                                limits.stream_window_bytes + kMaxChunkBytes)} {}

bool ReliableStreams::write_record(size_t stream, ByteSpan prefix, ByteSpan suffix) {
  senders_[stream].write_record(prefix, suffix);
  return get_backlog_bytes(stream) <= max_backlog_bytes_;
}

bool ReliableStreams::handle_ack(TimePoint now, size_t stream, const StreamAck& ack) {
  const size_t backlog_bytes = get_backlog_bytes(stream);
  const bool is_valid = senders_[stream].handle_ack(now, ack);
  if (get_backlog_bytes(stream) < backlog_bytes && std::exchange(ignored_count_, 0) > kMaxIgnoredCount)
    resume_time_ = {};
  return is_valid;
}

bool ReliableStreams::handle_chunks(size_t stream, std::span<const StreamChunk> chunks,
                                    const StreamReceiver::RecordHandler& handle_record) {
  for (const StreamChunk& chunk : chunks) receivers_[stream].add_chunk(chunk);
  return receivers_[stream].deliver_records(handle_record);
}

std::array<StreamSection, kStreamCount> ReliableStreams::take_sections(TimePoint now, Duration timeout,
                                                                       size_t budget_bytes,
                                                                       size_t extra_copy_bytes) {
  std::array<StreamSection, kStreamCount> sections;
  for (size_t stream = 0; stream < kStreamCount; ++stream) {
    sections[stream] = {receivers_[stream].take_ack(),
                        senders_[stream].take_chunks(now, timeout, budget_bytes, extra_copy_bytes)};
  }
  return sections;
}

void ReliableStreams::pause_after_retransmission(TimePoint now) {
  resume_time_ = now + std::max(apply_backoff(kBurstInterval, ++retransmission_count_),
                                get_min_retransmission_interval());
}

void ReliableStreams::reset_backoff(TimePoint now) {
  if (std::exchange(retransmission_count_, 0) == 0) return;
  ++ignored_count_;
  resume_time_ = std::min(resume_time_, now + get_min_retransmission_interval());
}

Duration ReliableStreams::get_min_retransmission_interval() const {
  return is_ignored() ? kIgnoredRetransmissionInterval : kBurstInterval;
}

bool ReliableStreams::is_ignored() const { return is_incoming_client_ && ignored_count_ > kMaxIgnoredCount; }

TimePoint ReliableStreams::get_retransmission_time(Duration timeout) const {
  TimePoint time = kNoDeadline;
  for (const StreamSender& sender : senders_) time = std::min(time, sender.get_retransmission_time(timeout));
  return std::max(time, resume_time_);
}

size_t ReliableStreams::get_memory_bytes() const {
  size_t size_bytes = 0;
  for (size_t stream = 0; stream < kStreamCount; ++stream)
    size_bytes += get_backlog_bytes(stream) + receivers_[stream].get_buffered_bytes();
  return size_bytes;
}

}  // namespace rankcast
