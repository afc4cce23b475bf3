// Writes an origin's own log: its publications, its tombstones, and the withdrawal of damaged content.
#pragma once

#include "base/random.hpp"
#include "routing/catalog.hpp"
#include "routing/distance_vector.hpp"

namespace rankcast {

class OriginLog {
 public:
  OriginLog(NodeId node_id, const OriginDescription& description, Catalog& catalog,
            const DistanceVector& routes);

  void add_publication(Publication publication);
  void remove_publication(const std::string& name, const ContentId& content_id);

  /// Returns false if the log already has the tombstone.
  bool add_tombstone(const Tombstone& tombstone);

  /// Announces every publication again, under the catalog's network key.
  void reissue_certificates();

  void mark_damaged(const ContentId& content_id) { damaged_contents_.try_emplace(content_id); }
  void end_withdrawal(const ContentId& content_id);
  void mark_repaired(const ContentId& content_id);

  /// Call it after any change of the catalog or the routes. Returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  struct DamagedContent {
    HoldingState state = HoldingState::kHeld;
    TimePoint state_end_time = TimePoint::min();
  };

  bool append_entry(const std::string& name, HoldingState state, const CatalogRecord& record);
  void announce_again(const CatalogKey& key);

  NodeId node_id_;
  Catalog* catalog_;
  const DistanceVector* routes_;
  LogState* log_;
  Random random_;
  std::map<ContentId, DamagedContent> damaged_contents_;
};

}  // namespace rankcast
