#include "routing/peer_group.hpp"

#include <utility>

#include "base/rendezvous_hash.hpp"

namespace rankcast {
namespace {

/// A longer link leads to another region, and its traffic costs as much as that of an uplink.
constexpr Duration kMaxPeerRtt = 50ms;

}  // namespace

void PeerGroup::apply_announcement(FaceId face_id, PeerAnnouncement announcement) {
  // Two routers with one member ID would own the same share, and each would fetch it.
  if (std::ranges::count(announcement.members, PeerGroupMember{member_id_, 0}) > 0)
    member_id_ = faces_->get_options().node_id;
  exchanges_[face_id].received = std::move(announcement);
  invalidate_members();
}

void PeerGroup::update_members() {
  if (!std::exchange(is_stale_, false) || faces_->get_options().role != Role::kRouter) return;
  sort_router_faces();
  std::set<MemberRoute> candidates;
  for (const FaceId face_id : router_faces_) {
    if (!is_peer(face_id)) continue;
    for (const auto& [node_id, hop_count] : exchanges_[face_id].received.members)
      candidates.insert({static_cast<uint8_t>(hop_count + 1), node_id, face_id});
  }
  members_.clear();
  std::set<NodeId> node_ids{member_id_};
  for (const MemberRoute& candidate : candidates) {
    if (node_ids.size() < kMaxPeerGroupSize && node_ids.insert(candidate.node_id).second)
      members_.push_back(candidate);
  }
  for (auto& [face_id, exchange] : exchanges_) {
    const PeerAnnouncement announcement = make_announcement(face_id);
    if (std::exchange(exchange.sent, announcement) != announcement) send_message_(face_id, announcement);
  }
}

PeerGroup::Holders PeerGroup::find_holders(const GenerationKey& key) const {
  Holders holders;
  uint64_t owner_score = compute_rendezvous_score(key, member_id_);
  uint64_t successor_score = 0;
  for (const MemberRoute& member : members_) {
    const uint64_t score = compute_rendezvous_score(key, member.node_id);
    if (score > owner_score) {
      holders = {.owner = &member, .successor = holders.owner};
      successor_score = std::exchange(owner_score, score);
    } else if (score > successor_score) {
      holders.successor = &member;
      successor_score = score;
    }
  }
  return holders;
}

void PeerGroup::sort_router_faces() {
  std::set<std::tuple<Distance, Distance, FaceId>> faces;
  for (const auto& [face_id, neighbor] : *neighbors_) {
    const bool is_responding =
        neighbor.state == NeighborState::kUsable || neighbor.state == NeighborState::kQuarantined;
    if (neighbor.role != Role::kRouter || !is_responding) continue;
    const Distance distance = routes_->get_nearest_distance(face_id);
    Exchange& exchange = exchanges_[face_id];
    if (distance != kInfiniteDistance) exchange.last_finite_distance = distance;
    exchange.min_neighbor_distance = std::min(exchange.min_neighbor_distance, distance);
    exchange.min_own_distance = std::min(exchange.min_own_distance, routes_->get_nearest_distance());
    faces.emplace(distance, exchange.last_finite_distance, face_id);
  }
  router_faces_.clear();
  for (const auto& [distance, last_distance, face_id] : faces) router_faces_.push_back(face_id);
}

// A member whose uplink fails is farther from the origins, but still has its share of the group's cache.
bool PeerGroup::is_peer(FaceId face_id) const {
  const Neighbor& neighbor = neighbors_->at(face_id);
  if (neighbor.role != Role::kRouter || neighbor.state != NeighborState::kUsable ||
      faces_->find_face(face_id)->min_rtt > kMaxPeerRtt)
    return false;
  const Distance distance = routes_->get_nearest_distance(face_id);
  const Distance own_distance = routes_->get_nearest_distance();
  const Exchange& exchange = exchanges_.at(face_id);
  return std::max(distance, own_distance) < kOriginTransitCost &&
         (distance == own_distance || exchange.min_neighbor_distance == exchange.min_own_distance);
}

PeerAnnouncement PeerGroup::make_announcement(FaceId face_id) const {
  if (!is_peer(face_id)) return {};
  PeerAnnouncement announcement{{{.node_id = member_id_}}};
  for (const MemberRoute& member : members_) {
    if (member.face_id != face_id && member.hop_count < kMaxPeerHops)
      announcement.members.push_back({member.node_id, member.hop_count});
  }
  return announcement;
}

}  // namespace rankcast
