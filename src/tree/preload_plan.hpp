// Tells a client that has no release key which bytes it will need. It is never encrypted.
#pragma once

#include "tree/pack_layout.hpp"
#include "tree/tree_index.hpp"

namespace rankcast {

struct BaseDelta {
  ShortHash base_hash{};       ///< See VersionIdentity.
  ByteRange range;             ///< Of the delta segments from that version.
  uint64_t changed_bytes = 0;  ///< The disk space of the files that differ from that version.
};

/// Sorted ranges for each of TreeFooter::referenced_contents.
using ReferencedRanges = std::vector<std::vector<ByteRange>>;

struct PreloadPlan {
  /// They include what a first installation reads. Under embargo, they depend only on the first base.
  ReferencedRanges referenced_ranges;
  std::vector<BaseDelta> deltas;

  /// The disk space of all files. This and BaseDelta::changed_bytes are rounded up. They are stored with the
  /// ancestors, and are 0 in a content without those.
  uint64_t total_bytes = 0;
};

/// Identifies a version by what its installation holds. The digest is a secret until the release, and does
/// not follow from the hash.
struct VersionIdentity {
  Digest digest{};  ///< The SHA-256 of a single file, or of the encoded index of a directory.
  ShortHash hash{};
  bool operator==(const VersionIdentity&) const = default;
};

VersionIdentity identify_file_version(const Digest& file_hash);
VersionIdentity identify_directory_version(ByteSpan encoded_index);
VersionIdentity identify_version(const TreeIndex& index);

/// Returns the sorted ranges of the frames in each of `layout.packs`.
std::vector<std::vector<ByteRange>> list_frame_ranges(const PackLayout& layout);

/// The result has no name and no signature.
Manifest make_alias_content(const Manifest& content, GenerationSet generations);

/// Returns the earlier contents of `layout`, without names, as aliases of the generations of `ranges`.
std::vector<Manifest> list_referenced_contents(const PackLayout& layout, const ReferencedRanges& ranges);

void write_base_deltas(ByteWriter& writer, const std::vector<BaseDelta>& deltas);

/// Checks that the deltas end at `end_offset` or before.
std::vector<BaseDelta> read_base_deltas(ByteReader& reader, uint64_t end_offset);

Bytes encode_preload_plan(const PreloadPlan& plan);

/// Checks that the ranges of each content are ascending, and inside it.
Result<PreloadPlan> parse_preload_plan(ByteSpan bytes, const TreeFooter& footer);

}  // namespace rankcast
