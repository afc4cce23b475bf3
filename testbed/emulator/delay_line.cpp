#include "testbed/emulator/delay_line.hpp"

namespace rankcast::testbed {

DelayLine::DelayLine(const DirectionParameters& parameters, uint64_t seed, BufferPool& pool)
    : model_(parameters, seed), pool_(&pool) {}

Transmission DelayLine::send_datagram(TimePoint now, ByteSpan datagram, uint64_t tag) {
  last_send_time_ = std::max(last_send_time_, now);
  const Transmission transmission =
      model_.transmit_packet(last_send_time_, datagram.size() + kIpOverheadBytes);
  if (transmission.drop != LinkDrop::kNone) return transmission;
  Packet packet{.arrival_time = transmission.arrival_time, .tag = tag};
  if (!pool_->empty()) {
    packet.datagram = std::move(pool_->back());
    pool_->pop_back();
  }
  packet.datagram.assign(datagram.begin(), datagram.end());
  packet.datagram.resize(model_.damage_datagram(transmission, packet.datagram));
  if (transmission.is_duplicated) insert_packet(packet);
  insert_packet(std::move(packet));
  return transmission;
}

void DelayLine::insert_packet(Packet packet) {
  if (packets_.empty() || packets_.back().arrival_time <= packet.arrival_time) {
    packets_.push_back(std::move(packet));
    return;
  }
  const auto position = std::ranges::upper_bound(packets_, packet.arrival_time, {}, &Packet::arrival_time);
  packets_.insert(position, std::move(packet));
}

}  // namespace rankcast::testbed
