#include "testbed/network/scheduler.hpp"

#include <utility>

namespace rankcast::testbed {
namespace {

/// A thread that has finished its partitions takes those of others, which balances the load.
constexpr size_t kPartitionsPerThread = 4;

/// With fewer wake-ups and packets in a stage, waking the threads costs more than it saves.
constexpr size_t kMinParallelWorkCount = 128;

}  // namespace

Scheduler::Scheduler(size_t thread_count)
    : partitions_(thread_count == 1 ? 1 : kPartitionsPerThread * thread_count, {std::vector<WakeQueue>(1)}),
      outboxes_(thread_count),
      work_counts_(1),
      parallel_loop_(thread_count, partitions_.size()) {
  for (Outbox& outbox : outboxes_) {
    outbox.packets_.resize(partitions_.size());
    outbox.previous_packets_.resize(partitions_.size());
  }
}

void Scheduler::add_actor(Actor& actor, size_t stage_index, size_t group_index) {
  actor.index_ = actor_count_++;
  actor.partition_index_ = static_cast<uint32_t>(group_index % partitions_.size());
  actor.stage_index_ = static_cast<uint32_t>(stage_index);
  if (stage_index < get_stage_count()) return;
  work_counts_.resize(stage_index + 1);
  for (Partition& partition : partitions_) partition.wake_queues.resize(stage_index + 1);
}

void Scheduler::schedule_actor(Actor& actor) {
  const TimePoint time = actor.get_wake_time();
  const TimePoint previous_time = std::exchange(actor.scheduled_time_, time);
  if (time == previous_time) return;
  WakeQueue& queue = partitions_[actor.partition_index_].wake_queues[actor.stage_index_];
  if (time != kNoDeadline) queue.entries.push({time, actor.index_, &actor});
  if (std::min(time, previous_time) <= queue.min_time) queue.remove_stale_entries();
}

void Scheduler::WakeQueue::remove_stale_entries() {
  while (!entries.empty() && entries.top().time != entries.top().actor->scheduled_time_) entries.pop();
  min_time = entries.empty() ? kNoDeadline : entries.top().time;
}

void Scheduler::run_stage(size_t stage_index, TimePoint end_time) {
  stored_count_ = 0;
  for (Outbox& outbox : outboxes_) {
    if (outbox.stored_count_ == 0) continue;
    stored_count_ += std::exchange(outbox.stored_count_, 0);
    outbox.packets_.swap(outbox.previous_packets_);
  }
  const bool is_due = std::ranges::any_of(partitions_, [&](const Partition& partition) {
    return partition.wake_queues[stage_index].min_time < end_time;
  });
  if (!is_due && stored_count_ == 0) return;
  if (outboxes_.size() > 1 &&
      stored_count_ + (is_due ? work_counts_[stage_index] : 0) >= kMinParallelWorkCount) {
    parallel_loop_.run_iterations([&](size_t index, size_t thread_index) {
      run_partition(index, outboxes_[thread_index], stage_index, end_time);
    });
  } else {
    for (size_t index = 0; index < partitions_.size(); ++index)
      run_partition(index, outboxes_.front(), stage_index, end_time);
  }
  if (!is_due) return;
  work_counts_[stage_index] = 0;
  for (Outbox& outbox : outboxes_) work_counts_[stage_index] += std::exchange(outbox.work_count_, 0);
}

void Scheduler::run_partition(size_t partition_index, Outbox& outbox, size_t stage_index,
                              TimePoint end_time) {
  if (stored_count_ > 0) {
    for (Outbox& sender : outboxes_) {
      Outbox::Packets& packets = sender.previous_packets_[partition_index];
      if (packets.empty()) continue;
      for (auto& [destination, packet] : packets) outbox.deliver_packet(*destination, std::move(packet));
      packets.clear();
    }
    schedule_changed_actors(outbox);
  }
  outbox.partition_index_ = partition_index;
  for (WakeQueue& queue = partitions_[partition_index].wake_queues[stage_index]; queue.min_time < end_time;) {
    Actor& actor = *queue.entries.top().actor;
    actor.scheduled_time_ = kNoDeadline;
    queue.remove_stale_entries();
    actor.run_window(end_time, outbox);
    outbox.mark_changed(actor);
    ++outbox.work_count_;
  }
  outbox.partition_index_ = SIZE_MAX;
  schedule_changed_actors(outbox);
}

void Scheduler::schedule_changed_actors(Outbox& outbox) {
  for (Actor* actor : outbox.changed_actors_) {
    actor->is_changed_ = false;
    schedule_actor(*actor);
  }
  outbox.changed_actors_.clear();
}

TimePoint Scheduler::find_next_wake_time() const {
  TimePoint time = kNoDeadline;
  for (const Partition& partition : partitions_) {
    for (const WakeQueue& queue : partition.wake_queues) time = std::min(time, queue.min_time);
  }
  return time;
}

}  // namespace rankcast::testbed
