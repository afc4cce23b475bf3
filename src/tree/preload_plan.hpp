// Tells a client that has no release key which bytes it will need. It is never encrypted.
#pragma once

#include "tree/pack_layout.hpp"
#include "tree/tree_index.hpp"

namespace rankcast {

struct BaseDelta {
  ShortHash base_hash{};  ///< See compute_version_hash().
  ByteRange range;        ///< Of the delta segments from that version.
};

struct PreloadPlan {
  /// The ranges that a first installation reads from each of TreeFooter::referenced_contents.
  std::vector<std::vector<ByteRange>> referenced_ranges;
  std::vector<BaseDelta> deltas;
};

/// Hashes the SHA-256 of a single file, or the encoded index of a directory.
ShortHash compute_version_hash(const TreeIndex& index);

std::vector<std::vector<ByteRange>> list_referenced_ranges(const PackLayout& layout);

/// The result has no name and no signature.
Manifest make_alias_content(const Manifest& content, GenerationSet generations);

/// Returns the earlier contents of `layout`, without names, as aliases of the generations that it reads.
std::vector<Manifest> list_referenced_contents(const PackLayout& layout);

Bytes encode_preload_plan(const PreloadPlan& plan);

/// Checks that the ranges of each content are ascending, and inside it.
Result<PreloadPlan> parse_preload_plan(ByteSpan bytes, const TreeFooter& footer);

}  // namespace rankcast
