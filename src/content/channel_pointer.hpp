// The publisher's signed statement that a channel resolves to a published name. See docs/releases.md.
#pragma once

#include "content/tombstone.hpp"

namespace rankcast {

/// The timestamp of a scheduled switch. A voted record with the same sequence number thus supersedes it.
inline constexpr uint64_t kScheduledSwitchTimestamp = 0;

/// Its NameRecord orders it among the changes of the channel.
struct ChannelPointer {
  std::string name;
  ContentReference target;  ///< Has a content ID, so a channel never follows a name to other content.

  /// Of the target's record when the channel was set. No earlier record of the target withdraws it.
  uint64_t target_sequence_number = 0;
  uint64_t timestamp = 0;  ///< Microseconds since the Unix epoch.
  PublicKey publisher_key;
  Signature signature{};

  bool operator==(const ChannelPointer&) const = default;
};

/// Returns `pointer` with publisher_key and signature filled in.
ChannelPointer sign_channel_pointer(ChannelPointer pointer, const PrivateKey& private_key);

/// Checks the signature against the embedded key only.
bool has_valid_signature(const ChannelPointer& pointer);

/// Returns whether `pointer` has the name of `reference` and, if that is pinned, a target with its content
/// ID.
bool matches_reference(const ChannelPointer& pointer, const ContentReference& reference);

void write_channel_pointer(ByteWriter& writer, const ChannelPointer& pointer);

/// Checks the version and the names, but not the signature. A failure invalidates `reader`.
ChannelPointer read_channel_pointer(ByteReader& reader);

}  // namespace rankcast
