// A router stops serving each record that the reachable origins lack, once they have started a later epoch.
// RecordReporter still reports it.
#pragma once

#include "names/read_barrier.hpp"

namespace rankcast {

class OrphanedRecords {
 public:
  OrphanedRecords(Catalog& catalog, const DistanceVector& routes, ReadBarrier& barrier)
      : catalog_(&catalog), routes_(&routes), barrier_(&barrier) {}

  /// Call it before ReadBarrier::poll(). Returns the next deadline.
  TimePoint drop_lost_records(TimePoint now);

 private:
  Catalog* catalog_;
  const DistanceVector* routes_;
  ReadBarrier* barrier_;
  std::vector<NodeId> read_origin_ids_;     ///< The reachable origins at the last read that has had a quorum.
  TimePoint next_read_time_ = kNoDeadline;  ///< Set while a record waits for a later epoch.
};

}  // namespace rankcast
