// One direction of a link: the link model, and the datagrams that are in flight.
#pragma once

#include "testbed/emulator/packet_queue.hpp"
#include "testbed/link/link.hpp"

namespace rankcast::testbed {

class DelayLine {
 public:
  DelayLine(const DirectionParameters& parameters, uint64_t seed, ChunkPool& pool);

  /// `now` must not decrease, and `datagram` has at most kMaxQueuedDatagramBytes.
  Transmission send_datagram(TimePoint now, ByteSpan datagram, EcnCodepoint ecn);

  /// Adds a packet whose arrival time is already known.
  void insert_packet(const QueuedPacket& packet);

  [[nodiscard]] TimePoint get_next_arrival_time() const { return next_arrival_time_; }

  /// Removes the packets that arrive by `end_time`, and passes them to `receiver` in the order of arrival.
  /// `receiver` must not send on this line.
  template <std::invocable<const QueuedPacket&> Receiver>
  void deliver_packets(TimePoint end_time, const Receiver& receiver) {
    while (next_arrival_time_ <= end_time) {
      PacketQueue& queue = find_next_queue();
      receiver(queue.get_front());
      queue.pop_packet();
      next_arrival_time_ = find_next_queue().get_front().arrival_time;
    }
  }

  [[nodiscard]] LinkModel& get_model() { return model_; }

 private:
  PacketQueue& find_next_queue() {
    return *std::ranges::min_element(queues_, {},
                                     [](const PacketQueue& queue) { return queue.get_front().arrival_time; });
  }

  LinkModel model_;
  ChunkPool* pool_;
  TimePoint next_arrival_time_ = kNoDeadline;
  std::vector<PacketQueue> queues_;  ///< Each is sorted by arrival time. Only reordering needs more than one.
};

}  // namespace rankcast::testbed
