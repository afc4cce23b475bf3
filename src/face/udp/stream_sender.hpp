// The sending half of a reliable, ordered stream of records.
#pragma once

#include "wire/control_packet.hpp"

namespace rankcast {

inline constexpr size_t kMaxChunkBytes = 960;

class StreamSender {
 public:
  explicit StreamSender(size_t window_bytes) : window_bytes_(window_bytes) {}

  /// Queues the concatenation of `prefix` and `suffix` as one record.
  void write_record(ByteSpan prefix, ByteSpan suffix = {});

  /// Returns false if `ack` covers a chunk that was never sent.
  bool handle_ack(const StreamAck& ack);

  /// Returns the chunks for one packet and subtracts their size from `budget_bytes`: those unacknowledged for
  /// `timeout`, redundant copies of recent small ones, and new ones. They are valid until the next call. The
  /// newest `extra_copy_bytes` of chunks are copied however often they have been sent.
  std::vector<StreamChunk> take_chunks(TimePoint now, Duration timeout, size_t& budget_bytes,
                                       size_t extra_copy_bytes = 0);

  [[nodiscard]] bool can_send_new_chunk() const;
  [[nodiscard]] TimePoint get_retransmission_time(Duration timeout) const;
  [[nodiscard]] size_t get_backlog_bytes() const {
    return in_flight_bytes_ + unsent_.size() - unsent_offset_;
  }

 private:
  struct Chunk {
    Bytes bytes;
    TimePoint first_send_time;
    TimePoint last_send_time;
    TimePoint timer_start_time;  ///< A redundant copy does not postpone the timeout.
    uint32_t send_count = 1;
    bool is_acknowledged = false;
    bool is_lost = false;
    bool is_retransmitted = false;

    [[nodiscard]] TimePoint get_retransmission_time(Duration timeout) const;
    [[nodiscard]] size_t get_encoded_size() const { return bytes.size() + kMaxChunkHeaderBytes; }
  };

  size_t window_bytes_;
  Bytes unsent_;
  size_t unsent_offset_ = 0;
  std::vector<Chunk> in_flight_;
  size_t in_flight_bytes_ = 0;
  uint64_t first_number_ = 0;
};

}  // namespace rankcast
