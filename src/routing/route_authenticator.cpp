#include "routing/route_authenticator.hpp"

#include <utility>

namespace rankcast {

RouteUpdate RouteAuthenticator::filter_update(FaceId face_id, RouteUpdate update) {
  for (RouteAdvertisement& advertisement : update.advertisements) {
    if (advertisement.distance == kInfiniteDistance || is_supported(neighbors_->at(face_id), advertisement))
      continue;
    advertisement = {.origin_id = advertisement.origin_id};
    ++unsupported_count_;
  }
  unsupported_count_ += std::erase_if(update.requests, [this](const SequenceRequest& request) {
    const KnownOrigin* origin = origins_->find_origin(request.origin_id);
    return origin == nullptr || request.sequence_number > origin->proof.sequence_number + 1;
  });
  return update;
}

bool RouteAuthenticator::is_supported(const Neighbor& sender, const RouteAdvertisement& advertisement) const {
  const KnownOrigin* origin = origins_->find_origin(advertisement.origin_id);
  return origin != nullptr && advertisement.sequence_number <= origin->proof.sequence_number &&
         (advertisement.distance > 0 ||
          (sender.role == Role::kOrigin && sender.node_id == advertisement.origin_id));
}

void RouteAuthenticator::send_update(FaceId face_id, const RouteUpdate& update) {
  std::map<NodeId, SentRoute>& sent_routes = sent_routes_[face_id];
  for (const RouteAdvertisement& advertisement : update.advertisements) {
    const KnownOrigin* origin = origins_->find_origin(advertisement.origin_id);
    if (origin == nullptr || advertisement.distance == kInfiniteDistance) {
      sent_routes.erase(advertisement.origin_id);
      continue;
    }
    origins_->issue_sequence_number(advertisement.origin_id, advertisement.sequence_number);
    SentRoute& sent = sent_routes[advertisement.origin_id];
    sent.advertisement = advertisement;
    send_credentials(face_id, *origin, sent);
    if (advertisement.sequence_number <= sent.proven_sequence_number) continue;
    sent.proven_sequence_number = origin->proof.sequence_number;
    send_message_(face_id, origin->proof);
  }
  for (const SequenceRequest& request : update.requests) {
    const KnownOrigin* origin = origins_->find_origin(request.origin_id);
    if (origin != nullptr && origin->proof.sequence_number > 0) send_message_(face_id, origin->proof);
  }
  send_message_(face_id, update);
}

void RouteAuthenticator::send_credentials(FaceId face_id, const KnownOrigin& origin, SentRoute& sent) {
  for (const OriginCredential& credential : origin.credentials) {
    if (credential.revision <= sent.credential_revision) continue;
    sent.credential_revision = credential.revision;
    sent.proven_sequence_number = 0;
    send_message_(face_id, credential);
  }
}

void RouteAuthenticator::send_new_credentials() {
  for (const auto& [face_id, sent_routes] : sent_routes_) {
    RouteUpdate update;
    for (const auto& [origin_id, sent] : sent_routes) {
      const KnownOrigin* origin = origins_->find_origin(origin_id);
      if (origin != nullptr && origin->credentials.back().revision > sent.credential_revision)
        update.advertisements.push_back(sent.advertisement);
    }
    if (!update.advertisements.empty()) send_update(face_id, update);
  }
}

void RouteAuthenticator::repeat_routes(FaceId face_id) {
  RouteUpdate update;
  for (const auto& [origin_id, sent] : std::exchange(sent_routes_[face_id], {}))
    update.advertisements.push_back(sent.advertisement);
  send_update(face_id, update);
}

}  // namespace rankcast
