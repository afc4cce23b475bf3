// Runs the hops of a Network. In each window they run after the hosts, in the order of their depth, so a hop
// without delay does not shorten the window. See journal/shared-links.md.
#pragma once

#include "testbed/link/queued_link.hpp"
#include "testbed/network/packet_batch.hpp"
#include "testbed/network/parallel_loop.hpp"
#include "testbed/network/wake_queue.hpp"

namespace rankcast::testbed {

class HopScheduler {
 public:
  /// `outboxes` has one element per thread of `parallel_loop`.
  HopScheduler(Topology& topology, std::vector<Outbox>& outboxes, ParallelLoop& parallel_loop)
      : topology_(&topology), outboxes_(&outboxes), parallel_loop_(&parallel_loop) {}

  /// Creates the hops of the topology's plan. Returns the least time from a wake-up to an arrival at a host.
  Duration create_hops();

  /// Moves the outboxes' packets for hops to those hops.
  void distribute_packets();

  /// Adds the packets that leave their last hop to the outboxes' batches.
  void run_window(TimePoint end_time);
  TimePoint find_next_wake_time();

  void set_rate_factor(TimePoint now, uint32_t directed_hop_index, double rate_factor);
  QueuedLink& get_link(uint32_t directed_hop_index) { return links_[directed_hop_index]; }

 private:
  void distribute_partition(size_t partition_index, size_t partition_count);

  /// Updates the hop's wake time. push_wake_entries() must follow.
  void schedule_hop(uint32_t directed_hop_index, Outbox& outbox);
  void push_wake_entries();
  void run_hop(uint32_t directed_hop_index, TimePoint end_time, Outbox& outbox);

  Topology* topology_;
  std::vector<Outbox>* outboxes_;
  ParallelLoop* parallel_loop_;
  std::deque<QueuedLink> links_;
  std::vector<HopPosition> positions_;
  std::vector<WakeQueue<uint32_t>> wake_queues_;  ///< By depth.
  std::vector<uint32_t> due_hops_;
};

}  // namespace rankcast::testbed
