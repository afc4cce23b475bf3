#include "face/udp/stream_receiver.hpp"

namespace rankcast {
namespace {

constexpr int kAckSendCount = 3;
constexpr size_t kMaxRecordSizeVarintBytes = 3;

}  // namespace

void StreamReceiver::add_chunk(const StreamChunk& chunk) {
  remaining_ack_count_ = kAckSendCount;
  if (chunk.number < next_number_ || chunk.number >= next_number_ + kStreamWindowChunks) return;
  if (chunk.number > next_number_) {
    if (reordered_bytes_ + chunk.bytes.size() <= max_reordered_bytes_ &&
        reordered_.try_emplace(chunk.number, chunk.bytes.begin(), chunk.bytes.end()).second) {
      reordered_bytes_ += chunk.bytes.size();
    }
    return;
  }
  append_chunk(chunk.bytes);
  while (const auto node = reordered_.extract(next_number_)) {
    reordered_bytes_ -= node.mapped().size();
    append_chunk(node.mapped());
  }
}

void StreamReceiver::append_chunk(ByteSpan bytes) {
  ordered_.insert(ordered_.end(), bytes.begin(), bytes.end());
  ++next_number_;
}

bool StreamReceiver::deliver_records(const RecordHandler& handle_record) {
  ByteReader reader(ordered_);
  size_t remaining_size = ordered_.size();
  while (remaining_size > 0) {
    const uint64_t record_size = reader.read_varint();
    if (record_size > max_record_bytes_ ||
        (!reader.is_valid() && remaining_size >= kMaxRecordSizeVarintBytes))
      return false;
    const ByteSpan record = reader.read_bytes(record_size);
    if (!reader.is_valid()) break;
    if (!handle_record(record)) return false;
    remaining_size = reader.get_remaining_size();
  }
  ordered_.erase(ordered_.begin(), ordered_.end() - static_cast<ptrdiff_t>(remaining_size));
  return true;
}

std::optional<StreamAck> StreamReceiver::take_ack() {
  if (remaining_ack_count_ == 0) return std::nullopt;
  --remaining_ack_count_;
  StreamAck ack{next_number_, {}};
  for (const auto& [number, bytes] : reordered_) ack.received.set(number - next_number_);
  return ack;
}

}  // namespace rankcast
