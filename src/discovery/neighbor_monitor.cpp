#include "discovery/neighbor_monitor.hpp"

namespace rankcast {
namespace {

/// The routes through a face end with its session, so its direction is sampled before that.
constexpr Duration kDirectionUpdateInterval = 1s;

}  // namespace

void NeighborMonitor::add_face(FaceId face_id) {
  const FaceInfo& face = *faces_->find_face(face_id);
  node_ids_[face_id] = face.remote_node_id;
  neighbors_.try_emplace(face.remote_node_id, Neighbor{.is_upstream = face.is_outgoing})
      .first->second.face_ids.insert(face_id);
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

void NeighborMonitor::update_directions(TimePoint now) {
  if (now < direction_update_time_) return;
  direction_update_time_ = now + kDirectionUpdateInterval;
  for (const auto& [face_id, node_id] : node_ids_) {
    Neighbor& neighbor = neighbors_.at(node_id);
    if (neighbor.is_responding)
      neighbor.is_upstream = is_upstream_face_(face_id).value_or(neighbor.is_upstream);
  }
}

TimePoint NeighborMonitor::poll(TimePoint now, const std::function<void(const NeighborLoss&)>& handle_loss) {
  update_directions(now);
  if (now < deadline_) return deadline_;
  deadline_ = kNoDeadline;
  for (auto& [node_id, neighbor] : neighbors_) {
    if (now >= neighbor.loss_time) {
      handle_loss({node_id, neighbor.is_upstream, neighbor.loss_time - kNeighborLossTimeout});
      neighbor.loss_time = kNoDeadline;
    }
    deadline_ = std::min(deadline_, neighbor.loss_time);
  }
  std::erase_if(neighbors_, [](const auto& item) {
    return item.second.face_ids.empty() && item.second.loss_time == kNoDeadline;
  });
  return deadline_;
}

}  // namespace rankcast
