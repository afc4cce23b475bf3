// One direction of a link: the link model, and the datagrams that are in flight.
#pragma once

#include <deque>

#include "testbed/link/link.hpp"

namespace rankcast::testbed {

/// The unused buffers of one thread. The last one is reused first, because it is still in the cache.
using BufferPool = std::vector<Bytes>;

class DelayLine {
 public:
  struct Packet {
    TimePoint arrival_time;
    Bytes datagram;
    uint64_t tag = 0;
  };

  DelayLine(const DirectionParameters& parameters, uint64_t seed, BufferPool& pool);

  Transmission send_datagram(TimePoint now, ByteSpan datagram, uint64_t tag = 0);

  [[nodiscard]] TimePoint get_next_arrival_time() const {
    return packets_.empty() ? kNoDeadline : packets_.front().arrival_time;
  }

  /// Removes the packets that arrive by `end_time`, and passes them to `receiver` in the order of arrival.
  template <std::invocable<const Packet&> Receiver>
  void deliver_packets(TimePoint end_time, const Receiver& receiver) {
    for (; get_next_arrival_time() <= end_time; packets_.pop_front()) {
      prefetch_second_packet();
      receiver(packets_.front());
      pool_->push_back(std::move(packets_.front().datagram));
    }
  }

  [[nodiscard]] LinkModel& get_model() { return model_; }

 private:
  void insert_packet(Packet packet);

  /// A packet has left the cache during its delay.
  void prefetch_second_packet() const {
    constexpr size_t kCacheLineBytes = 64;
    const auto packet = std::next(packets_.begin());
    if (packet == packets_.end()) return;
    for (size_t offset = 0; offset < packet->datagram.size(); offset += kCacheLineBytes)
      __builtin_prefetch(&packet->datagram[offset]);
  }

  LinkModel model_;
  BufferPool* pool_;
  TimePoint
      last_send_time_;  ///< Kernel timestamps can decrease slightly, and the model needs monotonic time.
  std::deque<Packet> packets_;
};

}  // namespace rankcast::testbed
