// Packets in the order of their times. They come as a few sorted sequences, so each is appended to the first
// lane that stays sorted, and the lanes are merged on removal.
#pragma once

#include "testbed/link/packet_list.hpp"

namespace rankcast::testbed {

/// Equal times are ordered by flow, so the order does not depend on how the flows were interleaved.
class ArrivalQueue {
 public:
  void push_packet(LinkPacket&& packet) {
    const Key key{packet.time, packet.flow_id};
    size_t index = 0;
    while (index < lanes_.size() && key < lanes_[index].back_key) ++index;
    if (index == lanes_.size()) {
      lanes_.push_back({.front_key = key});
      if (index == 0 || key < lanes_[front_lane_index_].front_key) {
        second_key_ = index == 0 ? Key{kNoDeadline} : lanes_[front_lane_index_].front_key;
        front_lane_index_ = index;
        front_time_ = key.time;
      } else {
        second_key_ = std::min(second_key_, key);
      }
    }
    lanes_[index].back_key = key;
    lanes_[index].packets.push_packet(std::move(packet));
  }

  [[nodiscard]] bool is_empty() const { return lanes_.empty(); }

  /// Returns kNoDeadline if the queue is empty.
  [[nodiscard]] TimePoint get_front_time() const { return front_time_; }

  /// The queue must not be empty.
  LinkPacket pop_packet() {
    Lane& lane = lanes_[front_lane_index_];
    LinkPacket packet = lane.packets.pop_packet();
    if (lane.packets.is_empty()) {
      lanes_.pop_back();
    } else {
      lane.front_key = {lane.packets.get_front().time, lane.packets.get_front().flow_id};
      front_time_ = lane.front_key.time;
      if (lane.front_key < second_key_) return packet;
    }
    find_front_lane();
    return packet;
  }

  /// Starts to load the datagram that pop_packet() will probably return next.
  void prefetch_front() const;

 private:
  struct Key {
    TimePoint time;
    uint32_t flow_id = 0;

    bool operator<(const Key& other) const {
      return time != other.time ? time < other.time : flow_id < other.flow_id;
    }
  };

  struct Lane {
    Key front_key;
    Key back_key;
    PacketList packets;
  };

  void find_front_lane();

  std::vector<Lane> lanes_;  ///< None is empty. Their back keys decrease, so the last one empties first.
  size_t front_lane_index_ = 0;
  TimePoint front_time_ = kNoDeadline;
  Key second_key_;  ///< The least front key of the other lanes.
};

}  // namespace rankcast::testbed
