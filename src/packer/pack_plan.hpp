// Assigns each chunk of a new version to a frame: one of an earlier pack, or a new one.
#pragma once

#include "packer/base_version.hpp"

namespace rankcast {

struct NewFrame {
  size_t frame_index = 0;
  std::vector<const Chunk*> chunks;
};

struct PackPlan {
  PackLayout layout;  ///< It lacks its own pack, the ranges of the new frames, and the chunk pages.
  std::vector<NewFrame> new_frames;
  ReferencedRanges referenced_ranges;  ///< See PreloadPlan.
};

/// `base` can be null.
PackPlan plan_pack(const SourceTree& source, const BaseVersion* base);

/// Like plan_pack(), for a version whose plan and aliases are visible before its release. They list either
/// all data of one of `bases` or none, and so do not show which frames the version drops. That base is the
/// first which is not confidential.
PackPlan plan_embargoed_pack(const SourceTree& source, std::span<const BaseVersion> bases);

}  // namespace rankcast
