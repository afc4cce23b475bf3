#include "routing/trust_exchange.hpp"

#include "base/log.hpp"
#include "base/message_fields.hpp"

namespace rankcast {
namespace {

/// During a rotation, a node relays the revocations of a root that it does not have. Anyone can sign those.
constexpr size_t kMaxUntrustedRevocations = 1024;

Bytes make_identity_change_bytes(NodeId sender_id, NodeId receiver_id) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(as_byte_span("rankcast identity change"));
  write_node_id(writer, sender_id);
  write_node_id(writer, receiver_id);
  return bytes;
}

}  // namespace

void TrustExchange::send_trust_state(FaceId face_id) {
  for (const NodeRevocation& revocation : faces_->get_revocations().list_revocations())
    send_message_(face_id, revocation);
  if (has_identity_changed_) send_identity(face_id);
}

void TrustExchange::send_identity(FaceId face_id) {
  const Bytes bytes =
      make_identity_change_bytes(faces_->get_options().node_id, neighbors_->at(face_id).node_id);
  const Signature signature = identity_->sign_message(bytes);
  const CertifiedSignature signer{identity_->get_certificate_der(), signature};
  send_message_(face_id, IdentityChange{signer});
}

void TrustExchange::handle_credential(const OriginCredential& credential) {
  origins_->evict_origins([this](NodeId origin_id) { return routes_->has_destination(origin_id); });
  if (origins_->add_credential(credential)) authenticator_->send_new_credentials();
}

void TrustExchange::handle_root_change(FaceId face_id) {
  send_trust_state(face_id);
  authenticator_->repeat_routes(face_id);
}

void TrustExchange::handle_neighbor_identity(FaceId face_id, const IdentityChange& change) {
  const Neighbor& neighbor = neighbors_->at(face_id);
  const std::optional<NodeCertificate> certificate = verify_certified_signature(
      change.signer, make_identity_change_bytes(neighbor.node_id, faces_->get_options().node_id),
      *faces_->get_trusted_roots());
  // The neighbor repeats a certificate of another root after this node's RootChange.
  if (certificate && certificate->role == neighbor.role)
    faces_->set_remote_certificate(face_id, *certificate);
}

void TrustExchange::handle_revocation(const NodeRevocation& revocation) {
  const RevocationList& revocations = faces_->get_revocations();
  if (revocations.has_revocation(revocation.root_key, revocation.name)) return;
  const bool is_trusted = revocations.is_root_trusted(revocation.root_key);
  if ((!is_trusted && revocations.count_untrusted_revocations() >= kMaxUntrustedRevocations) ||
      !is_revocation_valid(revocation, revocation.root_key)) {
    ++invalid_count_;
    return;
  }
  if (!is_trusted) {
    ++invalid_count_;
    relay_revocation(revocation);
    return;
  }
  add_revocation(revocation);
  received_revocations_.push_back(revocation);
}

void TrustExchange::relay_revocation(const NodeRevocation& revocation) {
  faces_->add_revocation(revocation);
  for (const auto& [face_id, neighbor] : *neighbors_) send_message_(face_id, revocation);
}

void TrustExchange::add_revocation(const NodeRevocation& revocation) {
  if (faces_->get_options().role != Role::kPublisher)
    log_message(LogLevel::kInfo, "the node {} is revoked", revocation.name);
  faces_->add_revoked_name(revocation.name);
  relay_revocation(revocation);
  remove_revoked_origins();
}

void TrustExchange::remove_revoked_origins() {
  RouteUpdate retractions;
  for (const NodeId origin_id : origins_->remove_revoked_origins())
    retractions.advertisements.push_back({.origin_id = origin_id});
  for (const auto& [face_id, neighbor] : *neighbors_) routes_->apply_update(face_id, retractions);
}

void TrustExchange::handle_identity_change() {
  const IdentityPointer previous = std::exchange(identity_, faces_->get_options().identity);
  if (identity_->get_certificate() == previous->get_certificate()) return;
  has_identity_changed_ = true;
  origins_->handle_identity_changed();
  authenticator_->send_new_credentials();
  for (const auto& [face_id, neighbor] : *neighbors_) send_identity(face_id);
  if (identity_->get_root_key() == previous->get_root_key()) return;
  remove_revoked_origins();
  for (const NodeRevocation& revocation : faces_->get_revocations().list_revocations()) {
    if (revocation.root_key == identity_->get_root_key()) received_revocations_.push_back(revocation);
  }
  for (const auto& [face_id, neighbor] : *neighbors_) send_message_(face_id, RootChange{});
}

}  // namespace rankcast
