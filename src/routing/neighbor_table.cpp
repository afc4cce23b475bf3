#include "routing/neighbor_table.hpp"

#include <utility>

#include "base/log.hpp"

namespace rankcast {
namespace {

constexpr Duration kHandshakeCheckInterval = 1s;

/// A neighbor can claim the node ID of another, but not its name.
using NodeKey = std::pair<NodeId, std::string_view>;
NodeKey get_node_key(const Neighbor& neighbor) { return {neighbor.node_id, neighbor.name}; }

void log_neighbor_event(const FaceTable& faces, LogLevel level, const Neighbor& neighbor,
                        std::string_view state) {
  // A publisher can run inside another program, whose default logger writes to stdout.
  if (faces.get_options().role == Role::kPublisher) level = LogLevel::kDebug;
  log_message(level, "{} {} is {}", to_string(neighbor.role), neighbor.address.to_string(), state);
}

void set_neighbor_state(const FaceTable& faces, Neighbor& neighbor, NeighborState state) {
  if (std::exchange(neighbor.state, state) == state) return;
  log_neighbor_event(faces, state == NeighborState::kQuarantined ? LogLevel::kWarning : LogLevel::kInfo,
                     neighbor, to_string(state));
}

}  // namespace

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
  if (face == nullptr || face->remote_role == Role::kClient) return false;
  // Operators often give all nodes one peer list, which then names each node itself.
  if (face->remote_node_id == faces_->get_options().node_id) return false;
  neighbors_[face_id] = {.node_id = face->remote_node_id,
                         .role = face->remote_role,
                         .address = face->path.remote,
                         .name = face->remote_certificate->name};
  log_neighbor_event(*faces_, LogLevel::kInfo, neighbors_[face_id], "connected");
  return true;
}

void NeighborTable::remove_face(FaceId face_id) {
  if (const auto node = neighbors_.extract(face_id))
    log_neighbor_event(*faces_, LogLevel::kInfo, node.mapped(), "disconnected");
}

void NeighborTable::quarantine_face(TimePoint now, FaceId face_id, TimePoint end_time) {
  std::erase_if(quarantines_, [face_id](const Quarantine& other) { return other.face_id == face_id; });
  quarantines_.push_back({face_id, now, end_time});
}

TimePoint NeighborTable::update_states(TimePoint now) {
  std::erase_if(quarantines_, [now](const Quarantine& quarantine) { return quarantine.end_time <= now; });
  TimePoint deadline = kNoDeadline;
  std::map<NodeKey, std::pair<int, int>> ranks_and_ages;
  for (const auto& [face_id, report_time, end_time] : quarantines_) {
    const auto age = std::min<int64_t>((now - report_time) / kQuarantineAgeStep, kMaxQuarantineAge);
    if (age < kMaxQuarantineAge)
      deadline = std::min(deadline, report_time + ((age + 1) * kQuarantineAgeStep));
    deadline = std::min(deadline, end_time);
    if (neighbors_.contains(face_id))
      ranks_and_ages.try_emplace(get_node_key(neighbors_.at(face_id)), ranks_and_ages.size(), age);
  }
  std::set<NodeKey> nodes_with_preferred_face;
  for (const auto& [face_id, neighbor] : neighbors_) {
    if (is_responding(face_id) && is_opened_by_lower_node(face_id))
      nodes_with_preferred_face.insert(get_node_key(neighbor));
  }
  for (auto& [face_id, neighbor] : neighbors_) {
    if (!is_responding(face_id)) {
      set_neighbor_state(*faces_, neighbor, NeighborState::kSilent);
    } else if (!is_opened_by_lower_node(face_id) &&
               nodes_with_preferred_face.contains(get_node_key(neighbor))) {
      set_neighbor_state(*faces_, neighbor, NeighborState::kDuplicate);
    } else if (ranks_and_ages.contains(get_node_key(neighbor))) {
      std::tie(neighbor.quarantine_rank, neighbor.quarantine_age) = ranks_and_ages[get_node_key(neighbor)];
      set_neighbor_state(*faces_, neighbor, NeighborState::kQuarantined);
    } else {
      set_neighbor_state(*faces_, neighbor, NeighborState::kUsable);
    }
  }
  return deadline;
}

TimePoint NeighborTable::log_handshake_errors(TimePoint now) {
  TimePoint deadline = kNoDeadline;
  const std::set<SocketAddress> logged_peers = std::exchange(failing_peers_, {});
  for (const auto& [address, face_id] : peers_) {
    const FaceInfo* face = faces_->find_face(face_id);
    if (face == nullptr || face->state != FaceState::kConnecting) continue;
    deadline = now + kHandshakeCheckInterval;
    if (face->handshake_error == HandshakeError::kNone) continue;
    failing_peers_.insert(address);
    if (logged_peers.contains(address)) continue;
    log_message(LogLevel::kWarning, "cannot connect to --peer {}: {}", address.to_string(),
                describe_handshake_error(face->handshake_error));
  }
  return deadline;
}

bool NeighborTable::is_responding(FaceId face_id) const {
  const FaceInfo* face = faces_->find_face(face_id);
  return face != nullptr && face->state == FaceState::kUp;
}

bool NeighborTable::is_opened_by_lower_node(FaceId face_id) const {
  const FaceInfo& face = *faces_->find_face(face_id);
  return face.is_outgoing == (faces_->get_options().node_id < face.remote_node_id);
}

std::string_view to_string(NeighborState state) {
  constexpr std::array kNames{"usable", "duplicate", "quarantined", "silent"};
  return kNames.at(static_cast<size_t>(state));
}

}  // namespace rankcast
