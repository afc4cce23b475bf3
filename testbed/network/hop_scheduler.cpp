#include "testbed/network/hop_scheduler.hpp"

namespace rankcast::testbed {
namespace {

/// With fewer due hops or packets, waking the threads costs more than it saves.
constexpr size_t kMinParallelHopCount = 64;
constexpr size_t kMinParallelPacketCount = 1024;

/// Consecutive hops share cache lines, so one thread distributes to all of them.
constexpr size_t kHopsPerPartitionRange = 8;

}  // namespace

Duration HopScheduler::create_hops() {
  const HopPlan& plan = topology_->hop_plan;
  positions_ = plan.compute_positions();
  for (size_t index = 0; index < positions_.size(); ++index) {
    links_.emplace_back(plan.get_parameters(index), plan.get_seed(index));
    wake_queues_.resize(std::max(wake_queues_.size(), positions_[index].depth + 1));
  }
  for (WakeQueue<uint32_t>& queue : wake_queues_) queue.set_id_count(links_.size());

  Duration min_delay = Duration::max();
  for (const std::vector<uint32_t>& route : plan.routes) {
    if (route.empty()) continue;
    for (const uint32_t index : {get_directed_index(route.back(), Direction::kDownlink),
                                 get_directed_index(route.front(), Direction::kUplink)}) {
      min_delay =
          std::min(min_delay, positions_[index].lookahead + plan.get_parameters(index).get_min_delay());
    }
  }
  return min_delay;
}

void HopScheduler::distribute_packets() {
  size_t packet_count = 0;
  for (const Outbox& outbox : *outboxes_) packet_count += outbox.hop_packets.size();
  if (packet_count < kMinParallelPacketCount) {
    distribute_partition(0, 1);
  } else {
    parallel_loop_->run_iterations(outboxes_->size(), [&](size_t index, size_t /*thread_index*/) {
      distribute_partition(index, outboxes_->size());
    });
  }
  for (Outbox& outbox : *outboxes_) {
    outbox.hop_packets.clear();
    outbox.hop_indices.clear();
  }
  push_wake_entries();
}

void HopScheduler::distribute_partition(size_t partition_index, size_t partition_count) {
  for (Outbox& outbox : *outboxes_) {
    for (size_t index = 0; index < outbox.hop_indices.size(); ++index) {
      const uint32_t hop_index = outbox.hop_indices[index];
      if (hop_index / kHopsPerPartitionRange % partition_count != partition_index) continue;
      links_[hop_index].add_packet(std::move(outbox.hop_packets[index]));
      schedule_hop(hop_index, (*outboxes_)[partition_index]);
    }
  }
}

void HopScheduler::push_wake_entries() {
  for (Outbox& outbox : *outboxes_) {
    for (const uint32_t index : outbox.rescheduled_hops)
      wake_queues_[positions_[index].depth].push_entry(index);
    outbox.rescheduled_hops.clear();
  }
}

void HopScheduler::run_window(TimePoint end_time) {
  for (WakeQueue<uint32_t>& queue : wake_queues_) {
    distribute_packets();
    queue.take_due_ids(end_time, due_hops_);
    if (outboxes_->size() == 1 || due_hops_.size() < kMinParallelHopCount) {
      for (const uint32_t index : due_hops_) run_hop(index, end_time, outboxes_->front());
    } else {
      parallel_loop_->run_iterations(due_hops_.size(), [&](size_t index, size_t thread_index) {
        run_hop(due_hops_[index], end_time, (*outboxes_)[thread_index]);
      });
    }
    push_wake_entries();
  }
}

TimePoint HopScheduler::find_next_wake_time() {
  TimePoint time = kNoDeadline;
  for (WakeQueue<uint32_t>& queue : wake_queues_) time = std::min(time, queue.find_next_wake_time());
  return time;
}

void HopScheduler::set_rate_factor(TimePoint now, uint32_t directed_hop_index, double rate_factor) {
  links_[directed_hop_index].set_rate_factor(now + positions_[directed_hop_index].lookahead, rate_factor);
  schedule_hop(directed_hop_index, outboxes_->front());
  push_wake_entries();
}

void HopScheduler::schedule_hop(uint32_t directed_hop_index, Outbox& outbox) {
  const TimePoint time = links_[directed_hop_index].get_next_event_time();
  const auto& [depth, lookahead] = positions_[directed_hop_index];
  if (wake_queues_[depth].update_wake_time(directed_hop_index, time == kNoDeadline ? time : time - lookahead))
    outbox.rescheduled_hops.push_back(directed_hop_index);
}

void HopScheduler::run_hop(uint32_t directed_hop_index, TimePoint end_time, Outbox& outbox) {
  const auto forward_packet = [&](LinkPacket&& packet) {
    if (const std::optional<uint32_t> next_index = topology_->hop_plan.find_next_hop(packet)) {
      outbox.push_hop_packet(*next_index, std::move(packet));
      return;
    }
    Channel& channel = topology_->channels[packet.flow_id];
    if (!channel.model->deliver_packet(packet.ip_size_bytes, packet.queue_delay)) return;
    outbox.push_packet(channel, PacketRoute::from_link_packet(packet), std::max(packet.time, end_time),
                       packet.datagram);
  };
  links_[directed_hop_index].run_until(end_time + positions_[directed_hop_index].lookahead,
                                       std::cref(forward_packet));
  schedule_hop(directed_hop_index, outbox);
}

}  // namespace rankcast::testbed
