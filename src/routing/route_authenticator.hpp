// Stands between the distance vector and the faces. It sends each route after the origin's statements that
// support it, and admits only the routes that such statements support.
#pragma once

#include "routing/neighbor_table.hpp"
#include "routing/origin_registry.hpp"
#include "routing/route_messages.hpp"

namespace rankcast {

class RouteAuthenticator {
 public:
  RouteAuthenticator(const NeighborMap& neighbors, OriginRegistry& origins, RouteMessageSender send_message)
      : neighbors_(&neighbors), origins_(&origins), send_message_(std::move(send_message)) {}

  /// Turns each unsupported advertisement into a retraction, and removes each unsupported request.
  RouteUpdate filter_update(FaceId face_id, RouteUpdate update);
  void send_update(FaceId face_id, const RouteUpdate& update);

  /// Repeats the routes of origins that have a new credential, because a neighbor may have lacked its root.
  void send_new_credentials();

  /// Repeats all routes for a neighbor whose root has changed.
  void repeat_routes(FaceId face_id);
  void remove_neighbor(FaceId face_id) { sent_routes_.erase(face_id); }

  [[nodiscard]] uint64_t get_unsupported_count() const { return unsupported_count_; }

 private:
  /// What a neighbor has received about one origin since its route was last retracted.
  struct SentRoute {
    RouteAdvertisement advertisement;
    uint64_t credential_revision = 0;
    uint64_t proven_sequence_number = 0;
  };

  [[nodiscard]] bool is_supported(const Neighbor& sender, const RouteAdvertisement& advertisement) const;
  void send_credentials(FaceId face_id, const KnownOrigin& origin, SentRoute& sent);

  const NeighborMap* neighbors_;
  OriginRegistry* origins_;
  RouteMessageSender send_message_;
  std::map<FaceId, std::map<NodeId, SentRoute>> sent_routes_;
  uint64_t unsupported_count_ = 0;
};

}  // namespace rankcast
