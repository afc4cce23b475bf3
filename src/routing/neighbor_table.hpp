// The configured peers, and the state of each face to a router, an origin or a publisher.
#pragma once

#include <set>

#include "face/face_table.hpp"

namespace rankcast {

/// kDuplicate and kSilent have an infinite cost.
enum class NeighborState : uint8_t {
  kUsable,
  kDuplicate,  ///< Both nodes name each other, and the face that the lower NodeId opened is usable.
  kQuarantined,
  kSilent,
};

/// Longer than the time between two reports about a neighbor that is in use and corrupts every generation.
inline constexpr Duration kQuarantineAgeStep = 2s;
inline constexpr int kMaxQuarantineAge = 3;

struct Neighbor {
  NodeId node_id{};
  Role role = Role::kRouter;
  NeighborState state = NeighborState::kUsable;
  SocketAddress address;
  std::string name;         ///< From its certificate.
  int quarantine_rank = 0;  ///< The number of quarantined neighbors whose latest wrong slice is older.
  int quarantine_age = 0;   ///< The kQuarantineAgeStep periods since its latest wrong slice.
};

/// The faces that have a session.
using NeighborMap = std::map<FaceId, Neighbor>;

class NeighborTable {
 public:
  explicit NeighborTable(FaceTable& faces) : faces_(&faces) {}

  void set_peers(const std::vector<SocketAddress>& addresses);

  /// Returns false, and does nothing, if the face leads to a client or to this node.
  bool add_face(FaceId face_id);
  void remove_face(FaceId face_id);
  void quarantine_face(TimePoint now, FaceId face_id, TimePoint end_time);

  /// Recomputes every state. Returns when the next quarantine ages or ends.
  TimePoint update_states(TimePoint now);

  /// Logs each configured peer whose handshake has started to fail. Returns when to call it again.
  TimePoint log_handshake_errors(TimePoint now);

  [[nodiscard]] const NeighborMap& get_neighbors() const { return neighbors_; }
  [[nodiscard]] const std::map<SocketAddress, FaceId>& get_peers() const { return peers_; }

 private:
  struct Quarantine {
    FaceId face_id{};
    TimePoint report_time;
    TimePoint end_time;
  };

  [[nodiscard]] bool is_responding(FaceId face_id) const;
  [[nodiscard]] bool is_opened_by_lower_node(FaceId face_id) const;

  FaceTable* faces_;
  std::map<SocketAddress, FaceId> peers_;
  std::set<SocketAddress> failing_peers_;
  NeighborMap neighbors_;

  /// In the order of the faces' latest quarantine_face() calls. A quarantine outlasts the session.
  std::vector<Quarantine> quarantines_;
};

std::string_view to_string(NeighborState state);

}  // namespace rankcast
