// A FIFO of packets. An empty list has no storage, and new storage is the storage that its thread has
// released last, which is probably still in the cache.
#pragma once

#include <array>
#include <memory>

#include "testbed/link/link_packet.hpp"

namespace rankcast::testbed {

class PacketList {
 public:
  PacketList() = default;
  PacketList(PacketList&& other) noexcept = default;
  PacketList& operator=(PacketList&& other) noexcept = default;
  ~PacketList() {
    while (front_chunk_) front_chunk_ = std::move(front_chunk_->next);  // Recursion could overflow the stack.
  }

  [[nodiscard]] bool is_empty() const { return !front_chunk_; }

  void push_packet(LinkPacket&& packet) {
    if (is_empty() || end_index_ == kChunkPacketCount) add_chunk();
    back_chunk_->packets[end_index_++] = std::move(packet);
  }

  // These require a packet.
  [[nodiscard]] const LinkPacket& get_front() const { return front_chunk_->packets[front_index_]; }
  LinkPacket pop_packet() {
    LinkPacket packet = std::move(front_chunk_->packets[front_index_++]);
    if (front_index_ == (front_chunk_.get() == back_chunk_ ? end_index_ : kChunkPacketCount)) remove_chunk();
    return packet;
  }

 private:
  static constexpr uint32_t kChunkPacketCount = 15;

  struct Chunk {
    std::unique_ptr<Chunk> next;
    std::array<LinkPacket, kChunkPacketCount> packets;
  };

  static std::vector<std::unique_ptr<Chunk>>& get_free_chunks();
  void add_chunk();
  void remove_chunk();

  std::unique_ptr<Chunk> front_chunk_;
  Chunk* back_chunk_ = nullptr;
  uint32_t front_index_ = 0;
  uint32_t end_index_ = 0;  ///< In `back_chunk_`.
};

}  // namespace rankcast::testbed
