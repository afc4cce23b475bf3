#include "packer/delta_writer.hpp"

#include <map>
#include <set>

#include "packer/match_finder.hpp"
#include "packer/similarity_index.hpp"
#include "tree/delta_codec.hpp"

namespace rankcast {
namespace {

/// Bounds the bytes of new chunks in a segment, and thus the memory of a client.
constexpr uint64_t kSegmentNewBytes = 4 << 20;

/// Bounds the data that one damaged source piece makes a client search for chunks.
constexpr uint64_t kSegmentTargetBytes = uint64_t{64} << 20;
constexpr uint64_t kWindowBytes = 16 << 20;

/// Each thread needs about 100 MiB.
constexpr size_t kMaxDeltaThreadCount = 32;

/// A range of the new stream, and where the base has the same chunks, if it does.
struct TargetRun {
  ByteRange range;
  std::optional<uint64_t> base_offset;
};

struct SegmentPlan {
  std::vector<PieceIndex> pieces;
  std::vector<TargetRun> runs;
  uint64_t target_bytes = 0;
  uint64_t new_bytes = 0;

  void add_run(const TargetRun& run) {
    target_bytes += run.range.size_bytes;
    if (!run.base_offset) new_bytes += run.range.size_bytes;
    const auto continues = [&](const TargetRun& last) {
      return last.range.get_end() == run.range.offset &&
             (last.base_offset ? *last.base_offset + last.range.size_bytes == run.base_offset
                               : !run.base_offset);
    };
    if (!runs.empty() && continues(runs.back())) {
      runs.back().range.size_bytes += run.range.size_bytes;
    } else {
      runs.push_back(run);
    }
  }
};

/// Covers one piece of each hash that the base lacks. A client copies the other pieces.
std::vector<SegmentPlan> plan_segments(const SourceTree& source, const BaseVersion& base) {
  const std::span<const ShortHash> base_hashes = base.index.files.get_piece_hashes();
  std::set<ShortHash> known_hashes(base_hashes.begin(), base_hashes.end());
  std::vector<SegmentPlan> plans;
  for (PieceIndex index = 0; index < source.files.get_piece_count(); ++index) {
    if (!known_hashes.insert(source.files.get_piece_hashes()[index]).second) continue;
    if (plans.empty() || plans.back().new_bytes >= kSegmentNewBytes ||
        plans.back().target_bytes >= kSegmentTargetBytes) {
      plans.emplace_back();
    }
    plans.back().pieces.push_back(index);
    const ByteRange piece = source.files.get_piece_range(index);
    for (const Chunk& chunk : source.chunks.find_chunks(piece)) {
      TargetRun run{intersect_ranges(piece, chunk.range)};
      if (const std::optional<size_t> base_index = base.chunks.find_chunk(chunk.hash)) {
        run.base_offset =
            base.chunks.get_chunks()[*base_index].range.offset + run.range.offset - chunk.range.offset;
      }
      plans.back().add_run(run);
    }
  }
  return plans;
}

/// Returns the chunks that the new version no longer uses. Its new chunks are mostly edits of those.
std::vector<ByteRange> list_dead_ranges(const SourceTree& source, const BaseVersion& base) {
  std::vector<ByteRange> ranges;
  for (const Chunk& chunk : base.chunks.get_chunks()) {
    if (!source.chunks.find_chunk(chunk.hash)) append_range(ranges, chunk.range);
  }
  return ranges;
}

/// Ranges of a source, concatenated in memory.
class SourceWindow {
 public:
  SourceWindow(std::vector<ByteRange> ranges, ByteSpan bytes)
      : ranges_(std::move(ranges)), bytes_(bytes), finder_(bytes) {
    for (const ByteRange& range : ranges_) offsets_.push_back(offsets_.back() + range.size_bytes);
  }

  /// The encoder gets offsets of the whole source.
  void encode_target(DeltaEncoder& encoder, ByteSpan target) const {
    size_t offset = 0;
    for (const Match& match : finder_.find_matches(target)) {
      encoder.add_literals(target.subspan(offset, match.target_offset - offset));
      add_copy(encoder, match.source_offset, target.subspan(match.target_offset, match.size_bytes));
      offset = match.get_target_end();
    }
    encoder.add_literals(target.subspan(offset));
  }

 private:
  void add_copy(DeltaEncoder& encoder, size_t offset, ByteSpan target) const {
    while (!target.empty()) {
      const size_t index = std::ranges::upper_bound(offsets_, offset) - offsets_.begin() - 1;
      const size_t size_bytes = std::min(target.size(), offsets_[index + 1] - offset);
      encoder.add_approximate_copy(ranges_[index].offset + offset - offsets_[index],
                                   bytes_.subspan(offset, size_bytes), target.first(size_bytes));
      offset += size_bytes;
      target = target.subspan(size_bytes);
    }
  }

