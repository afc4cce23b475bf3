#include "testbed/link/fq_codel_queue.hpp"

#include <algorithm>
#include <utility>

#include "base/random.hpp"

namespace rankcast::testbed {
namespace {

constexpr uint64_t kBucketCount = 1024;
constexpr int64_t kQuantumBytes = 1514;
constexpr size_t kMaxOverflowDropCount = 64;

}  // namespace

void FqCodelQueue::enqueue_packet(LinkPacket&& packet) {
  Bucket& bucket = buckets_[Random(options_.seed ^ packet.flow_id).sample_below(kBucketCount)];
  size_bytes_ += packet.ip_size_bytes;
  bucket.packets.push_packet(std::move(packet));
  if (!std::exchange(bucket.is_scheduled, true)) {
    bucket.deficit_bytes = kQuantumBytes;
    new_buckets_.push_back(&bucket);
  }
  while (size_bytes_ > options_.limit_bytes) drop_from_largest_bucket();
}

std::optional<LinkPacket> FqCodelQueue::dequeue_packet(TimePoint now) {
  while (!new_buckets_.empty() || !old_buckets_.empty()) {
    const bool is_new = !new_buckets_.empty();
    std::deque<Bucket*>& list = is_new ? new_buckets_ : old_buckets_;
    Bucket& bucket = *list.front();
    if (bucket.deficit_bytes <= 0) {
      bucket.deficit_bytes += kQuantumBytes;
    } else {
      size_bytes_ -= bucket.packets.get_size_bytes();
      std::optional<LinkPacket> packet = bucket.controller.dequeue_packet(now, bucket.packets, options_);
      size_bytes_ += bucket.packets.get_size_bytes();
      if (packet) {
        bucket.deficit_bytes -= packet->ip_size_bytes;
        return packet;
      }
      // An empty new bucket passes through the old list, so that a sparse flow cannot starve the others.
      bucket.is_scheduled = is_new;
    }
    list.pop_front();
    if (bucket.is_scheduled) old_buckets_.push_back(&bucket);
  }
  return std::nullopt;
}

void FqCodelQueue::drop_from_largest_bucket() {
  const auto get_size_bytes = [](const auto& entry) { return entry.second.packets.get_size_bytes(); };
  PacketFifo& packets = std::ranges::max_element(buckets_, {}, get_size_bytes)->second.packets;
  const size_t drop_count = std::clamp<size_t>(packets.get_packet_count() / 2, 1, kMaxOverflowDropCount);
  for (size_t index = 0; index < drop_count; ++index) {
    const std::optional<LinkPacket> packet = packets.pop_packet();
    size_bytes_ -= packet->ip_size_bytes;
    options_.handle_drop(*packet);
  }
}

}  // namespace rankcast::testbed
