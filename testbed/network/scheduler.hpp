// Runs the hosts and hops of a Network, one stage at a time. Each belongs to one partition, which one thread
// runs during a stage. Packets for another partition wait in an Outbox until the next stage.
#pragma once

#include <queue>

#include "testbed/link/link_packet.hpp"
#include "testbed/network/parallel_loop.hpp"

namespace rankcast::testbed {

class Outbox;

/// A host or a hop.
class alignas(64) Actor {
 public:
  virtual ~Actor() = default;

  /// The packet must be of a later stage or window.
  virtual void receive_packet(LinkPacket&& packet) = 0;
  [[nodiscard]] virtual TimePoint get_wake_time() const = 0;

  /// Runs the events before `end_time`.
  virtual void run_window(TimePoint end_time, Outbox& outbox) = 0;

 private:
  friend class Outbox;
  friend class Scheduler;

  uint32_t index_ = 0;
  uint32_t partition_index_ = 0;
  uint32_t stage_index_ = 0;
  bool is_changed_ = false;
  TimePoint scheduled_time_ = kNoDeadline;  ///< An entry of the wake queue with another time is stale.
};

/// Takes the packets that the actors of one thread send.
class alignas(64) Outbox {
 public:
  void send_packet(Actor& destination, LinkPacket&& packet) {
    ++work_count_;
    if (destination.partition_index_ == partition_index_) {
      deliver_packet(destination, std::move(packet));
    } else {
      ++stored_count_;
      packets_[destination.partition_index_].emplace_back(&destination, std::move(packet));
    }
  }

 private:
  friend class Scheduler;
  using Packets = std::vector<std::pair<Actor*, LinkPacket>>;

  void mark_changed(Actor& actor) {
    if (actor.is_changed_) return;
    actor.is_changed_ = true;
    changed_actors_.push_back(&actor);
  }

  void deliver_packet(Actor& destination, LinkPacket&& packet) {
    destination.receive_packet(std::move(packet));
    mark_changed(destination);
  }

  size_t partition_index_ = SIZE_MAX;  ///< The one that the thread is running.
  size_t work_count_ = 0;
  size_t stored_count_ = 0;
  std::vector<Actor*> changed_actors_;
  std::vector<Packets> packets_;  ///< By partition.

  /// Those of the previous stage, which all threads read.
  alignas(64) std::vector<Packets> previous_packets_;
};

class Scheduler {
 public:
  explicit Scheduler(size_t thread_count);

  /// Actors with equal `group_index` share a partition. Those of one stage and wake time run in the order of
  /// their addition.
  void add_actor(Actor& actor, size_t stage_index, size_t group_index);

  /// Call it between stages, after a change of the actor's wake time.
  void schedule_actor(Actor& actor);

  /// Takes the packets that are sent between stages.
  [[nodiscard]] Outbox& get_outbox() { return outboxes_.front(); }
  [[nodiscard]] size_t get_stage_count() const { return work_counts_.size(); }

  /// Delivers the stored packets, and runs the actors of the stage that wake before `end_time`.
  void run_stage(size_t stage_index, TimePoint end_time);
  void deliver_packets() { run_stage(0, TimePoint::min()); }

  /// Requires that no packet is stored.
  [[nodiscard]] TimePoint find_next_wake_time() const;

 private:
  struct WakeEntry {
    TimePoint time;
    uint32_t actor_index = 0;
    Actor* actor = nullptr;

    bool operator>(const WakeEntry& other) const {
      return time != other.time ? time > other.time : actor_index > other.actor_index;
    }
  };

  struct WakeQueue {
    std::priority_queue<WakeEntry, std::vector<WakeEntry>, std::greater<>> entries;
    TimePoint min_time = kNoDeadline;  ///< Of the entries that are not stale.

    void remove_stale_entries();
  };

  struct alignas(64) Partition {
    std::vector<WakeQueue> wake_queues;  ///< By stage.
  };

  void run_partition(size_t partition_index, Outbox& outbox, size_t stage_index, TimePoint end_time);
  void schedule_changed_actors(Outbox& outbox);

  std::vector<Partition> partitions_;
  std::vector<Outbox> outboxes_;     ///< By thread.
  std::vector<size_t> work_counts_;  ///< By stage: the wake-ups and packets of its last run.
  size_t stored_count_ = 0;          ///< At the start of the stage.
  uint32_t actor_count_ = 0;
  ParallelLoop parallel_loop_;
};

}  // namespace rankcast::testbed
