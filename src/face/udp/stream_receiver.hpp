// The receiving half of a reliable, ordered stream of records.
#pragma once

#include <map>

#include "wire/control_packet.hpp"

namespace rankcast {

class StreamReceiver {
 public:
  /// Returns false to report a protocol violation.
  using RecordHandler = std::function<bool(ByteSpan)>;

  StreamReceiver(size_t max_record_bytes, size_t max_reordered_bytes)
      : max_record_bytes_(max_record_bytes), max_reordered_bytes_(max_reordered_bytes) {}

  /// Ignores a duplicate. A chunk that arrives early and does not fit is dropped, and the sender repeats it.
  void add_chunk(const StreamChunk& chunk);

  /// Passes each complete record to `handle_record`. Returns false on a protocol violation.
  bool deliver_records(const RecordHandler& handle_record);

  /// Returns an acknowledgement for each of the first few packets after a chunk has arrived.
  std::optional<StreamAck> take_ack();

  [[nodiscard]] size_t get_buffered_bytes() const {
    constexpr size_t kChunkOverheadBytes = 96;
    return ordered_.size() + reordered_bytes_ + (reordered_.size() * kChunkOverheadBytes);
  }

 private:
  void append_chunk(ByteSpan bytes);

  size_t max_record_bytes_;
  size_t max_reordered_bytes_;
  uint64_t next_number_ = 0;
  Bytes ordered_;
  std::map<uint64_t, Bytes> reordered_;
  size_t reordered_bytes_ = 0;
  int remaining_ack_count_ = 0;
};

}  // namespace rankcast
