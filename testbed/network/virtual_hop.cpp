#include "testbed/network/virtual_hop.hpp"

namespace rankcast::testbed {

VirtualHop::VirtualHop(Topology& topology, size_t directed_hop_index, Duration lookahead)
    : topology_(&topology), lookahead_(lookahead), link_(topology.hop_plan, directed_hop_index) {}

TimePoint VirtualHop::get_wake_time() const {
  const TimePoint time = link_.get_next_event_time();
  return time == kNoDeadline ? time : time - lookahead_;
}

void VirtualHop::run_window(TimePoint end_time, Outbox& outbox) {
  const auto forward_packet = [&](LinkPacket&& packet) {
    const Channel& channel = topology_->channels[packet.flow_id];
    channel.hop_path.add_delay(packet);
    if (const std::optional<uint32_t> index = channel.hop_path.find_next_hop(packet)) {
      outbox.send_packet(*topology_->hops[*index], std::move(packet));
    } else if (channel.model->deliver_packet(packet.ip_size_bytes, packet.queue_delay)) {
      packet.time = std::max(packet.time, end_time);
      outbox.send_packet(*channel.destination_actor, std::move(packet));
    }
  };
  link_.run_until(end_time + lookahead_, std::cref(forward_packet));
}

}  // namespace rankcast::testbed
