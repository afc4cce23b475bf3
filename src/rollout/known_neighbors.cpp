#include "rollout/known_neighbors.hpp"

namespace rankcast {
namespace {

/// A router that was retired on purpose counts as missing for this long.
constexpr Duration kLostNodeRetention = 1h;
constexpr size_t kMaxLostNodeCount = 4096;

}  // namespace

KnownNeighbors::KnownNeighbors(FaceTable& faces) : faces_(&faces) { faces.add_listener(*this); }

void KnownNeighbors::handle_face_up(TimePoint /*now*/, FaceId face_id) {
  const FaceInfo& face = *faces_->find_face(face_id);
  const bool is_daemon = face.remote_role == Role::kRouter || face.remote_role == Role::kOrigin;
  if (!is_daemon || face.remote_node_id == faces_->get_options().node_id) return;
  const NodeDescription& node = connected_nodes_[face_id] = {face.remote_node_id, face.remote_role,
                                                             face.remote_certificate->name, face.path.remote};
  std::erase_if(lost_nodes_,
                [label = node.get_label()](const LostNode& lost) { return lost.node.get_label() == label; });
}

void KnownNeighbors::handle_certificate_change(FaceId face_id) {
  if (const auto entry = connected_nodes_.find(face_id); entry != connected_nodes_.end())
    entry->second.name = faces_->find_face(face_id)->remote_certificate->name;
}

void KnownNeighbors::handle_face_down(TimePoint now, FaceId face_id) {
  const auto entry = connected_nodes_.extract(face_id);
  if (entry.empty()) return;
  if (lost_nodes_.size() == kMaxLostNodeCount) lost_nodes_.pop_front();
  lost_nodes_.push_back({entry.mapped(), now});
}

std::vector<NodeDescription> KnownNeighbors::list_unconnected_nodes(TimePoint now) const {
  std::vector<NodeDescription> nodes;
  for (const auto& [node, loss_time] : lost_nodes_) {
    if (now < loss_time + kLostNodeRetention && !faces_->get_revocations().is_name_revoked(node.name))
      nodes.push_back(node);
  }
  for (const FaceId face_id : faces_->list_faces()) {
    const FaceInfo& face = *faces_->find_face(face_id);
    if (face.is_outgoing && face.state == FaceState::kConnecting)
      nodes.push_back({.address = face.path.remote});
  }
  if (unresolved_peer_count_ > 0) nodes.emplace_back();
  return nodes;
}

}  // namespace rankcast
