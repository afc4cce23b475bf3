// Divides the pieces that a base version lacks into delta segments, and finds their known chunks.
#pragma once

#include "packer/source_tree.hpp"

namespace rankcast {

/// In the source offsets of a plan, the base stream starts at 0, and the new stream here.
inline constexpr uint64_t kNewStreamOffset = 2 * kMaxContentBytes;

/// A range of the new stream, and where the same chunks are, if a client has them.
struct TargetRun {
  ByteRange range;
  std::optional<uint64_t> source_offset;
};

struct SegmentPlan {
  std::vector<PieceIndex> pieces;
  std::vector<TargetRun> runs;
  uint64_t target_bytes = 0;
  uint64_t new_bytes = 0;  ///< Of the runs without a source.
};

/// The pieces and chunks that a delta may take from the output.
struct DeltaBase {
  std::vector<ShortHash> piece_hashes;
  ChunkTable chunks;
};

/// Covers one piece of `files` for each hash that `base` lacks. A client copies the other pieces.
std::vector<SegmentPlan> plan_segments(const FileTable& files, const ChunkTable& chunks,
                                       const DeltaBase& base);

}  // namespace rankcast
