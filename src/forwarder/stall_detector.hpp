// Finds the misses that keep a console from making progress. Turns between faces divide a console's share at
// each router on its path, so they alone do not bound its wait (journal/detours.md).
#pragma once

#include "tables/pit.hpp"

namespace rankcast {

class StallDetector {
 public:
  explicit StallDetector(const Pit& pit) : pit_(&pit) {}

  /// Returns the generations that have been the oldest miss of a client's face for one period. An address
  /// with several waiting faces needs one period for each.
  std::vector<GenerationKey> find_stalled_misses(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const {
    return pit_->get_address_count() == 0 ? kNoDeadline : next_scan_time_;
  }

 private:
  const Pit* pit_;
  std::map<DemandId, size_t> period_counts_;  ///< Of the oldest demand of each face.
  TimePoint next_scan_time_;
};

}  // namespace rankcast
