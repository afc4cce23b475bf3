#include "routing/neighbor_table.hpp"

#include <set>
#include <utility>

namespace rankcast {

void NeighborTable::set_peers(const std::vector<SocketAddress>& addresses) {
  std::map<SocketAddress, FaceId> old_peers = std::exchange(peers_, {});
  for (const SocketAddress& address : addresses) {
    peers_.insert(old_peers.extract(address));
    if (!peers_.contains(address)) peers_[address] = faces_->open_face({.remote = address});
  }
  for (const auto& [address, face_id] : old_peers) faces_->close_face(face_id);
}

bool NeighborTable::add_face(FaceId face_id) {
  const FaceInfo* face = faces_->find_face(face_id);
  if (face == nullptr || (face->remote_role != Role::kRouter && face->remote_role != Role::kOrigin))
    return false;
  // Operators often give all nodes one peer list, which then names each node itself.
  if (face->remote_node_id == faces_->get_options().node_id) return false;
  neighbors_[face_id] = {.node_id = face->remote_node_id, .role = face->remote_role};
  return true;
}

TimePoint NeighborTable::update_states(TimePoint now) {
  std::erase_if(quarantine_end_times_, [now](const auto& item) { return item.second <= now; });
  std::set<NodeId> quarantined_nodes;
  std::set<NodeId> nodes_with_preferred_face;
  for (auto& [face_id, neighbor] : neighbors_) {
    const FaceInfo* face = faces_->find_face(face_id);
    if (quarantine_end_times_.contains(face_id)) quarantined_nodes.insert(neighbor.node_id);
    if (face == nullptr || face->state != FaceState::kUp) {
      neighbor.state = NeighborState::kSilent;
    } else if (is_opened_by_lower_node(*face)) {
      neighbor.state = NeighborState::kUsable;
      nodes_with_preferred_face.insert(neighbor.node_id);
    } else {
      neighbor.state = NeighborState::kDuplicate;
    }
  }
  for (auto& [face_id, neighbor] : neighbors_) {
    if (neighbor.state == NeighborState::kSilent) continue;
    if (!nodes_with_preferred_face.contains(neighbor.node_id)) neighbor.state = NeighborState::kUsable;
    if (quarantined_nodes.contains(neighbor.node_id)) neighbor.state = NeighborState::kQuarantined;
  }
  TimePoint deadline = kNoDeadline;
  for (const auto& [face_id, end_time] : quarantine_end_times_) deadline = std::min(deadline, end_time);
  return deadline;
}

bool NeighborTable::is_opened_by_lower_node(const FaceInfo& face) const {
  return face.is_outgoing == (faces_->get_options().node_id < face.remote_node_id);
}

std::string_view to_string(NeighborState state) {
  constexpr std::array kNames{"usable", "duplicate", "quarantined", "silent"};
  return kNames.at(static_cast<size_t>(state));
}

}  // namespace rankcast
