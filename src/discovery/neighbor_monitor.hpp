// Decides when a neighboring router or origin is lost. A stall is no loss, because every withdrawal and every
// new announcement is flooded through the whole network.
#pragma once

#include <set>

#include "face/face_table.hpp"

namespace rankcast {

/// A router replaces its validator after this silence.
inline constexpr Duration kValidatorTimeout = 2s;

/// It exceeds kValidatorTimeout, so a router that runs replaces its announcement before that is withdrawn.
inline constexpr Duration kNeighborLossTimeout = 3s;

class NeighborMonitor {
 public:
  /// Gets the neighbor's faces that still have a session.
  using LossHandler = std::function<void(NodeId, const std::set<FaceId>&)>;

  explicit NeighborMonitor(const FaceTable& faces) : faces_(&faces) {}

  void add_face(FaceId face_id);

  /// Returns the neighbor if this was its last session.
  std::optional<NodeId> remove_face(TimePoint now, FaceId face_id);
  void update_liveness(TimePoint now, FaceId face_id);

  /// Reports each neighbor once that has not responded on any face for kNeighborLossTimeout. Returns the next
  /// deadline.
  TimePoint poll(TimePoint now, const LossHandler& handle_loss);

 private:
  struct Neighbor {
    std::set<FaceId> face_ids;
    TimePoint loss_time = kNoDeadline;  ///< Set from the start of a silence until it is reported.
    bool is_responding = false;
  };

  void update_neighbor(TimePoint now, Neighbor& neighbor);

  const FaceTable* faces_;
  std::map<NodeId, Neighbor> neighbors_;
  std::map<FaceId, NodeId> node_ids_;
  TimePoint deadline_ = kNoDeadline;
};

}  // namespace rankcast
