// Runs the hops that are placed on one emulator thread, and passes each packet to the thread or shard of its
// next hop, or of the far end of its link. See journal/shared-links.md.
#pragma once

#include "testbed/emulator/placement.hpp"
#include "testbed/emulator/tunnel.hpp"
#include "testbed/link/queued_link.hpp"

namespace rankcast::testbed {

struct HopForwarderOptions {
  const Scenario* scenario = nullptr;
  const HopPlan* plan = nullptr;
  const std::vector<HopPosition>* positions = nullptr;
  const Placement* placement = nullptr;
  Location location;
  size_t thread_count = 1;
  Tunnel* tunnel = nullptr;  ///< nullptr in a run with one shard.

  /// Must empty the vector, and call dispatch_packet() for each packet on that thread of this shard.
  std::function<void(size_t thread_index, std::vector<LinkPacket>&)> post_packets;

  /// Returns what takes the packets that have crossed a link whose far end is on this thread.
  std::function<QueuedLink::PacketReceiver(size_t link_index)> get_link_receiver;
};

/// Precedes the datagram of a packet that crosses between shards.
using LinkPacketHeader = std::array<uint8_t, 19>;
LinkPacketHeader encode_link_packet_header(const LinkPacket& packet);

/// `clock_offset` converts the sender's time.
std::optional<LinkPacket> parse_link_packet(const SharedBytes& bytes, EcnCodepoint ecn,
                                            Duration clock_offset);

/// One direction of a hop.
struct LocalHop {
  LocalHop(const HopPlan& plan, size_t directed_hop_index) : link(plan, directed_hop_index) {}

  /// Returns when the hop must run next.
  [[nodiscard]] TimePoint get_deadline() const {
    const TimePoint time = link.get_next_event_time();
    return time == kNoDeadline ? time : time - time_offset + slack;
  }

  QueuedLink link;
  Duration time_offset{};  ///< The link runs up to the current time plus this.

  // The owner of an access link replaces these, to run the hop together with its client.
  Timer* timer = &own_timer;
  Duration slack{};

  Timer own_timer;
};

class HopForwarder {
 public:
  HopForwarder(Reactor& reactor, HopForwarderOptions options);
  HopForwarder(const HopForwarder&) = delete;
  HopForwarder& operator=(const HopForwarder&) = delete;

  /// Takes a packet that has left its sender or a hop. Its `flow_id` is the directed index of its link.
  void forward_packet(LinkPacket&& packet);

  /// Takes a packet that another thread has forwarded.
  void dispatch_packet(LinkPacket&& packet) { dispatch_packet(get_flow(packet.flow_id), std::move(packet)); }

  /// Passes the forwarded packets to their threads. Call it once per tick.
  void flush_packets();

  /// The hop must be on this thread.
  [[nodiscard]] LocalHop& get_hop(uint32_t directed_hop_index) { return hops_.at(directed_hop_index); }

  /// Runs the events before `end_time`.
  void run_hop(LocalHop& hop, TimePoint end_time) { hop.link.run_until(end_time, forward_packet_); }

  /// Ignores the hops of other threads.
  void set_rate_factor(TimePoint now, size_t hop_index, double rate_factor);
  void start_measurement(TimePoint time_zero);

  /// Returns the records of this thread's shared links.
  [[nodiscard]] std::vector<SharedLinkRecord> list_records() const;

 private:
  /// One direction of a link. The arrays are indexed by LinkPacket::hop_count.
  struct Flow {
    HopPath path;
    std::array<Location, 4> locations;
    std::array<LocalHop*, 4> local_hops{};
    QueuedLink::PacketReceiver receiver;  ///< Set for the first packet that ends on this thread.
  };

  struct FlowCacheEntry {
    Flow* flow = nullptr;
    uint32_t flow_id = kCrossTrafficFlowId;
  };
  static constexpr unsigned kFlowCacheBits = 12;

  FlowCacheEntry& get_cache_entry(uint32_t flow_id) {
    constexpr uint32_t kFibonacciMultiplier = 2'654'435'769;
    return flow_cache_[(flow_id * kFibonacciMultiplier) >> (32 - kFlowCacheBits)];
  }

  Flow& get_flow(uint32_t flow_id) {
    const FlowCacheEntry& entry = get_cache_entry(flow_id);
    if (entry.flow_id != flow_id) select_flow(flow_id);
    return *entry.flow;
  }

  void select_flow(uint32_t flow_id);
  void dispatch_packet(Flow& flow, LinkPacket&& packet);
  void schedule_hop(LocalHop& hop) { reactor_->schedule_timer(*hop.timer, hop.get_deadline()); }
  void receive_from_tunnel(const SharedBytes& bytes, EcnCodepoint ecn, Duration clock_offset);

  Reactor* reactor_;
  HopForwarderOptions options_;
  size_t link_count_;
  QueuedLink::PacketReceiver forward_packet_;
  std::unordered_map<uint32_t, LocalHop> hops_;  ///< By directed index.
  std::unordered_map<uint32_t, Flow> flows_;
  std::array<FlowCacheEntry, 1U << kFlowCacheBits>
      flow_cache_;                                 ///< Saves the three cache misses of a lookup.
  std::vector<std::vector<LinkPacket>> outboxes_;  ///< By thread.
};

}  // namespace rankcast::testbed