 private:
  std::vector<ByteRange> ranges_;
  std::vector<size_t> offsets_{0};
  ByteSpan bytes_;
  MatchFinder finder_;
};

Result<Bytes> read_base_ranges(File& file, std::span<const ByteRange> ranges) {
  Bytes bytes(sum_range_sizes(ranges));
  MutableByteSpan remainder = bytes;
  for (const ByteRange& range : ranges) {
    RANKCAST_RETURN_IF_ERROR(file.read_at(range.offset, remainder.first(range.size_bytes)));
    remainder = remainder.subspan(range.size_bytes);
  }
  return bytes;
}

Result<Bytes> read_new_runs(const SourceTree& source, const SegmentPlan& plan) {
  Bytes bytes(plan.new_bytes);
  MutableByteSpan remainder = bytes;
  EntryReader reader = source.make_reader();
  for (const auto& [range, base_offset] : plan.runs) {
    if (base_offset) continue;
    RANKCAST_RETURN_IF_ERROR(
        reader.read_stream(source.files, range.offset, remainder.first(range.size_bytes)));
    remainder = remainder.subspan(range.size_bytes);
  }
  return bytes;
}

DeltaEncoder encode_runs(const SegmentPlan& plan, ByteSpan new_bytes, const SourceWindow& window) {
  DeltaEncoder encoder;
  for (const auto& [range, base_offset] : plan.runs) {
    if (base_offset) {
      encoder.add_exact_copy({*base_offset, range.size_bytes});
    } else {
      window.encode_target(encoder, new_bytes.first(range.size_bytes));
      new_bytes = new_bytes.subspan(range.size_bytes);
    }
  }
  return encoder;
}

/// Lists the pieces of the base that `instructions` read, and makes the offsets relative to that list.
void assign_source_pieces(std::span<DeltaInstruction> instructions, const FileTable& base_files,
                          const TreeIndex& tree, DeltaSegment& segment) {
  std::map<PieceIndex, uint64_t> skipped_bytes;
  for (const DeltaInstruction& instruction : instructions) {
    const PieceIndex last_index = base_files.find_piece(instruction.source.get_end() - 1);
    for (PieceIndex index = base_files.find_piece(instruction.source.offset); index <= last_index; ++index) {
      skipped_bytes.try_emplace(index);
    }
  }
  std::vector<ShortHash> hashes;
  uint64_t source_bytes = 0;
  for (auto& [index, size_bytes] : skipped_bytes) {
    const TreeEntry& entry = base_files.get_piece_entry(index);
    segment.source_pieces.push_back(
        {static_cast<uint32_t>(*tree.find_path(entry.path)), index - entry.first_piece_index});
    hashes.push_back(base_files.get_piece_hashes()[index]);
    size_bytes = base_files.get_piece_range(index).offset - source_bytes;
    source_bytes += base_files.get_piece_range(index).size_bytes;
  }
  segment.source_hash = combine_hashes(hashes);
  for (DeltaInstruction& instruction : instructions) {
    instruction.source.offset -= skipped_bytes.at(base_files.find_piece(instruction.source.offset));
  }
}

}  // namespace

Bytes make_patch(ByteSpan source, ByteSpan target) {
  DeltaEncoder encoder;
  SourceWindow({{0, source.size()}}, source).encode_target(encoder, target);
  Bytes patch;
  ByteWriter writer(patch);
  writer.write_varint(target.size());
  writer.write_bytes(encoder.encode_delta());
  return patch;
}

Result<> write_delta(const SourceTree& source, const BaseVersion& base, TreeIndex& index,
                     ContentWriter& writer, size_t thread_count, PackProgress& progress) {
  const std::vector<SegmentPlan> plans = plan_segments(source, base);
  uint64_t new_bytes = 0;
  for (const SegmentPlan& plan : plans) new_bytes += plan.new_bytes;
  const auto dead_ranges = new_bytes > 0 ? list_dead_ranges(source, base) : std::vector<ByteRange>();
  const auto base_file = base.fetch_ranges(dead_ranges);
  RANKCAST_RETURN_IF_ERROR(base_file);
  progress.begin_step("computing the delta", new_bytes);
  const Result<SimilarityIndex> similarity = SimilarityIndex::build(**base_file, dead_ranges, thread_count);
  RANKCAST_RETURN_IF_ERROR(similarity);

  index.delta_segments.resize(index.delta_segments.size() + plans.size());
  const std::span<DeltaSegment> segments = std::span(index.delta_segments).last(plans.size());
  const auto encode_segment = [&](size_t segment_index) -> Result<Bytes> {
    const SegmentPlan& plan = plans[segment_index];
    const Result<Bytes> target = read_new_runs(source, plan);
    RANKCAST_RETURN_IF_ERROR(target);
    const std::vector<ByteRange> ranges = similarity->select_ranges(*target, kWindowBytes);
    const Result<Bytes> window_bytes = read_base_ranges(**base_file, ranges);
    RANKCAST_RETURN_IF_ERROR(window_bytes);
    DeltaEncoder encoder = encode_runs(plan, *target, SourceWindow(ranges, *window_bytes));
    segments[segment_index].target_pieces = plan.pieces;
    assign_source_pieces(encoder.get_instructions(), base.index.files, index, segments[segment_index]);
    RANKCAST_RETURN_IF_ERROR(progress.add_completed_bytes(plan.new_bytes));
    return encoder.encode_delta();
  };
  const auto frames = writer.write_frames(std::min(thread_count, kMaxDeltaThreadCount), plans.size(),
                                          kHighCompressionLevel, encode_segment);
  RANKCAST_RETURN_IF_ERROR(frames);
  for (size_t segment_index = 0; segment_index < segments.size(); ++segment_index) {
    segments[segment_index].frame = (*frames)[segment_index];
  }
  return {};
}

}  // namespace rankcast
