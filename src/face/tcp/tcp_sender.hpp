// Writes the packets of one session while its connection accepts them: frames first, then messages, then
// slices.
#pragma once

#include <list>

#include "face/face_context.hpp"
#include "face/paced_sender.hpp"
#include "face/slice_rate_limiter.hpp"
#include "face/transport.hpp"
#include "wire/tcp_packet.hpp"

namespace rankcast {

/// A FIFO that knows its memory use.
class TcpPacketQueue {
 public:
  void push_packet(Bytes packet) {
    memory_bytes_ += packet.size() + kOverheadBytes;
    packets_.push_back(std::move(packet));
  }

  Bytes pop_packet() {
    Bytes packet = std::move(packets_.front());
    packets_.pop_front();
    memory_bytes_ -= packet.size() + kOverheadBytes;
    return packet;
  }

  [[nodiscard]] bool is_empty() const { return packets_.empty(); }
  [[nodiscard]] size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  static constexpr size_t kOverheadBytes = 64;

  std::list<Bytes> packets_;
  size_t memory_bytes_ = 0;
};

class TcpSender {
 public:
  /// The arguments outlive the sender.
  TcpSender(FaceContext& context, FaceInfo& info, TransportListener& listener);

  void queue_packet(const TcpPacket& packet) { control_queue_.push_packet(encode_tcp_packet(packet)); }
  void queue_message(MessageChannel channel, ByteSpan message);

  /// Applies its rate limit and its feedback, and queues the reply.
  void handle_ping(TimePoint now, const TcpPing& ping);
  void handle_writable() { is_blocked_ = false; }

  /// Writes at most kMaxBurstDatagrams slices, so that the faces of a table take turns.
  void send_packets(TimePoint now, DatagramSink& sink);

  /// Writes queued frames and messages up to `writable_bytes`, and returns what remains of it.
  size_t send_queued_packets(DatagramSink& sink, size_t writable_bytes);

  [[nodiscard]] TimePoint get_send_time() const;
  [[nodiscard]] Duration get_slack() const { return context_->burst_scaler.get_slack(); }
  [[nodiscard]] size_t get_control_backlog() const { return control_queue_.get_memory_bytes(); }
  [[nodiscard]] size_t get_message_backlog() const { return message_queue_.get_memory_bytes(); }

 private:
  [[nodiscard]] TimePoint get_slice_time() const;
  void send_slices(TimePoint now, DatagramSink& sink, size_t max_count);
  MutableByteSpan allocate_packets(DatagramSink& sink, size_t size_bytes, size_t count);

  FaceContext* context_;
  FaceInfo* info_;
  TransportListener* listener_;
  TcpPacketQueue control_queue_;
  TcpPacketQueue message_queue_;
  SliceRateLimiter rate_limiter_;
  std::optional<PacedSender> pacer_;  ///< From the first feedback.
  double rate_limit_pps_ = INFINITY;
  bool is_blocked_ = false;
};

}  // namespace rankcast
