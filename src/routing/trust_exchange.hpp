// Spreads what nodes need to know about each other's identities: revocations, reloaded certificates, and the
// credentials of origins.
#pragma once

#include <utility>

#include "routing/distance_vector.hpp"
#include "routing/route_authenticator.hpp"

namespace rankcast {

class TrustExchange {
 public:
  TrustExchange(FaceTable& faces, const NeighborMap& neighbors, OriginRegistry& origins,
                RouteAuthenticator& authenticator, DistanceVector& routes, RouteMessageSender send_message)
      : faces_(&faces),
        identity_(faces.get_options().identity),
        neighbors_(&neighbors),
        origins_(&origins),
        authenticator_(&authenticator),
        routes_(&routes),
        send_message_(std::move(send_message)) {}

  /// Call it first in each session, because the neighbor may have missed any revocation, or a reload during
  /// the handshake.
  void send_trust_state(FaceId face_id);

  void handle_credential(const OriginCredential& credential);
  void handle_root_change(FaceId face_id);
  void handle_neighbor_identity(FaceId face_id, const IdentityChange& change);
  void handle_revocation(const NodeRevocation& revocation);

  /// Ends the sessions and routes of the revoked node, and tells all neighbors. It checks no signature.
  void add_revocation(const NodeRevocation& revocation);

  /// Returns the revocations of neighbors that have taken effect since the last call.
  std::vector<NodeRevocation> take_received_revocations() { return std::exchange(received_revocations_, {}); }

  /// Call it in every poll, because FaceTable::set_identity() invokes no callback.
  bool detect_identity_change() {
    if (faces_->get_options().identity == identity_) return false;
    handle_identity_change();
    return true;
  }

  [[nodiscard]] uint64_t get_invalid_count() const { return invalid_count_; }

 private:
  void handle_identity_change();
  void relay_revocation(const NodeRevocation& revocation);
  void send_identity(FaceId face_id);
  void remove_revoked_origins();

  FaceTable* faces_;
  IdentityPointer identity_;
  const NeighborMap* neighbors_;
  OriginRegistry* origins_;
  RouteAuthenticator* authenticator_;
  DistanceVector* routes_;
  RouteMessageSender send_message_;
  std::vector<NodeRevocation> received_revocations_;
  uint64_t invalid_count_ = 0;
  bool has_identity_changed_ = false;
};

}  // namespace rankcast
