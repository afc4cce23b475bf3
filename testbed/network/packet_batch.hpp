// Packets in flight on one channel, stored contiguously so that a packet costs no allocation.
#pragma once

#include <cstring>

#include "testbed/network/topology.hpp"

namespace rankcast::testbed {

struct PacketRoute {
  ChannelIndex channel_index = 0;
  AddressIndex source_address_index = 0;
  AddressIndex destination_address_index = 0;
  EcnCodepoint ecn = EcnCodepoint::kNotEct;
  bool operator==(const PacketRoute&) const = default;

  [[nodiscard]] LinkPacket make_link_packet(TimePoint time, ByteSpan datagram, size_t ip_size_bytes) const {
    return {.time = time,
            .datagram = Bytes(datagram.begin(), datagram.end()),
            .ip_size_bytes = static_cast<uint32_t>(ip_size_bytes),
            .flow_id = channel_index,
            .ecn = ecn,
            .tag = (uint64_t{source_address_index} << 32U) | destination_address_index};
  }

  static PacketRoute from_link_packet(const LinkPacket& packet) {
    return {packet.flow_id, static_cast<AddressIndex>(packet.tag >> 32U),
            static_cast<AddressIndex>(packet.tag), packet.ecn};
  }
};

/// A queue of packets with one route and non-decreasing arrival times.
class PacketBatch {
 public:
  /// `sequence_number` orders the batches of one channel.
  PacketBatch(const PacketRoute& route, uint64_t sequence_number, Bytes storage)
      : route_(route), sequence_number_(sequence_number), records_(std::move(storage)) {
    records_.clear();
  }

  Bytes take_storage() { return std::move(records_); }

  [[nodiscard]] bool can_push_packet(const PacketRoute& route, TimePoint arrival_time) const {
    return route == route_ && arrival_time >= back_time_ && records_.size() < kMaxRecordBytes;
  }

  void push_packet(TimePoint arrival_time, ByteSpan datagram) {
    if (records_.empty()) front_time_ = arrival_time;
    back_time_ = arrival_time;
    const auto size_bytes = static_cast<uint16_t>(datagram.size());
    const size_t offset = records_.size();
    const size_t end_offset = offset + kHeaderBytes + size_bytes;
    if (end_offset > records_.capacity())
      records_.reserve(offset == 0 ? std::max<size_t>(end_offset, 256) : 4 * end_offset);
    records_.resize(end_offset);
    std::memcpy(&records_[offset], &arrival_time, sizeof arrival_time);
    std::memcpy(&records_[offset + sizeof arrival_time], &size_bytes, sizeof size_bytes);
    std::ranges::copy(datagram, records_.data() + offset + kHeaderBytes);
  }

  /// The result is valid until the batch is destroyed.
  ByteSpan pop_packet() {
    uint16_t size_bytes = 0;
    std::memcpy(&size_bytes, &records_[read_offset_ + sizeof(TimePoint)], sizeof size_bytes);
    const ByteSpan datagram(records_.data() + read_offset_ + kHeaderBytes, size_bytes);
    read_offset_ += kHeaderBytes + size_bytes;
    if (!is_empty()) std::memcpy(&front_time_, &records_[read_offset_], sizeof front_time_);
    return datagram;
  }

  /// Another thread wrote the packets at least one window ago, so they are not in the cache.
  void prefetch_packets() const {
    constexpr size_t kCacheLineBytes = 64;
    constexpr size_t kMaxPrefetchBytes = 512;
    const size_t end_offset = std::min(records_.size(), read_offset_ + kMaxPrefetchBytes);
    for (size_t offset = read_offset_; offset < end_offset; offset += kCacheLineBytes)
      __builtin_prefetch(&records_[offset]);
  }

  [[nodiscard]] bool is_empty() const { return read_offset_ == records_.size(); }
  [[nodiscard]] TimePoint get_front_time() const { return front_time_; }
  [[nodiscard]] const PacketRoute& get_route() const { return route_; }

  /// Orders front packets totally, independently of how windows have divided packets into batches.
  bool operator>(const PacketBatch& other) const {
    return std::tie(front_time_, route_.channel_index, sequence_number_) >
           std::tie(other.front_time_, other.route_.channel_index, other.sequence_number_);
  }

 private:
  static constexpr size_t kHeaderBytes = sizeof(TimePoint) + sizeof(uint16_t);
  static constexpr size_t kMaxRecordBytes = 32 * size_t{1024};

  TimePoint front_time_;
  TimePoint back_time_;
  PacketRoute route_;
  uint64_t sequence_number_;
  size_t read_offset_ = 0;
  Bytes records_;
};

/// Reuses the storage of delivered batches. Freeing it would lock the heap of the thread that sent them.
class BatchStoragePool {
 public:
  Bytes take_storage() {
    if (free_storage_.empty()) return {};
    Bytes storage = std::move(free_storage_.back());
    free_storage_.pop_back();
    return storage;
  }

  void release_storage(Bytes storage) {
    if (storage.capacity() <= kMaxStorageBytes && free_storage_.size() < kMaxStorageCount)
      free_storage_.push_back(std::move(storage));
  }

 private:
  static constexpr size_t kMaxStorageBytes = 8192;
  static constexpr size_t kMaxStorageCount = 16'384;

  std::vector<Bytes> free_storage_;
};

/// What the hosts and hops of one thread have sent during the current window.
struct alignas(64) Outbox {
  /// Adds a packet for the destination host of `channel`.
  void push_packet(Channel& channel, const PacketRoute& route, TimePoint arrival_time, ByteSpan datagram) {
    uint32_t& index = newest_batch_indices[route.channel_index];
    if (index >= batches.size() || !batches[index].can_push_packet(route, arrival_time)) {
      index = static_cast<uint32_t>(batches.size());
      batches.emplace_back(route, channel.batch_count++, storage_pool.take_storage());
      destinations.push_back(channel.destination_host);
    }
    batches[index].push_packet(arrival_time, datagram);
  }

  void push_hop_packet(uint32_t directed_hop_index, LinkPacket&& packet) {
    hop_indices.push_back(directed_hop_index);
    hop_packets.push_back(std::move(packet));
  }

  std::vector<LinkPacket> hop_packets;
  std::vector<uint32_t> hop_indices;  ///< The next hop of each packet.
  std::vector<PacketBatch> batches;
  std::vector<HostId> destinations;  ///< One per batch.

  /// The index in `batches` of each channel's newest batch. A stale index is recognized by its route.
  std::vector<uint32_t> newest_batch_indices;
  Bytes send_buffer;
  BatchStoragePool storage_pool;

  /// These are written while other threads read the members above.
  alignas(64) std::vector<HostId> rescheduled_hosts;
  std::vector<uint32_t> rescheduled_hops;
};

}  // namespace rankcast::testbed
