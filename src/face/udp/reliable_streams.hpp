// The frame stream and the message stream of one session, in both directions. They share the space of each
// Control packet and one retransmission backoff.
#pragma once

#include "face/session_limits.hpp"
#include "face/udp/stream_receiver.hpp"
#include "face/udp/stream_sender.hpp"

namespace rankcast {

class ReliableStreams {
 public:
  /// A pause after this many packets caps the streams at about 60 Mbit/s.
  static constexpr int kMaxBurstPackets = 8;

  ReliableStreams(const SessionLimits& limits, bool is_incoming_client);

  /// Returns false if the stream's backlog now exceeds its limit.
  bool write_record(size_t stream, ByteSpan prefix, ByteSpan suffix = {});

  /// Each returns false on a protocol violation.
  bool handle_ack(TimePoint now, size_t stream, const StreamAck& ack);
  bool handle_chunks(size_t stream, std::span<const StreamChunk> chunks,
                     const StreamReceiver::RecordHandler& handle_record);

  /// Returns the acknowledgements and chunks for one packet, as StreamSender::take_chunks() describes.
  std::array<StreamSection, kStreamCount> take_sections(TimePoint now, Duration timeout, size_t budget_bytes,
                                                        size_t extra_copy_bytes);

  void pause_after_burst(TimePoint now) { resume_time_ = now + kBurstInterval; }
  void pause_after_retransmission(TimePoint now);

  /// Call it when the neighbor responds.
  void reset_backoff(TimePoint now);

  /// Returns when the stream can send a new chunk, or kNoDeadline.
  [[nodiscard]] TimePoint get_send_time(size_t stream) const {
    return senders_[stream].can_send_new_chunk() ? resume_time_ : kNoDeadline;
  }
  [[nodiscard]] TimePoint get_retransmission_time(Duration timeout) const;

  /// Returns whether the neighbor is a client that keeps responding without acknowledging anything.
  [[nodiscard]] bool is_ignored() const;

  /// Returns the number of retransmissions since the neighbor last responded.
  [[nodiscard]] int get_retransmission_count() const { return retransmission_count_; }
  [[nodiscard]] size_t get_backlog_bytes(size_t stream) const { return senders_[stream].get_backlog_bytes(); }
  [[nodiscard]] size_t get_memory_bytes() const;

 private:
  static constexpr Duration kBurstInterval = 1ms;

  [[nodiscard]] Duration get_min_retransmission_interval() const;

  size_t max_backlog_bytes_;
  bool is_incoming_client_;
  std::array<StreamSender, kStreamCount> senders_;
  std::array<StreamReceiver, kStreamCount> receivers_;
  TimePoint resume_time_;
  int retransmission_count_ = 0;
  uint64_t ignored_count_ = 0;  // Retransmissions with a response, since a chunk was last acknowledged.
};

}  // namespace rankcast
