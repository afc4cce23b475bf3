// Loop-free shortest-path routes to each origin, with the feasibility condition of RFC 8966.
// Faces deliver messages reliably, so there are no periodic updates and no timers.
#pragma once

#include "routing/neighbor_table.hpp"
#include "routing/route_messages.hpp"

namespace rankcast {

/// A usable link costs 1. A quarantined link is used only if there is no clean path, because the neighbor may
/// have stopped corrupting, and what it sends is verified anyway. The cost halves with each step of
/// Neighbor::quarantine_age, so every node downstream leaves a link that keeps corrupting for an untried one.
inline constexpr Distance kQuarantineCost = 256;

/// Makes a node that has only quarantined paths try them in turn, instead of staying on the shortest.
inline constexpr Distance kQuarantineRankCost = 16;

/// The additional cost of passing through an origin or a publisher. They relay routing messages but not
/// Interests, so a route at this distance or more carries only routing messages.
inline constexpr Distance kOriginTransitCost = 2048;

class DistanceVector {
 public:
  DistanceVector(const NeighborMap& neighbors, RouteMessageSender send_message)
      : neighbors_(&neighbors), send_message_(std::move(send_message)) {}

  /// Makes this node a destination.
  void originate_route(NodeId node_id);
  void apply_update(FaceId face_id, const RouteUpdate& update);

  /// Discards what was sent and received in the face's session.
  void remove_neighbor(FaceId face_id);

  /// Call it after any change of the NeighborMap.
  void invalidate_routes();

  /// Selects routes and sends the changes. Returns whether any route has changed.
  bool update_routes(TimePoint now);

  /// An unreachable origin has an infinite distance, and this node has distance 0. Neither has a next hop.
  [[nodiscard]] const Route& get_route(NodeId origin_id) const;
  [[nodiscard]] bool is_reachable(NodeId origin_id) const {
    return get_route(origin_id).distance != kInfiniteDistance;
  }
  [[nodiscard]] bool has_destination(NodeId origin_id) const { return destinations_.contains(origin_id); }

  /// Returns the reachable origins other than this node.
  [[nodiscard]] std::vector<NodeId> list_remote_origins() const;

  /// This node counts if it is an origin.
  [[nodiscard]] bool has_reachable_origin() const;

  /// Returns the distance to the nearest origin: that of this node, or that which the neighbor advertises.
  [[nodiscard]] Distance get_nearest_distance(std::optional<FaceId> face_id = std::nullopt) const;

  /// Merges the routes for Interests to the nearest of `origin_ids` other than this node.
  [[nodiscard]] Route get_anycast_route(std::span<const NodeId> origin_ids) const;
  [[nodiscard]] uint64_t get_overflow_count() const { return overflow_count_; }

 private:
  /// What one neighbor and this node have told each other about one origin.
  struct Exchange {
    RouteAdvertisement received;
    RouteAdvertisement sent;
    uint64_t sent_request = 0;
  };

  struct Destination {
    Route route;
    uint64_t sequence_number = 0;
    Distance feasible_distance = kInfiniteDistance;  ///< The minimum advertised with `sequence_number`.
    uint64_t requested_sequence_number = 0;
    TimePoint change_time;
    bool is_local = false;
    bool is_stale = true;
    std::map<FaceId, Exchange> exchanges;
  };

  static bool is_feasible(const Destination& destination, const RouteAdvertisement& advertisement);
  [[nodiscard]] Distance get_distance_via(FaceId face_id, const RouteAdvertisement& advertisement) const;
  bool reserve_destination();
  Route select_route(Destination& destination) const;
  void collect_changes(NodeId origin_id, Destination& destination,
                       std::map<FaceId, RouteUpdate>& updates) const;

  const NeighborMap* neighbors_;
  RouteMessageSender send_message_;
  std::map<NodeId, Destination> destinations_;
  uint64_t overflow_count_ = 0;
};

}  // namespace rankcast
