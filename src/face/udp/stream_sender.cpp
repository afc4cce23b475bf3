#include "face/udp/stream_sender.hpp"

#include <utility>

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

size_t StreamSender::find_first_probe_index() const {
  if (outstanding_bytes_ <= congestion_window_.get_min_bytes()) return 0;
  size_t index = in_flight_.size();
  for (size_t probe_bytes = 0; probe_bytes < congestion_window_.get_min_bytes();) {
    const Chunk& chunk = in_flight_[--index];
    if (chunk.is_outstanding()) probe_bytes += chunk.bytes.size();
  }
  return index;
}

TimePoint StreamSender::get_chunk_due_time(size_t index, size_t first_probe_index, Duration timeout) const {
  const Chunk& chunk = in_flight_[index];
  if (chunk.is_lost) return is_congestion_window_open() ? chunk.last_send_time : kNoDeadline;
  return chunk.is_acknowledged || index < first_probe_index ? kNoDeadline : chunk.timer_start_time + timeout;
}

void StreamSender::write_record(ByteSpan prefix, ByteSpan suffix) {
  ByteWriter writer(unsent_);
  writer.write_varint(prefix.size() + suffix.size());
  writer.write_bytes(prefix);
  writer.write_bytes(suffix);
}

bool StreamSender::handle_ack(TimePoint now, const StreamAck& ack) {
  if (ack.next_number > first_number_ + in_flight_.size()) return false;
  if (ack.next_number < first_number_) return true;
  const size_t complete_count = ack.next_number - first_number_;
  TimePoint latest_delivered_send_time = TimePoint::min();
  TimePoint sample_send_time = TimePoint::min();
  size_t delivered_bytes = 0;
  size_t lost_bytes = 0;
  outstanding_bytes_ = 0;
  for (size_t index = in_flight_.size(); index-- > 0;) {
    Chunk& chunk = in_flight_[index];
    const bool is_acknowledged = index < complete_count || ack.received[index - complete_count];
    const bool is_lost = !is_acknowledged && chunk.last_send_time < latest_delivered_send_time;
    if (is_acknowledged)
      latest_delivered_send_time = std::max(latest_delivered_send_time, chunk.first_send_time);
    if (is_acknowledged && !chunk.is_acknowledged) {
      delivered_bytes += chunk.bytes.size();
      sample_send_time = std::max(sample_send_time, chunk.first_send_time);
    }
    if (is_lost && !chunk.is_lost) lost_bytes += chunk.bytes.size();
    chunk.is_acknowledged = is_acknowledged;
    chunk.is_lost = is_lost;
    if (chunk.is_outstanding()) outstanding_bytes_ += chunk.bytes.size();
    if (index < complete_count) in_flight_bytes_ -= chunk.bytes.size();
  }
  in_flight_.erase(in_flight_.begin(), in_flight_.begin() + static_cast<ptrdiff_t>(complete_count));
  first_number_ = ack.next_number;
  congestion_window_.record_ack(now, sample_send_time, delivered_bytes, lost_bytes);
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

  // In a longer backlog, the acknowledgements of later chunks reveal a loss.
  const bool has_short_backlog = get_backlog_bytes() <= congestion_window_.get_min_bytes();
  const size_t first_probe_index = find_first_probe_index();
  std::vector<StreamChunk> chunks;
  for (size_t index = 0; index < in_flight_.size(); ++index) {
    Chunk& chunk = in_flight_[index];
    const bool is_due = get_chunk_due_time(index, first_probe_index, timeout) <= now;
    const bool is_redundant =
        !chunk.is_acknowledged &&
        (chunk.is_retransmitted || chunk.send_count < kRedundantSendCount || index >= first_extra_index) &&
        ((has_short_backlog && chunk.bytes.size() <= kMaxRedundantChunkBytes) ||
         chunk.send_count >= kMaxLargeChunkSendCount);
    if ((!is_due && !is_redundant) || chunk.get_encoded_size() > budget_bytes) continue;
    budget_bytes -= chunk.get_encoded_size();
    ++chunk.send_count;
    chunk.is_retransmitted = chunk.is_retransmitted || is_due;
    chunk.last_send_time = now;
    if (is_due) chunk.timer_start_time = now;
    if (std::exchange(chunk.is_lost, false)) outstanding_bytes_ += chunk.bytes.size();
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
  outstanding_bytes_ += size;
  congestion_window_.record_send(now, outstanding_bytes_);
  unsent_offset_ += size;
  if (2 * unsent_offset_ >= unsent_.size()) {
    unsent_ = Bytes(unsent_.begin() + static_cast<ptrdiff_t>(unsent_offset_), unsent_.end());
    unsent_offset_ = 0;
  }
  return chunks;
}

bool StreamSender::can_send_new_chunk() const {
  return !unsent_.empty() && in_flight_.size() < kStreamWindowChunks && in_flight_bytes_ < window_bytes_ &&
         is_congestion_window_open();
}

TimePoint StreamSender::get_retransmission_time(Duration timeout) const {
  TimePoint time = kNoDeadline;
  const size_t first_probe_index = find_first_probe_index();
  for (size_t index = 0; index < in_flight_.size(); ++index)
    time = std::min(time, get_chunk_due_time(index, first_probe_index, timeout));
  return time;
}

}  // namespace rankcast
