// One direction of a link: the link model, and the datagrams that are in flight.
#pragma once

#include "testbed/emulator/packet_queue.hpp"
#include "testbed/link/arrival_queue.hpp"
#include "testbed/link/datagram_pool.hpp"
#include "testbed/link/link.hpp"

namespace rankcast::testbed {

/// The storage of one thread's packets.
struct PacketPools {
  ChunkPool chunks;
  DatagramPool datagrams;
};

/// A line has either sent datagrams or routed packets.
class DelayLine {
 public:
  DelayLine(const DirectionParameters& parameters, uint64_t seed, PacketPools& pools);

  /// `now` must not decrease, and `datagram` has at most kMaxQueuedDatagramBytes.
  Transmission send_datagram(TimePoint now, ByteSpan datagram, EcnCodepoint ecn);

  /// Adds a packet that has left its last hop, without copying its datagram.
  void insert_routed_packet(LinkPacket&& packet) {
    next_arrival_time_ = std::min(next_arrival_time_, packet.time);
    routed_packets_.push_packet(std::move(packet));
  }

  [[nodiscard]] TimePoint get_next_arrival_time() const { return next_arrival_time_; }

  /// Removes the packets that arrive by `end_time`, and passes them to `receiver` in the order of arrival.
  /// `receiver` must not send on this line.
  template <std::invocable<const QueuedPacket&> Receiver>
  void deliver_packets(TimePoint end_time, const Receiver& receiver) {
    while (routed_packets_.get_front_time() <= end_time) {
      LinkPacket packet = routed_packets_.pop_packet();
      routed_packets_.prefetch_front();
      next_arrival_time_ = routed_packets_.get_front_time();
      receiver(QueuedPacket{packet.time, packet.datagram, packet.ecn});
      pools_->datagrams.release_datagram(std::move(packet.datagram));
    }
    while (next_arrival_time_ <= end_time) {
      PacketQueue& queue = find_next_queue();
      receiver(queue.get_front());
      queue.pop_packet();
      next_arrival_time_ = find_next_queue().get_front().arrival_time;
    }
  }

  [[nodiscard]] LinkModel& get_model() { return model_; }

 private:
  void insert_packet(const QueuedPacket& packet);
  PacketQueue& find_next_queue() {
    return *std::ranges::min_element(queues_, {},
                                     [](const PacketQueue& queue) { return queue.get_front().arrival_time; });
  }

  LinkModel model_;
  PacketPools* pools_;
  ArrivalQueue routed_packets_;
  TimePoint next_arrival_time_ = kNoDeadline;
  std::vector<PacketQueue> queues_;  ///< Each is sorted by arrival time. Only reordering needs more than one.
};

}  // namespace rankcast::testbed
