// The publisher's signed statement that unpublishes a name.
#pragma once

#include "content/manifest.hpp"

namespace rankcast {

/// The content ID of a tombstone that withdraws nothing. It takes the sequence number that a failed publish
/// could otherwise still get.
inline constexpr ContentId kNoContentId{};

/// Its NameRecord orders it among the changes of the name.
struct Tombstone {
  ContentReference reference;
  uint64_t timestamp = 0;  ///< Microseconds since the Unix epoch.
  PublicKey publisher_key;
  Signature signature{};

  bool operator==(const Tombstone&) const = default;
};

Tombstone make_tombstone(ContentReference reference, uint64_t timestamp, const PrivateKey& private_key);

/// Checks the signature against the embedded key only.
bool has_valid_signature(const Tombstone& tombstone);

void write_tombstone(ByteWriter& writer, const Tombstone& tombstone);

/// Checks the version and name, but not the signature. A failure invalidates `reader`.
Tombstone read_tombstone(ByteReader& reader);

void write_content_reference(ByteWriter& writer, const ContentReference& reference);
ContentReference read_content_reference(ByteReader& reader);

}  // namespace rankcast
