// Chooses which frames of earlier packs a new version references. It packs the live chunks of the others
// anew. See journal/tree-updates.md.
#pragma once

#include "tree/pack_layout.hpp"

namespace rankcast {

/// `live_bytes` has, for each frame of `layout`, the decoded bytes that the new version uses. Returns whether
/// each frame is kept. The choice minimizes the bytes to pack anew, while the generations that a fresh
/// install fetches from earlier packs have a bounded fraction of unused bytes.
std::vector<bool> select_kept_frames(const PackLayout& layout, std::span<const uint64_t> live_bytes);

}  // namespace rankcast
