// Runs the hops that are placed on one emulator thread, and passes packets to the thread or shard of their
// next hop. A packet starts and ends on the thread of its link. See journal/shared-links.md.
#pragma once

#include "testbed/emulator/placement.hpp"
#include "testbed/emulator/tunnel.hpp"

namespace rankcast::testbed {

struct HopForwarderOptions {
  const HopPlan* plan = nullptr;
  const Placement* placement = nullptr;
  Location location;
  Tunnel* tunnel = nullptr;  ///< nullptr in a run with one shard.

  /// Must call forward_packet() for each packet on that thread of this shard.
  std::function<void(size_t thread_index, std::vector<LinkPacket>)> post_packets;

  /// Gets the packets of this thread's links after their last hop.
  std::function<void(LinkPacket&&)> deliver_packet;
};

/// The form in which a packet crosses between shards. Its time is relative to `send_time` and then to
/// `receive_time`, so the clocks of the machines need not agree.
Bytes encode_link_packet(const LinkPacket& packet, TimePoint send_time);
std::optional<LinkPacket> parse_link_packet(ByteSpan bytes, EcnCodepoint ecn, TimePoint receive_time);

class HopForwarder {
 public:
  HopForwarder(Reactor& reactor, HopForwarderOptions options);
  HopForwarder(const HopForwarder&) = delete;
  HopForwarder& operator=(const HopForwarder&) = delete;

  void forward_packet(LinkPacket&& packet);

  /// Ignores the hops of other threads.
  void set_rate_factor(TimePoint now, size_t hop_index, double rate_factor);
  void start_measurement(TimePoint time_zero);

  /// Returns the records of this thread's hops below `shared_link_count`.
  [[nodiscard]] std::vector<SharedLinkRecord> list_records(size_t shared_link_count) const;

 private:
  struct LocalHop {
    LocalHop(const DirectionParameters& parameters, uint64_t seed) : link(parameters, seed) {}

    QueuedLink link;
    Timer timer;
    Duration time_offset{};  ///< The link runs up to the current time plus this.
  };

  [[nodiscard]] Location locate_packet(const LinkPacket& packet,
                                       std::optional<uint32_t> next_hop_index) const;
  void schedule_hop(LocalHop& hop);
  void receive_from_tunnel(TimePoint receive_time, ByteSpan bytes, EcnCodepoint ecn);
  void post_outboxes();

  Reactor* reactor_;
  HopForwarderOptions options_;
  std::unordered_map<uint32_t, LocalHop> hops_;         ///< By directed index.
  std::map<size_t, std::vector<LinkPacket>> outboxes_;  ///< By thread.
};

}  // namespace rankcast::testbed
