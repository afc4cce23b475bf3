// Which delta segments produce the missing pieces of a version, and in which order. Pieces are identified by
// their hashes, so the segments can belong to any versions. See journal/delta-chains.md.
#pragma once

#include "update/download/staged_pieces.hpp"
#include "update/reader/frame_fetcher.hpp"
#include "update/scan/local_pieces.hpp"

namespace rankcast {

/// The segments of `index` whose frames start in `range`.
struct DeltaInput {
  const Pack* pack = nullptr;
  const TreeIndex* index = nullptr;
  ByteRange range{0, kMaxContentBytes};

  /// The version that the segments apply to, unless that is the output.
  const FileTable* base_files = nullptr;
  bool is_intermediate = false;  ///< `index` has other files than the version to install.
};

enum class PieceUse : uint8_t {
  kNone,
  kStage,  ///< The version lacks it.
  kSpool,  ///< Only later segments read it.
};

struct ScheduledSegment {
  FrameRequest frame;
  std::vector<PieceId> sources;
  std::vector<PieceId> targets;
  std::vector<PieceUse> target_uses;

  // Derived once from `sources`, because each of many thousand targets can need them.
  ShortHash source_hash{};
  std::vector<uint64_t> source_offsets{0};  ///< In their concatenation, and then its size.
};

struct DeltaSchedule {
  /// A segment reads only local pieces, staged ones, and those of earlier rounds.
  std::vector<std::vector<ScheduledSegment>> rounds;

  /// Of the stream. Neither a local piece nor a segment supplies them.
  std::vector<ByteRange> open_ranges;
};

/// The pieces that an update has and lacks.
struct PieceInventory {
  const FileTable* files = nullptr;
  const LocalPieces* local = nullptr;
  const StagedPieces* staged = nullptr;
};

/// Each piece comes from the first segment of `inputs` that can produce it, and for which `accepts_frame`
/// holds.
DeltaSchedule schedule_deltas(const PieceInventory& inventory, std::span<const DeltaInput> inputs,
                              const std::function<bool(const FrameRequest&)>& accepts_frame);

}  // namespace rankcast
