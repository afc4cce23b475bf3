// The publisher's signed statement that unpublishes a name.
#pragma once

#include "content/manifest.hpp"

namespace rankcast {

/// Revokes the manifests that match `reference` and whose timestamp is at most `timestamp`. A manifest with a
/// later timestamp publishes the name again. Origins never delete a tombstone.
struct Tombstone {
  ContentReference reference;
  uint64_t timestamp = 0;  ///< Microseconds since the Unix epoch.
  PublicKey publisher_key;
  Signature signature{};

  bool operator==(const Tombstone&) const = default;
};

Tombstone make_tombstone(ContentReference reference, uint64_t timestamp, const PrivateKey& private_key);

/// Checks the signature against the embedded key only. TrustStore::verify_tombstone() also checks the key.
bool has_valid_signature(const Tombstone& tombstone);
bool is_revoked_by(const Manifest& manifest, const Tombstone& tombstone);

void write_tombstone(ByteWriter& writer, const Tombstone& tombstone);

/// Checks the version and name, but not the signature. A failure invalidates `reader`.
Tombstone read_tombstone(ByteReader& reader);

void write_content_reference(ByteWriter& writer, const ContentReference& reference);
ContentReference read_content_reference(ByteReader& reader);

}  // namespace rankcast
