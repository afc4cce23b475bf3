#include "testbed/link/arrival_queue.hpp"

namespace rankcast::testbed {

void ArrivalQueue::prefetch_front() const {
  constexpr size_t kCacheLineBytes = 64;
  if (is_empty()) return;
  const ByteSpan datagram = lanes_[front_lane_index_].packets.get_front().datagram.get_bytes();
  for (size_t offset = 0; offset < datagram.size(); offset += kCacheLineBytes)
    __builtin_prefetch(&datagram[offset], 0, 2);
}

void ArrivalQueue::find_front_lane() {
  front_lane_index_ = 0;
  second_key_ = {kNoDeadline};
  for (size_t index = 1; index < lanes_.size(); ++index) {
    const Key& key = lanes_[index].front_key;
    if (key < lanes_[front_lane_index_].front_key) {
      second_key_ = lanes_[std::exchange(front_lane_index_, index)].front_key;
    } else {
      second_key_ = std::min(second_key_, key);
    }
  }
  front_time_ = is_empty() ? kNoDeadline : lanes_[front_lane_index_].front_key.time;
}

}  // namespace rankcast::testbed
