// Finds the misses that keep a console from making progress. Turns between faces divide a console's share at
// each router on its path, so they alone do not bound its wait (journal/detours.md).
#pragma once

#include "tables/pit.hpp"

namespace rankcast {

struct StalledMiss {
  GenerationKey key;
  TimePoint stall_time;  ///< Stalled misses are served in this order.
};

class StallDetector {
 public:
  explicit StallDetector(const Pit& pit) : pit_(&pit) {}

  /// Call it after the demand has entered the PIT.
  void record_demand(const Demand& demand);
  void record_answer(const Demand& demand);

  /// For a generation that has arrived without a demand. Its stalled consoles will find it in the cache.
  void end_waits(const GenerationKey& key);

  /// Returns one miss of each console that has waited too long. Only an answer ends a wait, which therefore
  /// continues through Nacks, moves and new sessions.
  std::vector<StalledMiss> find_stalled_misses(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const {
    return pit_->get_address_count() == 0 ? kNoDeadline : next_scan_time_;
  }

 private:
  using ConsoleId = std::pair<IpAddress, NodeId>;

  struct Wait {
    GenerationKey key;  ///< Of the oldest demand.
    TimePoint start_time;
    TimePoint scan_time;  ///< Of the last scan at which the console had a demand.
    std::optional<StalledMiss> stalled_miss;
    bool has_other_answer = false;
  };

  /// `demands` are the oldest of each face of the console.
  Wait& update_wait(TimePoint now, const ConsoleId& console, std::span<const Demand* const> demands);
  StalledMiss select_miss(TimePoint stall_time, Wait& wait, std::span<const Demand* const> demands) const;
  void scan_consoles(TimePoint now, std::vector<StalledMiss>& misses);

  const Pit* pit_;
  std::map<ConsoleId, Wait> waits_;
  std::vector<WorkerFaceId> returned_faces_;  ///< Of stalled consoles whose demands had ended unanswered.
  TimePoint next_scan_time_;
};

}  // namespace rankcast
