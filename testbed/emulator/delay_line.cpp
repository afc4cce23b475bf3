#include "testbed/emulator/delay_line.hpp"

namespace rankcast::testbed {

DelayLine::DelayLine(const DirectionParameters& parameters, uint64_t seed, PacketPools& pools)
    : model_(parameters, seed), pools_(&pools) {}

Transmission DelayLine::send_datagram(TimePoint now, ByteSpan datagram, EcnCodepoint ecn) {
  const Transmission transmission = model_.transmit_packet(now, datagram.size() + kIpOverheadBytes);
  if (transmission.drop != LinkDrop::kNone) return transmission;
  Bytes damaged_datagram;
  if (transmission.is_corrupted || transmission.is_truncated) {
    damaged_datagram.assign(datagram.begin(), datagram.end());
    datagram = ByteSpan(damaged_datagram).first(model_.damage_datagram(transmission, damaged_datagram));
  }
  insert_packet({transmission.arrival_time, datagram, ecn});
  if (transmission.is_duplicated) insert_packet({transmission.arrival_time, datagram, ecn});
  return transmission;
}

void DelayLine::insert_packet(const QueuedPacket& packet) {
  const auto queue = std::ranges::find_if(queues_, [&](const PacketQueue& candidate) {
    return candidate.get_back_arrival_time() <= packet.arrival_time;
  });
  (queue == queues_.end() ? queues_.emplace_back(pools_->chunks) : *queue).push_packet(packet);
  next_arrival_time_ = std::min(next_arrival_time_, packet.arrival_time);
}

}  // namespace rankcast::testbed
