#include "packer/delta_plan.hpp"

#include <set>

namespace rankcast {
namespace {

/// Bounds the bytes of new chunks in a segment, and thus the memory of a client.
constexpr uint64_t kSegmentNewBytes = uint64_t{4} << 20;

/// Bounds the data that one damaged source piece makes a client search for chunks.
constexpr uint64_t kSegmentTargetBytes = uint64_t{64} << 20;

bool continues_run(const TargetRun& first, const TargetRun& second) {
  return first.range.get_end() == second.range.offset &&
         (first.source_offset ? *first.source_offset + first.range.size_bytes == second.source_offset
                              : !second.source_offset);
}

void add_target_piece(std::vector<SegmentPlan>& plans, PieceIndex index, std::span<const TargetRun> runs) {
  if (plans.empty() || plans.back().new_bytes >= kSegmentNewBytes ||
      plans.back().target_bytes >= kSegmentTargetBytes) {
    plans.emplace_back();
  }
  SegmentPlan& plan = plans.back();
  plan.pieces.push_back(index);
  for (const TargetRun& run : runs) {
    plan.target_bytes += run.range.size_bytes;
    if (!run.source_offset) plan.new_bytes += run.range.size_bytes;
    if (!plan.runs.empty() && continues_run(plan.runs.back(), run)) {
      plan.runs.back().range.size_bytes += run.range.size_bytes;
    } else {
      plan.runs.push_back(run);
    }
  }
}

/// A piece that repeats a new chunk of an earlier segment goes to a *dependent* segment, which copies the
/// chunk.
class SegmentPlanner {
 public:
  SegmentPlanner(const FileTable& files, const ChunkTable& chunks, const DeltaBase& base)
      : files_(&files), chunks_(&chunks), base_(&base) {}

  void add_piece(PieceIndex index) {
    const ByteRange piece = files_->get_piece_range(index);
    std::vector<TargetRun> runs;
    bool is_dependent = false;
    for (const Chunk& chunk : chunks_->find_chunks(piece)) {
      TargetRun run{intersect_ranges(piece, chunk.range), find_source(chunk)};
      if (run.source_offset) *run.source_offset += run.range.offset - chunk.range.offset;
      is_dependent |= run.source_offset >= kNewStreamOffset;
      runs.push_back(run);
    }
    add_target_piece(is_dependent ? dependent_plans_ : plans_, index, runs);
    if (!is_dependent) append_range(independent_ranges_, piece);
  }

  std::vector<SegmentPlan> take_plans() {
    std::ranges::move(dependent_plans_, std::back_inserter(plans_));
    return std::move(plans_);
  }

 private:
  [[nodiscard]] std::optional<uint64_t> find_source(const Chunk& chunk) const {
    if (const auto index = base_->chunks.find_chunk(chunk.hash))
      return base_->chunks.get_chunks()[*index].range.offset;
    const ByteRange first = chunks_->get_chunks()[*chunks_->find_chunk(chunk.hash)].range;
    // zstd finds the repetitions inside one segment.
    if (plans_.empty() || first.offset >= plans_.back().runs.front().range.offset) return std::nullopt;
    const auto overlaps = find_overlaps(independent_ranges_, first);
    if (overlaps.empty() || intersect_ranges(overlaps.front(), first) != first) return std::nullopt;
    return kNewStreamOffset + first.offset;
  }

  const FileTable* files_;
  const ChunkTable* chunks_;
  const DeltaBase* base_;
  std::vector<SegmentPlan> plans_;
  std::vector<SegmentPlan> dependent_plans_;
  std::vector<ByteRange> independent_ranges_;
};

}  // namespace

std::vector<SegmentPlan> plan_segments(const FileTable& files, const ChunkTable& chunks,
                                       const DeltaBase& base) {
  std::set<ShortHash> known_hashes(base.piece_hashes.begin(), base.piece_hashes.end());
  SegmentPlanner planner(files, chunks, base);
  for (PieceIndex index = 0; index < files.get_piece_count(); ++index) {
    if (known_hashes.insert(files.get_piece_hashes()[index]).second) planner.add_piece(index);
  }
  return planner.take_plans();
}

}  // namespace rankcast
