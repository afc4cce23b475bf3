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

/// Returns whether the face's neighbor is closer to the origins than this node, or nullopt if that is
/// unknown.
using UpstreamPredicate = std::function<std::optional<bool>(FaceId)>;

struct NeighborLoss {
  NodeId node_id{};
  bool is_upstream = false;  ///< When it last responded.
  TimePoint silence_time;
};

class NeighborMonitor {
 public:
  NeighborMonitor(const FaceTable& faces, UpstreamPredicate is_upstream_face)
      : faces_(&faces), is_upstream_face_(std::move(is_upstream_face)) {}

  void add_face(FaceId face_id);

  /// Returns the neighbor if this was its last session.
  std::optional<NodeId> remove_face(TimePoint now, FaceId face_id);
  void update_liveness(TimePoint now, FaceId face_id);

  /// Reports each neighbor once that has not responded on any face for kNeighborLossTimeout. Returns the next
  /// deadline.
  TimePoint poll(TimePoint now, const std::function<void(const NeighborLoss&)>& handle_loss);

 private:
  struct Neighbor {
    std::set<FaceId> face_ids;
    TimePoint loss_time = kNoDeadline;  ///< Set from the start of a silence until it is reported.
    bool is_responding = false;
    bool is_upstream = false;
  };

  void update_directions(TimePoint now);
  void update_neighbor(TimePoint now, Neighbor& neighbor);

  const FaceTable* faces_;
  UpstreamPredicate is_upstream_face_;
  std::map<NodeId, Neighbor> neighbors_;
  std::map<FaceId, NodeId> node_ids_;
  TimePoint deadline_ = kNoDeadline;
  TimePoint direction_update_time_ = TimePoint::min();
};

}  // namespace rankcast
