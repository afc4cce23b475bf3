// Copies each origin's log from one next hop towards that origin, and serves the neighbors that do the same.
// Each subscriber has one delta in flight per origin, so route updates never queue behind a large catalog.
#pragma once

#include "names/checkpoint_exchange.hpp"
#include "names/query_forwarder.hpp"
#include "routing/distance_vector.hpp"
#include "routing/origin_registry.hpp"

namespace rankcast {

/// Returns whether an origin is reachable, this node included, and all reachable origins' logs are loaded.
bool is_catalog_synchronized(const Catalog& catalog, const DistanceVector& routes);

/// Returns whether the logs of a read quorum of reachable, current origins are loaded. Each committed record
/// is then in the catalog.
bool has_loaded_read_quorum(const Catalog& catalog, const DistanceVector& routes);

class CatalogReplicator {
 public:
  CatalogReplicator(NodeId node_id, Role role, Catalog& catalog, const DistanceVector& routes,
                    const NeighborMap& neighbors, const OriginRegistry& origins,
                    RoutingMessageSender send_message, QueryForwarder& queries)
      : node_id_(node_id),
        role_(role),
        catalog_(&catalog),
        routes_(&routes),
        neighbors_(&neighbors),
        origins_(&origins),
        send_message_(std::move(send_message)),
        queries_(&queries) {}

  void add_subscription(FaceId face_id, const CatalogSubscription& subscription);
  void apply_delta(TimePoint now, FaceId face_id, const CatalogDelta& delta);

  /// Returns whether the origin has signed `checkpoint`.
  bool add_checkpoint(FaceId face_id, const LogCheckpoint& checkpoint);
  void remove_neighbor(FaceId face_id);

  /// Call it after any change of the catalog or the routes. Returns the next deadline.
  TimePoint poll(TimePoint now);
  [[nodiscard]] uint64_t get_mismatch_count() const { return mismatch_count_; }

 private:
  struct Stream {
    std::optional<FaceId> upstream;
    bool is_subscribed = false;
    bool has_checkpoint = false;  ///< The last delta from `upstream` had one.
    TimePoint next_subscription_time = TimePoint::min();
    TimePoint next_query_time = TimePoint::min();
    std::map<FaceId, CatalogSubscription> subscribers;
    CheckpointExchange checkpoints;
  };

  void match_checkpoint(TimePoint now, const LogCheckpoint& checkpoint, LogState& log, Stream& stream);
  void select_upstream(TimePoint now, NodeId origin_id, Stream& stream);
  TimePoint renew_subscription(TimePoint now, NodeId origin_id, Stream& stream);

  /// Returns whether this node is an origin that has no evidence that the other run still exists. A router
  /// that was paused has routes to runs from before a restore, whose logs have lost records.
  [[nodiscard]] bool needs_first_answer(NodeId origin_id) const;
  void serve_subscribers(NodeId origin_id, Stream& stream);
  TimePoint remove_obsolete_logs(TimePoint now);
  [[nodiscard]] bool is_superseded(NodeId origin_id) const;

  NodeId node_id_;
  Role role_;
  Catalog* catalog_;
  const DistanceVector* routes_;
  const NeighborMap* neighbors_;
  const OriginRegistry* origins_;
  RoutingMessageSender send_message_;
  QueryForwarder* queries_;
  std::map<NodeId, Stream> streams_;
  std::map<NodeId, TimePoint> expiry_times_;  ///< For the logs of unreachable origins.
  uint64_t mismatch_count_ = 0;
};

}  // namespace rankcast
