// The routers near this one that are equally far from the origins. Each generation has one owner among them,
// which fetches and caches it for the others, so that their uplinks and caches add up
// (journal/shared-caches.md).
#pragma once

#include "routing/distance_vector.hpp"

namespace rankcast {

class PeerGroup {
 public:
  struct MemberRoute {
    uint8_t hop_count = 0;
    NodeId node_id{};
    FaceId face_id{};
    auto operator<=>(const MemberRoute&) const = default;
  };

  /// nullptr stands for this router.
  struct Holders {
    const MemberRoute* owner = nullptr;
    const MemberRoute* successor = nullptr;  ///< Owns the generation while `owner` is not a member.
  };

  PeerGroup(const FaceTable& faces, const NeighborMap& neighbors, const DistanceVector& routes,
            RouteMessageSender send_message)
      : faces_(&faces), neighbors_(&neighbors), routes_(&routes), send_message_(std::move(send_message)) {}

  void apply_announcement(FaceId face_id, PeerAnnouncement announcement);
  void remove_neighbor(FaceId face_id) { exchanges_.erase(face_id); }

  /// Call it after any change of the neighbors or their advertisements.
  void invalidate_members() { is_stale_ = true; }

  /// Recomputes the members and sends the changes. Call it after DistanceVector::update_routes().
  void update_members();

  [[nodiscard]] Holders find_holders(const GenerationKey& key) const;
  [[nodiscard]] const std::vector<MemberRoute>& get_members() const { return members_; }

  /// Returns the usable and quarantined faces to routers, those closest to an origin first.
  [[nodiscard]] const std::vector<FaceId>& get_router_faces() const { return router_faces_; }

 private:
  struct Exchange {
    PeerAnnouncement received;
    PeerAnnouncement sent;
    Distance last_finite_distance = kInfiniteDistance;  ///< Orders the routers while no origin is reachable.

    // The lowest distances of this router and of the neighbor since the session began.
    Distance min_own_distance = kInfiniteDistance;
    Distance min_neighbor_distance = kInfiniteDistance;
  };

  void sort_router_faces();
  [[nodiscard]] bool is_peer(FaceId face_id) const;
  [[nodiscard]] PeerAnnouncement make_announcement(FaceId face_id) const;

  const FaceTable* faces_;
  const NeighborMap* neighbors_;
  const DistanceVector* routes_;
  RouteMessageSender send_message_;
  NodeId member_id_ = faces_->get_options().member_id.value_or(faces_->get_options().node_id);
  std::map<FaceId, Exchange> exchanges_;
  std::vector<FaceId> router_faces_;
  std::vector<MemberRoute> members_;
  bool is_stale_ = false;
};

}  // namespace rankcast
