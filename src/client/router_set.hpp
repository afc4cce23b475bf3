// The alternate routers of one path: their faces, and what those have delivered.
#pragma once

#include "consumer/consumer.hpp"

namespace rankcast {

class RouterSet {
 public:
  /// The Data of all faces between two calls of collect_deliveries().
  struct Deliveries {
    uint64_t innovative_slice_count = 0;
    uint64_t lost_packet_count = 0;
  };

  RouterSet(FaceTable& faces, Consumer& consumer) : faces_(&faces), consumer_(&consumer) {}

  /// A router that is already in the set keeps its face and its position.
  void set_routers(const std::vector<NetworkPath>& network_paths);

  /// Opens a face to the next router that has none, counting from the current one.
  void open_next_face(TimePoint now);

  /// Gives each open router a new face. A quarantined face stays, because a new one would be trusted again.
  void reopen_faces();
  void close_faces();
  void close_alternate_faces();

  /// Makes the router with the most innovative slices since the last call the current one.
  Deliveries collect_deliveries();

  [[nodiscard]] bool has_router(const NetworkPath& network_path) const;
  [[nodiscard]] bool has_face(const NetworkPath& network_path) const;
  [[nodiscard]] bool has_faces() const;
  [[nodiscard]] std::vector<FaceId> list_faces() const;

  /// Returns the face that represents the path: one that is up, if there is one.
  [[nodiscard]] std::optional<FaceId> find_face() const;

  /// Returns nullopt if the set is empty.
  [[nodiscard]] std::optional<SocketAddress> get_current_router() const;
  [[nodiscard]] Duration get_max_rtt() const;

  /// Returns when open_next_face() has last opened a face.
  [[nodiscard]] TimePoint get_open_time() const { return open_time_; }

  /// Returns when the last innovative slice has arrived, except among mostly dependent ones.
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }

 private:
  struct Router {
    NetworkPath network_path;
    std::optional<FaceId> face_id;
    // Of the face, at the last collect_deliveries().
    NextHopStatus status;
    uint64_t lost_packet_count = 0;

    [[nodiscard]] bool matches_path(const NetworkPath& path) const {
      return network_path.socket_index == path.socket_index && network_path.remote == path.remote;
    }
  };

  void open_face(Router& router);
  void close_face(Router& router);

  FaceTable* faces_;
  Consumer* consumer_;
  std::vector<Router> routers_;  ///< The first is the current one.
  TimePoint open_time_;
  TimePoint progress_time_ = TimePoint::min();
};

}  // namespace rankcast
