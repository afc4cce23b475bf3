#include "face/udp/stream_sender.hpp"

namespace rankcast {
namespace {

// A small chunk travels in this many consecutive packets, so that one loss does not block the stream.
// Once retransmitted, it travels in every packet: it blocks the stream, and a loss burst can cover any fixed
// number of copies.
constexpr uint32_t kRedundantSendCount = 3;
constexpr size_t kMaxRedundantChunkBytes = 700;

// After this many attempts, a large chunk travels in every packet too. If the path drops packets of its size,
// the face then becomes silent. Small probes would keep it up, with a stream that is blocked for good.
constexpr uint32_t kMaxLargeChunkSendCount = 8;

}  // namespace

TimePoint StreamSender::Chunk::get_retransmission_time(Duration timeout) const {
  if (is_acknowledged) return kNoDeadline;
  return is_lost ? last_send_time : timer_start_time + timeout;
}

void StreamSender::write_record(ByteSpan prefix, ByteSpan suffix) {
  ByteWriter writer(unsent_);
  writer.write_varint(prefix.size() + suffix.size());
  writer.write_bytes(prefix);
  writer.write_bytes(suffix);
}

bool StreamSender::handle_ack(const StreamAck& ack) {
  if (ack.next_number > first_number_ + in_flight_.size()) return false;
  if (ack.next_number < first_number_) return true;
  const auto end = in_flight_.begin() + static_cast<ptrdiff_t>(ack.next_number - first_number_);
  for (auto chunk = in_flight_.begin(); chunk != end; ++chunk) in_flight_bytes_ -= chunk->bytes.size();
  in_flight_.erase(in_flight_.begin(), end);
  first_number_ = ack.next_number;

  TimePoint latest_delivered_send_time = TimePoint::min();
  for (size_t index = in_flight_.size(); index-- > 0;) {
    Chunk& chunk = in_flight_[index];
    chunk.is_acknowledged = ack.received[index];
    if (chunk.is_acknowledged)
      latest_delivered_send_time = std::max(latest_delivered_send_time, chunk.first_send_time);
    chunk.is_lost = chunk.last_send_time < latest_delivered_send_time;
  }
  return true;
}

std::vector<StreamChunk> StreamSender::take_chunks(TimePoint now, Duration timeout, size_t& budget_bytes,
                                                   size_t extra_copy_bytes) {
  size_t first_extra_index = in_flight_.size();
  for (; first_extra_index > 0; --first_extra_index) {
    const Chunk& chunk = in_flight_[first_extra_index - 1];
    const size_t copy_bytes = chunk.is_acknowledged ? 0 : chunk.get_encoded_size();
    if (copy_bytes > extra_copy_bytes) break;
    extra_copy_bytes -= copy_bytes;
  }

  std::vector<StreamChunk> chunks;
  for (size_t index = 0; index < in_flight_.size(); ++index) {
    Chunk& chunk = in_flight_[index];
    const bool is_due = chunk.get_retransmission_time(timeout) <= now;
    const bool is_redundant =
        !chunk.is_acknowledged &&
        (chunk.is_retransmitted || chunk.send_count < kRedundantSendCount || index >= first_extra_index) &&
        (chunk.bytes.size() <= kMaxRedundantChunkBytes || chunk.send_count >= kMaxLargeChunkSendCount);
    if ((!is_due && !is_redundant) || chunk.get_encoded_size() > budget_bytes) continue;
    budget_bytes -= chunk.get_encoded_size();
    ++chunk.send_count;
    chunk.is_retransmitted = chunk.is_retransmitted || is_due;
    chunk.last_send_time = now;
    if (is_due) chunk.timer_start_time = now;
    chunk.is_lost = false;
    chunks.push_back({first_number_ + index, chunk.bytes});
  }
  if (!can_send_new_chunk() || budget_bytes <= kMaxChunkHeaderBytes) return chunks;

  const size_t size =
      std::min({unsent_.size() - unsent_offset_, kMaxChunkBytes, budget_bytes - kMaxChunkHeaderBytes});
  const ByteSpan bytes = ByteSpan(unsent_).subspan(unsent_offset_, size);
  in_flight_.push_back({Bytes(bytes.begin(), bytes.end()), now, now, now});
  chunks.push_back({first_number_ + in_flight_.size() - 1, in_flight_.back().bytes});
  budget_bytes -= size + kMaxChunkHeaderBytes;
  in_flight_bytes_ += size;
  unsent_offset_ += size;
  if (2 * unsent_offset_ >= unsent_.size()) {
    unsent_ = Bytes(unsent_.begin() + static_cast<ptrdiff_t>(unsent_offset_), unsent_.end());
    unsent_offset_ = 0;
  }
  return chunks;
}

bool StreamSender::can_send_new_chunk() const {
  return !unsent_.empty() && in_flight_.size() < kStreamWindowChunks && in_flight_bytes_ < window_bytes_;
}

TimePoint StreamSender::get_retransmission_time(Duration timeout) const {
  TimePoint time = kNoDeadline;
  for (const Chunk& chunk : in_flight_) time = std::min(time, chunk.get_retransmission_time(timeout));
  return time;
}

}  // namespace rankcast
