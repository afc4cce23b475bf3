// Flow Queue CoDel, with the defaults of RFC 8290.
#pragma once

#include <deque>
#include <map>

#include "testbed/link/codel_queue.hpp"

namespace rankcast::testbed {

class FqCodelQueue final : public QueueDiscipline {
 public:
  explicit FqCodelQueue(QueueOptions options) : options_(std::move(options)) {}

  void enqueue_packet(LinkPacket&& packet) override;
  std::optional<LinkPacket> dequeue_packet(TimePoint now) override;

 private:
  struct Bucket {
    PacketFifo packets;
    CodelController controller;
    int64_t deficit_bytes = 0;
    bool is_scheduled = false;  ///< It is in one of the two lists.
  };

  void drop_from_largest_bucket();

  QueueOptions options_;
  std::map<uint64_t, Bucket> buckets_;  ///< Only those that have had a packet.
  std::deque<Bucket*> new_buckets_;
  std::deque<Bucket*> old_buckets_;
  size_t size_bytes_ = 0;
};

}  // namespace rankcast::testbed
