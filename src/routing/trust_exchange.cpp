#include "routing/trust_exchange.hpp"

#include "base/log.hpp"

namespace rankcast {

void TrustExchange::send_revocations(FaceId face_id) {
  for (const NodeRevocation& revocation :
       faces_->get_revocations().list_revocations(identity_->get_root_key()))
    send_message_(face_id, revocation);
}

void TrustExchange::handle_credential(const OriginCredential& credential) {
  origins_->evict_origins([this](NodeId origin_id) { return routes_->has_destination(origin_id); });
  if (origins_->add_credential(credential)) authenticator_->send_new_credentials();
}

void TrustExchange::handle_root_change(FaceId face_id) {
  send_revocations(face_id);
  authenticator_->repeat_routes(face_id);
}

void TrustExchange::handle_revocation(const NodeRevocation& revocation) {
  if (faces_->get_revocations().has_revocation(revocation.root_key, revocation.name)) return;
  if (!is_revocation_valid(revocation, identity_->get_root_key())) {
    ++invalid_count_;
    return;
  }
  add_revocation(revocation);
  received_revocations_.push_back(revocation);
}

void TrustExchange::add_revocation(const NodeRevocation& revocation) {
  if (faces_->get_options().role != Role::kPublisher)
    log_message(LogLevel::kInfo, "the node {} is revoked", revocation.name);
  faces_->add_revocation(revocation);
  RouteUpdate retractions;
  for (const NodeId origin_id : origins_->remove_origins(revocation.name))
    retractions.advertisements.push_back({.origin_id = origin_id});
  for (const auto& [face_id, neighbor] : *neighbors_) {
    routes_->apply_update(face_id, retractions);
    send_message_(face_id, revocation);
  }
}

void TrustExchange::handle_identity_change() {
  const IdentityPointer previous = std::exchange(identity_, faces_->get_options().identity);
  if (identity_->get_certificate() == previous->get_certificate()) return;
  origins_->handle_identity_changed();
  authenticator_->send_new_credentials();
  if (identity_->get_root_key() == previous->get_root_key()) return;
  for (const auto& [face_id, neighbor] : *neighbors_) {
    send_message_(face_id, RootChange{});
    send_revocations(face_id);
  }
}

}  // namespace rankcast
