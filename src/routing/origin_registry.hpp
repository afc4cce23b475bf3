// The verified credentials and route sequence numbers of the origins, this node included.
#pragma once

#include "face/face_table.hpp"
#include "routing/origin_statements.hpp"

namespace rankcast {

class OriginRegistry {
 public:
  /// `faces` supplies this node's identity.
  explicit OriginRegistry(const FaceTable& faces) : faces_(&faces) {}

  /// Makes this node an origin, with a new run key.
  void start_origin(const OriginDescription& description);

  /// Call it after the identity of this node has changed.
  void handle_identity_changed();

  /// Requires start_origin().
  [[nodiscard]] const SigningKey& get_run_signer() const { return run_signer_; }

  /// Makes the proof of `origin_id` cover `sequence_number`, if that origin is this node.
  void issue_sequence_number(NodeId origin_id, uint64_t sequence_number);

  /// Returns whether the credential is valid and new.
  bool add_credential(const OriginCredential& credential);
  void add_proof(const SequenceProof& proof);

  /// Removes the other origins whose certificates are revoked, and returns them.
  std::vector<NodeId> remove_revoked_origins();

  /// Bounds the table. It keeps every origin for which `is_in_use` returns true.
  void evict_origins(const std::function<bool(NodeId)>& is_in_use);

  [[nodiscard]] const KnownOrigin* find_origin(NodeId origin_id) const;
  [[nodiscard]] uint64_t get_invalid_count() const { return invalid_count_; }

 private:
  void issue_credential(OriginCredential credential);
  void append_credential(const OriginCredential& credential, const NodeCertificate& certificate);

  const FaceTable* faces_;
  bool is_origin_ = false;
  SigningKey run_signer_;
  std::map<NodeId, KnownOrigin> origins_;
  uint64_t invalid_count_ = 0;
};

}  // namespace rankcast
