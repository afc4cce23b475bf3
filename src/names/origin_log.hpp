// Writes an origin's own log: its records, its votes, and the withdrawal of damaged content.
#pragma once

#include "base/random.hpp"
#include "names/catalog.hpp"
#include "routing/distance_vector.hpp"

namespace rankcast {

class OriginLog {
 public:
  OriginLog(const KnownOrigin& origin, const SigningKey& run_signer, Catalog& catalog,
            const DistanceVector& routes);

  void add_record(const RecordPointer& record, HoldingState state);
  void add_vote(const Vote& vote);

  /// Tells the replicas of the log that it has every committed record. Returns false if they know.
  bool mark_current();

  void mark_damaged(const ContentId& content_id) { damaged_contents_.try_emplace(content_id); }
  void end_withdrawal(TimePoint now, const ContentId& content_id);
  void mark_repaired(const ContentId& content_id);

  /// Call it after any change of the catalog or the routes. It signs a checkpoint, and returns the next
  /// deadline.
  TimePoint poll(TimePoint now);

 private:
  struct DamagedContent {
    bool is_withdrawn = false;
    std::set<std::string> withdrawn_names;  ///< Those that are held, but announced as absent.
    TimePoint state_start_time;
    TimePoint state_end_time = TimePoint::min();
  };

  void append_entry(CatalogEntry entry);

  /// Starts or ends the withdrawal of a damaged content, according to `state`.
  void announce_withdrawal(const ContentId& content_id, DamagedContent state);

  NodeId node_id_;
  const SigningKey* run_signer_;
  Catalog* catalog_;
  const DistanceVector* routes_;
  LogState* log_;
  bool is_current_ = false;
  Random random_;
  std::map<ContentId, DamagedContent> damaged_contents_;
};

}  // namespace rankcast
