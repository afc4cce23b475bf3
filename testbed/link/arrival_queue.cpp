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
  if (Lane& lane = lanes_[front_lane_index_]; lane.packets.is_empty()) {
    lanes_.pop_back();
  } else {
    lane.front_key = {lane.packets.get_front().time, lane.packets.get_front().flow_id};
  }
  front_lane_index_ = 0;
  for (size_t index = 1; index < lanes_.size(); ++index) {
    if (lanes_[index].front_key < lanes_[front_lane_index_].front_key) front_lane_index_ = index;
  }
  front_time_ = is_empty() ? kNoDeadline : lanes_[front_lane_index_].front_key.time;
}

}  // namespace rankcast::testbed
