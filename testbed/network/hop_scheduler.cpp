#include "testbed/network/hop_scheduler.hpp"

namespace rankcast::testbed {
namespace {

/// With fewer due hops, waking the threads costs more than it saves.
constexpr size_t kMinParallelHopCount = 64;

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
  for (Outbox& outbox : *outboxes_) {
    for (auto& [index, packet] : outbox.hop_packets) {
      links_[index].add_packet(std::move(packet));
      schedule_hop(index);
    }
    outbox.hop_packets.clear();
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
    for (const uint32_t index : due_hops_) schedule_hop(index);
  }
}

TimePoint HopScheduler::find_next_wake_time() {
  TimePoint time = kNoDeadline;
  for (WakeQueue<uint32_t>& queue : wake_queues_) time = std::min(time, queue.find_next_wake_time());
  return time;
}

void HopScheduler::set_rate_factor(TimePoint now, uint32_t directed_hop_index, double rate_factor) {
  links_[directed_hop_index].set_rate_factor(now + positions_[directed_hop_index].lookahead, rate_factor);
  schedule_hop(directed_hop_index);
}

void HopScheduler::schedule_hop(uint32_t directed_hop_index) {
  const TimePoint time = links_[directed_hop_index].get_next_event_time();
  const auto& [depth, lookahead] = positions_[directed_hop_index];
  wake_queues_[depth].schedule_wake(directed_hop_index, time == kNoDeadline ? time : time - lookahead);
}

void HopScheduler::run_hop(uint32_t directed_hop_index, TimePoint end_time, Outbox& outbox) {
  const auto forward_packet = [&](LinkPacket packet) {
    if (const std::optional<uint32_t> next_index = topology_->hop_plan.find_next_hop(packet)) {
      outbox.hop_packets.emplace_back(*next_index, std::move(packet));
      return;
    }
    Channel& channel = topology_->channels[packet.flow_id];
    channel.model->count_delivery(packet.ip_size_bytes, packet.queue_delay);
    outbox.push_packet(channel, PacketRoute::from_link_packet(packet), std::max(packet.time, end_time),
                       packet.datagram);
  };
  links_[directed_hop_index].run_until(end_time + positions_[directed_hop_index].lookahead,
                                       std::cref(forward_packet));
}

}  // namespace rankcast::testbed
