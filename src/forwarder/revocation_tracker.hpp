// Decides which contents a router must stop serving and erase (journal/revocation.md).
#pragma once

#include "control_plane/routing_agent.hpp"
#include "forwarder/disk_cache.hpp"

namespace rankcast {

class RevocationTracker {
 public:
  /// `disk_cache` is nullptr if the router has none.
  RevocationTracker(RoutingAgent& routing, ContentStore& store, DiskCache* disk_cache)
      : routing_(&routing), store_(&store), disk_cache_(disk_cache) {}

  void add_revoked_content(const ContentId& content_id) { revoked_contents_.insert(content_id); }

  /// Schedules a comparison of the caches with the catalog. It finds the contents that were revoked while the
  /// router was down. Call it when the catalog or the routes have changed.
  void schedule_scan(TimePoint now) { scan_time_ = std::max(now, earliest_scan_time_); }

  /// Removes the revoked contents from both cache tiers, and returns them. Without `has_stored_records`, a
  /// scan needs a read quorum, because fewer origins can have missed a publish.
  ContentSet erase_revoked_contents(TimePoint now, bool has_stored_records);
  [[nodiscard]] TimePoint get_deadline() const { return scan_time_; }

 private:
  using PartialContents = std::map<ContentId, GenerationSet>;

  void scan_caches(TimePoint now, bool has_stored_records);
  void erase_withdrawn_generations(PartialContents partial_contents);

  RoutingAgent* routing_;
  ContentStore* store_;
  DiskCache* disk_cache_;
  ContentSet revoked_contents_;
  PartialContents partial_contents_;  ///< The cached contents of which aliases keep only a part.

  /// The next scan erases these again, because generations in flight can have arrived since.
  ContentSet narrowed_contents_;
  TimePoint scan_time_ = kNoDeadline;
  TimePoint earliest_scan_time_ = TimePoint::min();
};

}  // namespace rankcast
