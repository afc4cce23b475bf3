// A FIFO of packets that are stored back to back. A packet leaves the cache during its delay, and sequential
// storage lets the hardware prefetch it.
#pragma once

#include <cstring>
#include <deque>

#include "base/address.hpp"
#include "base/time.hpp"
#include "coding/coding_buffer.hpp"

namespace rankcast::testbed {

inline constexpr size_t kPacketChunkBytes = 16'384;

/// The payload of a jumbo frame fits.
inline constexpr size_t kMaxQueuedDatagramBytes = 9000;

/// The chunks of one thread. The last one that was released is reused first, because it is still in the
/// cache.
class ChunkPool {
 public:
  uint8_t* allocate_chunk();
  void release_chunk(uint8_t* chunk) { free_chunks_.push_back(chunk); }

 private:
  std::vector<CodingBuffer> buffers_;
  std::vector<uint8_t*> free_chunks_;
};

struct QueuedPacket {
  TimePoint arrival_time;
  ByteSpan datagram;
  EcnCodepoint ecn = EcnCodepoint::kNotEct;
};

class PacketQueue {
 public:
  explicit PacketQueue(ChunkPool& pool) : pool_(&pool) {}

  /// Copies the datagram, which has at most kMaxQueuedDatagramBytes.
  void push_packet(const QueuedPacket& packet);
  void pop_packet();

  [[nodiscard]] bool is_empty() const { return front_.arrival_time == kNoDeadline; }

  /// Its arrival time is kNoDeadline if the queue is empty.
  [[nodiscard]] const QueuedPacket& get_front() const { return front_; }
  [[nodiscard]] TimePoint get_back_arrival_time() const { return back_arrival_time_; }

 private:
  struct Header {
    TimePoint arrival_time;
    uint32_t size_bytes = 0;
    EcnCodepoint ecn = EcnCodepoint::kNotEct;
  };

  struct Chunk {
    uint8_t* bytes = nullptr;
    size_t used_bytes = 0;
  };

  void load_front();
  void prefetch_second_packet() const;

  ChunkPool* pool_;
  std::deque<Chunk> chunks_;
  size_t front_offset_ = 0;
  QueuedPacket front_{.arrival_time = kNoDeadline};
  TimePoint back_arrival_time_;
};

}  // namespace rankcast::testbed
