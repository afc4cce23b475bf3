// What an origin signs about itself, so that the routers that relay it need not be trusted.
#pragma once

#include "content/sealed_key.hpp"
#include "content/store_id.hpp"
#include "identity/certified_signature.hpp"

namespace rankcast {

inline constexpr size_t kMaxLabelBytes = 64;

struct OriginDescription {
  StoreId store_id;
  uint16_t origin_count = 0;  ///< The value of --origin-count, or 0 if it is not given.
  std::string label;          ///< Shown in listings, such as the listen address. Truncated to 64 bytes.
  SealingKey sealing_key;
  bool operator==(const OriginDescription&) const = default;
};

/// Truncates `label` to kMaxLabelBytes and replaces each byte that is not printable ASCII with '?'.
std::string sanitize_label(std::string_view label);

/// Binds one run of an origin to the key with which that run signs everything else. The key outlives a
/// rotation of the network key, after which the origin issues a credential with the next revision.
struct OriginCredential {
  NodeId origin_id{};
  uint64_t revision = 0;
  PublicKey run_key;
  OriginDescription description;
  CertifiedSignature identity_signature;
  Signature signature{};
  bool operator==(const OriginCredential&) const = default;
};

/// The origin has issued the route sequence numbers up to this one.
struct SequenceProof {
  NodeId origin_id{};
  uint64_t sequence_number = 0;
  Signature signature{};
  bool operator==(const SequenceProof&) const = default;
};

/// Identifies the current entries of a log at one version, so that a replica can tell that it lacks none.
struct LogCheckpoint {
  NodeId origin_id{};
  uint64_t version = 0;            ///< Positive if the checkpoint exists.
  bool is_origin_current = false;  ///< The origin has reached VoterState::kCurrent.
  Digest entries_digest{};         ///< See VersionSet::compute_digest().
  Signature signature{};
  bool operator==(const LogCheckpoint&) const = default;
};

/// What a node has verified about one run of an origin.
struct KnownOrigin {
  NodeCertificate certificate;  ///< Of the latest credential that this node could verify.
  VerifyingKey run_key;

  /// By ascending revision. Neighbors with different network keys need different ones.
  std::vector<OriginCredential> credentials;
  SequenceProof proof;  ///< Sequence number 0 needs no signature.
};

/// Returns a label that names `purpose`, then the encoding of `statement` with a zero signature.
template <class Statement>
Bytes encode_for_signing(std::string_view purpose, Statement statement, const auto& write_statement) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_string(purpose);
  statement.signature = {};
  write_statement(writer, statement);
  return bytes;
}

/// Each returns what the statement's signatures cover.
Bytes make_signed_bytes(const OriginCredential& credential);
Bytes make_signed_bytes(const SequenceProof& proof);
Bytes make_signed_bytes(const LogCheckpoint& checkpoint);

template <class Statement>
Statement sign_statement(Statement statement, const auto& signer) {
  statement.signature = signer.sign_message(make_signed_bytes(statement));
  return statement;
}

bool is_statement_signed(const auto& statement, const VerifyingKey& key) {
  return key.has_signed(make_signed_bytes(statement), statement.signature);
}

/// Returns the certificate if it belongs to an origin of `root`, and has signed the credential.
std::optional<NodeCertificate> verify_credential_identity(const OriginCredential& credential,
                                                          const RootOfTrust& root);

void write_description(ByteWriter& writer, const OriginDescription& description);
OriginDescription read_description(ByteReader& reader);
void write_credential(ByteWriter& writer, const OriginCredential& credential);
OriginCredential read_credential(ByteReader& reader);
void write_sequence_proof(ByteWriter& writer, const SequenceProof& proof);
SequenceProof read_sequence_proof(ByteReader& reader);
void write_checkpoint(ByteWriter& writer, const LogCheckpoint& checkpoint);
LogCheckpoint read_checkpoint(ByteReader& reader);

}  // namespace rankcast
