// One direction of one hop of a Network. In each window the hops run after the hosts, in the order of their
// depth, so a hop without delay does not shorten the window. See journal/shared-links.md.
#pragma once

#include "testbed/link/queued_link.hpp"
#include "testbed/network/topology.hpp"

namespace rankcast::testbed {

class VirtualHop final : public Actor {
 public:
  VirtualHop(Topology& topology, size_t directed_hop_index, Duration lookahead);

  void receive_packet(LinkPacket&& packet) override { link_.add_packet(std::move(packet)); }
  [[nodiscard]] TimePoint get_wake_time() const override;
  void run_window(TimePoint end_time, Outbox& outbox) override;

  void set_rate_factor(TimePoint now, double rate_factor) {
    link_.set_rate_factor(now + lookahead_, rate_factor);
  }
  [[nodiscard]] QueuedLink& get_link() { return link_; }

 private:
  Topology* topology_;
  Duration lookahead_;
  QueuedLink link_;
};

}  // namespace rankcast::testbed
