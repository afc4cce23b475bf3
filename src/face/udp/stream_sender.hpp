// The sending half of a reliable, ordered stream of records.
#pragma once

#include "face/udp/stream_window.hpp"
#include "wire/control_packet.hpp"

namespace rankcast {

inline constexpr size_t kMaxChunkBytes = 960;

class StreamSender {
 public:
  /// `window_bytes` is the neighbor's buffer. Congestion can shrink the window to `min_window_bytes`.
  StreamSender(size_t window_bytes, size_t min_window_bytes)
      : window_bytes_(window_bytes), congestion_window_(min_window_bytes, window_bytes) {}

  /// Queues the concatenation of `prefix` and `suffix` as one record.
  void write_record(ByteSpan prefix, ByteSpan suffix = {});

  /// Returns false if `ack` covers a chunk that was never sent.
  bool handle_ack(TimePoint now, const StreamAck& ack);

  /// Returns the chunks for one packet and subtracts their size from `budget_bytes`: lost ones, those
  /// unacknowledged for `timeout`, redundant copies of recent small ones, and new ones. They are valid until
  /// the next call. The newest `extra_copy_bytes` of chunks are copied however often they have been sent.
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

    [[nodiscard]] bool is_outstanding() const { return !is_acknowledged && !is_lost; }
    [[nodiscard]] size_t get_encoded_size() const { return bytes.size() + kMaxChunkHeaderBytes; }
  };

  /// A timeout can be a delay, so it repeats only the newest chunks, up to the minimum window. Their
  /// acknowledgement reveals the losses among the others. Returns the index of the first such chunk.
  [[nodiscard]] size_t find_first_probe_index() const;
  [[nodiscard]] TimePoint get_chunk_due_time(size_t index, size_t first_probe_index, Duration timeout) const;
  [[nodiscard]] bool is_congestion_window_open() const {
    return outstanding_bytes_ < congestion_window_.get_size_bytes();
  }

  size_t window_bytes_;
  StreamWindow congestion_window_;
  Bytes unsent_;
  size_t unsent_offset_ = 0;
  std::vector<Chunk> in_flight_;
  size_t in_flight_bytes_ = 0;
  size_t outstanding_bytes_ = 0;  // In flight, and neither acknowledged nor lost.
  uint64_t first_number_ = 0;
};

}  // namespace rankcast
