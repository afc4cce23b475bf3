#include "discovery/neighbor_monitor.hpp"

namespace rankcast {

void NeighborMonitor::add_face(FaceId face_id) {
  const NodeId node_id = faces_->find_face(face_id)->remote_node_id;
  node_ids_[face_id] = node_id;
  neighbors_[node_id].face_ids.insert(face_id);
}

std::optional<NodeId> NeighborMonitor::remove_face(TimePoint now, FaceId face_id) {
  const NodeId node_id = node_ids_.extract(face_id).mapped();
  Neighbor& neighbor = neighbors_.at(node_id);
  neighbor.face_ids.erase(face_id);
  update_neighbor(now, neighbor);
  if (!neighbor.face_ids.empty()) return std::nullopt;
  if (neighbor.loss_time == kNoDeadline) neighbors_.erase(node_id);
  return node_id;
}

void NeighborMonitor::update_liveness(TimePoint now, FaceId face_id) {
  update_neighbor(now, neighbors_.at(node_ids_.at(face_id)));
}

void NeighborMonitor::update_neighbor(TimePoint now, Neighbor& neighbor) {
  const bool is_responding = std::ranges::any_of(neighbor.face_ids, [this](FaceId face_id) {
    const FaceInfo* face = faces_->find_face(face_id);
    return face != nullptr && face->state == FaceState::kUp;
  });
  if (std::exchange(neighbor.is_responding, is_responding) == is_responding) return;
  neighbor.loss_time = is_responding ? kNoDeadline : now + kNeighborLossTimeout;
  deadline_ = std::min(deadline_, neighbor.loss_time);
}

TimePoint NeighborMonitor::poll(TimePoint now, const LossHandler& handle_loss) {
  if (now < deadline_) return deadline_;
  deadline_ = kNoDeadline;
  for (auto& [node_id, neighbor] : neighbors_) {
    if (now >= neighbor.loss_time) {
      neighbor.loss_time = kNoDeadline;
      handle_loss(node_id, neighbor.face_ids);
    }
    deadline_ = std::min(deadline_, neighbor.loss_time);
  }
  std::erase_if(neighbors_, [](const auto& item) {
    return item.second.face_ids.empty() && item.second.loss_time == kNoDeadline;
  });
  return deadline_;
}

}  // namespace rankcast
