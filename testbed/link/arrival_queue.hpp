// Packets in the order of their times. Most arrive in that order, so they are appended, and sorted only if
// necessary.
#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "testbed/link/link_packet.hpp"

namespace rankcast::testbed {

/// Equal times are ordered by flow, so the order does not depend on how the flows were interleaved.
class ArrivalQueue {
 public:
  void push_packet(LinkPacket&& packet) {
    front_time_ = std::min(front_time_, packet.time);
    if (sorted_end_ == packets_.size() && (is_empty() || !is_earlier(packet, packets_.back()))) ++sorted_end_;
    packets_.push_back(std::move(packet));
  }

  [[nodiscard]] bool is_empty() const { return front_index_ == packets_.size(); }

  /// Returns kNoDeadline if the queue is empty.
  [[nodiscard]] TimePoint get_front_time() const { return front_time_; }

  /// The queue must not be empty.
  LinkPacket pop_packet();

  /// Starts to load the datagram that pop_packet() will probably return next.
  void prefetch_front() const;

 private:
  static bool is_earlier(const LinkPacket& packet, const LinkPacket& other) {
    return std::tie(packet.time, packet.flow_id) < std::tie(other.time, other.flow_id);
  }

  void sort_packets();

  std::vector<LinkPacket> packets_;
  size_t front_index_ = 0;
  size_t sorted_end_ = 0;
  TimePoint front_time_ = kNoDeadline;
};

}  // namespace rankcast::testbed
