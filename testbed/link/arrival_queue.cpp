#include "testbed/link/arrival_queue.hpp"

namespace rankcast::testbed {

LinkPacket ArrivalQueue::pop_packet() {
  if (sorted_end_ < packets_.size()) sort_packets();
  LinkPacket packet = std::move(packets_[front_index_++]);
  if (2 * front_index_ >= packets_.size() && (is_empty() || front_index_ >= 16)) {
    packets_.erase(packets_.begin(), packets_.begin() + static_cast<ptrdiff_t>(front_index_));
    front_index_ = 0;
    sorted_end_ = packets_.size();
  }
  front_time_ = is_empty() ? kNoDeadline : packets_[front_index_].time;
  return packet;
}

void ArrivalQueue::prefetch_front() const {
  constexpr size_t kCacheLineBytes = 64;
  if (is_empty()) return;
  const Bytes& datagram = packets_[front_index_].datagram;
  for (size_t offset = 0; offset < datagram.size(); offset += kCacheLineBytes)
    __builtin_prefetch(&datagram[offset], 0, 2);
}

void ArrivalQueue::sort_packets() {
  // Sorting keys moves each packet only twice.
  struct Key {
    TimePoint time;
    uint32_t flow_id = 0;
    uint32_t index = 0;
    auto operator<=>(const Key&) const = default;
  };
  const auto sorted_end = packets_.begin() + static_cast<ptrdiff_t>(sorted_end_);
  const auto first = std::upper_bound(packets_.begin() + static_cast<ptrdiff_t>(front_index_), sorted_end,
                                      *std::min_element(sorted_end, packets_.end(), is_earlier), is_earlier);
  std::vector<LinkPacket> packets(std::make_move_iterator(first), std::make_move_iterator(packets_.end()));
  std::vector<Key> keys;
  keys.reserve(packets.size());
  for (const LinkPacket& packet : packets)
    keys.push_back({packet.time, packet.flow_id, static_cast<uint32_t>(keys.size())});
  std::ranges::sort(keys);
  std::ranges::transform(keys, first, [&](const Key& key) { return std::move(packets[key.index]); });
  sorted_end_ = packets_.size();
}

}  // namespace rankcast::testbed
