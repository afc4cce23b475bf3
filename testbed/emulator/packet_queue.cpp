#include "testbed/emulator/packet_queue.hpp"

#include "base/geometry.hpp"

namespace rankcast::testbed {

uint8_t* ChunkPool::allocate_chunk() {
  if (free_chunks_.empty()) {
    const MutableByteSpan bytes = buffers_.emplace_back(kGenerationBytes).get_bytes();
    for (size_t offset = 0; offset < bytes.size(); offset += kPacketChunkBytes) release_chunk(&bytes[offset]);
  }
  uint8_t* chunk = free_chunks_.back();
  free_chunks_.pop_back();
  return chunk;
}

void PacketQueue::push_packet(const QueuedPacket& packet) {
  const size_t size_bytes = packet.datagram.size();
  if (chunks_.empty() || chunks_.back().used_bytes + sizeof(Header) + size_bytes > kPacketChunkBytes)
    chunks_.push_back({.bytes = pool_->allocate_chunk()});
  Chunk& chunk = chunks_.back();
  const Header header{packet.arrival_time, static_cast<uint32_t>(size_bytes), packet.ecn};
  uint8_t* destination = chunk.bytes + chunk.used_bytes;
  chunk.used_bytes += sizeof header + size_bytes;
  back_arrival_time_ = packet.arrival_time;
  std::memcpy(destination, &header, sizeof header);
  std::ranges::copy(packet.datagram, destination + sizeof header);
  if (is_empty()) load_front();
}

void PacketQueue::pop_packet() {
  front_offset_ += sizeof(Header) + front_.datagram.size();
  if (front_offset_ == chunks_.front().used_bytes) {
    pool_->release_chunk(chunks_.front().bytes);
    chunks_.pop_front();
    front_offset_ = 0;
  }
  front_.arrival_time = kNoDeadline;
  if (chunks_.empty()) return;
  load_front();
  prefetch_second_packet();
}

void PacketQueue::prefetch_second_packet() const {
  constexpr size_t kCacheLineBytes = 64;
  const size_t record_bytes = sizeof(Header) + front_.datagram.size();
  auto chunk = chunks_.begin();
  size_t offset = front_offset_ + record_bytes;
  if (offset == chunk->used_bytes) {
    if (++chunk == chunks_.end()) return;
    offset = 0;
  }
  const size_t end_offset = std::min(offset + record_bytes, chunk->used_bytes);
  for (; offset < end_offset; offset += kCacheLineBytes) __builtin_prefetch(chunk->bytes + offset, 0, 2);
}

void PacketQueue::load_front() {
  const uint8_t* source = chunks_.front().bytes + front_offset_;
  Header header;
  std::memcpy(&header, source, sizeof header);
  front_ = {header.arrival_time, {source + sizeof header, header.size_bytes}, header.ecn};
}

}  // namespace rankcast::testbed
