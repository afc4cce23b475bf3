// A backup can have a name that the network has lost since, by a restore of all origins from an earlier one.
// Such a name has an earlier epoch than the origins, and no intact store has it. The other origins do not
// copy it, and the restored one ends it when it catches up.
#pragma once

#include "origin/membership.hpp"

namespace rankcast {

class LostPeriodFilter {
 public:
  using RecordHandler = std::function<void(TimePoint, const RecordPointer&)>;

  /// `marker_key` is trusted by no node. `handle_record` takes the records that may be stored.
  LostPeriodFilter(NodeId node_id, const PrivateKey& marker_key, const Catalog& catalog,
                   const Membership& membership, RecordHandler handle_record)
      : node_id_(node_id),
        marker_key_(marker_key),
        catalog_(&catalog),
        membership_(&membership),
        handle_record_(std::move(handle_record)) {}

  /// Takes a record from the log of any origin, and passes it on at once, later or never.
  void handle_record(TimePoint now, const RecordPointer& record);

  /// Call it when the origin ends its catch-up. `reports` are empty unless they include a read quorum of
  /// reliable stores.
  void handle_catch_up(TimePoint now, std::span<const OriginReport> reports);

  /// Call it after RoutingAgent::poll().
  void poll(TimePoint now);

 private:
  /// Returns whether `record` publishes a name in an epoch below `epoch`, and no log of `origin_ids` has the
  /// name.
  [[nodiscard]] bool is_lost(const NameRecord& record, uint64_t epoch,
                             std::span<const NodeId> origin_ids) const;
  [[nodiscard]] bool must_defer(const NameRecord& record) const;

  NodeId node_id_;
  PrivateKey marker_key_;
  const Catalog* catalog_;
  const Membership* membership_;
  RecordHandler handle_record_;
  std::vector<RecordPointer> deferred_records_;
};

}  // namespace rankcast
