// The routers and origins that a node is connected to, should be, or recently was.
#pragma once

#include <deque>
#include <map>

#include "face/face_table.hpp"
#include "rollout/rollout_messages.hpp"

namespace rankcast {

class KnownNeighbors final : private FaceListener {
 public:
  /// Registers itself with `faces`.
  explicit KnownNeighbors(FaceTable& faces);

  [[nodiscard]] const std::map<FaceId, NodeDescription>& get_connected_nodes() const {
    return connected_nodes_;
  }

  void set_unresolved_peer_count(size_t count) { unresolved_peer_count_ = count; }

  /// Returns the neighbors that were lost in the last hour, and the configured peers without a session.
  [[nodiscard]] std::vector<NodeDescription> list_unconnected_nodes(TimePoint now) const;

 private:
  void handle_face_up(TimePoint now, FaceId face_id) override;
  void handle_certificate_change(FaceId face_id) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;

  struct LostNode {
    NodeDescription node;
    TimePoint loss_time;
  };

  FaceTable* faces_;
  std::map<FaceId, NodeDescription> connected_nodes_;
  std::deque<LostNode> lost_nodes_;
  size_t unresolved_peer_count_ = 0;  ///< Of configured peers whose names have no address.
};

}  // namespace rankcast
