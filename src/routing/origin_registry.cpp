#include "routing/origin_registry.hpp"

#include "content/vote.hpp"

namespace rankcast {
namespace {

/// A node may lag behind an origin by one rotation less than this.
constexpr size_t kMaxCredentialsPerOrigin = 4;

}  // namespace

void OriginRegistry::start_origin(const OriginDescription& description) {
  const FaceTableOptions& options = faces_->get_options();
  is_origin_ = true;
  run_signer_ =
      options.identity->make_signing_key({compute_hmac(options.random_seed, as_byte_span("run key"))});
  issue_credential(
      {.origin_id = options.node_id, .run_key = run_signer_.public_key, .description = description});
}

void OriginRegistry::handle_identity_changed() {
  if (is_origin_) issue_credential(origins_.at(faces_->get_options().node_id).credentials.back());
  // An origin that has rotated first can have another name under the new root.
  for (auto& [origin_id, origin] : origins_) {
    origin.certificate =
        verify_credential_identity(origin.credentials.back(), *faces_->get_options().identity)
            .value_or(origin.certificate);
  }
}

void OriginRegistry::append_credential(const OriginCredential& credential,
                                       const NodeCertificate& certificate) {
  KnownOrigin& origin = origins_[credential.origin_id];
  origin.certificate = certificate;
  origin.run_key = faces_->get_options().identity->make_verifying_key(credential.run_key);
  if (origin.credentials.size() == kMaxCredentialsPerOrigin)
    origin.credentials.erase(origin.credentials.begin());
  origin.credentials.push_back(credential);
}

void OriginRegistry::issue_credential(OriginCredential credential) {
  const Identity& identity = *faces_->get_options().identity;
  ++credential.revision;
  credential.identity_signature.certificate_der = identity.get_certificate_der();
  credential.identity_signature.signature = identity.sign_message(make_signed_bytes(credential));
  append_credential(sign_statement(credential, run_signer_), identity.get_certificate());
}

void OriginRegistry::issue_sequence_number(NodeId origin_id, uint64_t sequence_number) {
  if (!is_origin_ || origin_id != faces_->get_options().node_id) return;
  SequenceProof& proof = origins_.at(origin_id).proof;
  if (sequence_number > proof.sequence_number)
    proof = sign_statement(SequenceProof{origin_id, sequence_number}, run_signer_);
}

bool OriginRegistry::add_credential(const OriginCredential& credential) {
  const KnownOrigin* known = find_origin(credential.origin_id);
  if (known != nullptr && credential.revision <= known->credentials.back().revision) return false;
  std::optional<NodeCertificate> certificate =
      verify_credential_identity(credential, *faces_->get_options().identity);
  // A later revision may have another root, so only the run key can show that it is worth relaying.
  if (!certificate && known != nullptr) certificate = known->certificate;
  if (!certificate || faces_->get_revocations().is_revoked(*certificate) ||
      (known != nullptr && credential.run_key != known->run_key.public_key) ||
      !is_statement_signed(credential,
                           faces_->get_options().identity->make_verifying_key(credential.run_key))) {
    ++invalid_count_;
    return false;
  }
  append_credential(credential, *certificate);
  return true;
}

std::vector<NodeId> OriginRegistry::remove_revoked_origins() {
  std::vector<NodeId> origin_ids;
  for (const auto& [origin_id, origin] : origins_) {
    if (origin_id != faces_->get_options().node_id &&
        faces_->get_revocations().is_revoked(origin.certificate))
      origin_ids.push_back(origin_id);
  }
  for (const NodeId origin_id : origin_ids) origins_.erase(origin_id);
  return origin_ids;
}

void OriginRegistry::add_proof(const SequenceProof& proof) {
  const auto origin = origins_.find(proof.origin_id);
  if (origin == origins_.end() || proof.sequence_number <= origin->second.proof.sequence_number) return;
  if (is_statement_signed(proof, origin->second.run_key)) {
    origin->second.proof = proof;
  } else {
    ++invalid_count_;
  }
}

void OriginRegistry::evict_origins(const std::function<bool(NodeId)>& is_in_use) {
  if (origins_.size() >= 2 * kMaxOriginCount)
    std::erase_if(origins_, [&](const auto& item) { return !is_in_use(item.first); });
}

const KnownOrigin* OriginRegistry::find_origin(NodeId origin_id) const {
  const auto origin = origins_.find(origin_id);
  return origin == origins_.end() ? nullptr : &origin->second;
}

}  // namespace rankcast
