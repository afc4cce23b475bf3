#include "testbed/link/packet_list.hpp"

namespace rankcast::testbed {
namespace {

/// Bounds the memory of a thread that empties more lists than it fills.
constexpr size_t kMaxFreeChunkCount = 4096;

}  // namespace

std::vector<std::unique_ptr<PacketList::Chunk>>& PacketList::get_free_chunks() {
  thread_local std::vector<std::unique_ptr<Chunk>> chunks;
  return chunks;
}

void PacketList::add_chunk() {
  std::unique_ptr<Chunk>& chunk = is_empty() ? front_chunk_ : back_chunk_->next;
  if (auto& free_chunks = get_free_chunks(); free_chunks.empty()) {
    chunk = std::make_unique<Chunk>();
  } else {
    chunk = std::move(free_chunks.back());
    free_chunks.pop_back();
  }
  back_chunk_ = chunk.get();
  end_index_ = 0;
}

void PacketList::remove_chunk() {
  std::unique_ptr<Chunk> chunk = std::move(front_chunk_);
  front_chunk_ = std::move(chunk->next);
  front_index_ = 0;
  if (auto& free_chunks = get_free_chunks(); free_chunks.size() < kMaxFreeChunkCount)
    free_chunks.push_back(std::move(chunk));
}

}  // namespace rankcast::testbed
