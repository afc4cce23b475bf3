// Handles the records that a router has and the reachable origins lack. The router reports them to the
// origins, which show them to `rankcast recover-history`. It forgets them once the origins have started a
// later epoch.
#pragma once

#include "names/read_barrier.hpp"
#include "routing/neighbor_table.hpp"

namespace rankcast {

class OrphanedRecords {
 public:
  OrphanedRecords(Catalog& catalog, const DistanceVector& routes, const NeighborMap& neighbors,
                  ReadBarrier& barrier, RoutingMessageSender send_message)
      : catalog_(&catalog),
        routes_(&routes),
        neighbors_(&neighbors),
        barrier_(&barrier),
        send_message_(std::move(send_message)) {}

  /// Call it before CatalogReplicator::poll(), which removes the names that only obsolete logs have.
  void report_records();

  /// Passes on the verified report of another router, at most once per set of reachable origins.
  void forward_report(const RecordPointer& record);

  /// Call it before ReadBarrier::poll(). Returns the next deadline.
  TimePoint drop_lost_records(TimePoint now);

 private:
  void send_to_origins(const NameRecord& record) const;

  Catalog* catalog_;
  const DistanceVector* routes_;
  const NeighborMap* neighbors_;
  ReadBarrier* barrier_;
  RoutingMessageSender send_message_;
  std::map<std::string, RecordSet> forwarded_records_;
  std::vector<NodeId> reported_origin_ids_;  ///< The reachable origins at the last report.
  std::vector<NodeId> read_origin_ids_;      ///< The same at the last read, unless that has had no quorum.
  TimePoint next_read_time_ = kNoDeadline;   ///< Set while a record waits for a later epoch.
};

}  // namespace rankcast
