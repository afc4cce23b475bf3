#include "packer/delta_writer.hpp"

#include <map>

#include "packer/delta_plan.hpp"
#include "packer/match_finder.hpp"
#include "packer/similarity_index.hpp"
#include "tree/delta_codec.hpp"

namespace rankcast {
namespace {

/// At 16 MiB, the hash table of the MatchFinder would double.
constexpr uint64_t kWindowBytes = uint64_t{15} << 20;

/// The first keeps every match. See journal/tree-updates.md.
constexpr auto kTrialCosts = std::to_array<MatchCosts>({{INT64_MIN, 1}, {8, 1}, {24, 2}, {8, 4}, {64, 4}});
constexpr int kTrialCompressionLevel = 7;

/// Each thread needs about 100 MiB.
constexpr size_t kMaxDeltaThreadCount = 32;

/// A shorter copy from a confidential source would cost more than its literals.
constexpr size_t kMinExactCopyBytes = 12;

/// Encodes `target` without differences, from which anyone who has the target could compute `source`.
void add_exact_copies(DeltaEncoder& encoder, uint64_t source_offset, ByteSpan source, ByteSpan target) {
  for (size_t offset = 0; offset < target.size();) {
    const ByteSpan remainder = target.subspan(offset);
    size_t size_bytes = std::ranges::mismatch(remainder, source.subspan(offset)).in1 - remainder.begin();
    if (size_bytes >= kMinExactCopyBytes) {
      encoder.add_exact_copy({source_offset + offset, size_bytes});
    } else {
      size_bytes = std::min(size_bytes + 1, remainder.size());
      encoder.add_literals(remainder.first(size_bytes));
    }
    offset += size_bytes;
  }
}

DeltaBase select_listed_files(const DeltaVersion& base, const TreeIndex& index) {
  std::vector<ShortHash> piece_hashes;
  std::vector<Chunk> chunks;
  for (const TreeEntry& entry : base.files->get_entries()) {
    if (entry.range.size_bytes == 0 || !index.find_path(entry.get_path())) continue;
    std::ranges::copy(base.files->get_piece_hashes(entry), std::back_inserter(piece_hashes));
    std::ranges::copy(base.chunks->find_chunks(entry.range), std::back_inserter(chunks));
  }
  return {std::move(piece_hashes), ChunkTable(std::move(chunks))};
}

/// Returns the ranges of the chunks that `other_chunks` lacks.
std::vector<ByteRange> list_unshared_ranges(const ChunkTable& chunks, const ChunkTable& other_chunks) {
  std::vector<ByteRange> ranges;
  for (const Chunk& chunk : chunks.get_chunks()) {
    if (!other_chunks.find_chunk(chunk.hash)) append_range(ranges, chunk.range);
  }
  return ranges;
}

/// Ranges of a source, concatenated in memory.
class SourceWindow {
 public:
  SourceWindow(std::vector<ByteRange> ranges, ByteSpan bytes, bool is_confidential = false)
      : ranges_(std::move(ranges)), bytes_(bytes), finder_(bytes), is_confidential_(is_confidential) {
    for (const ByteRange& range : ranges_) offsets_.push_back(offsets_.back() + range.size_bytes);
  }

  [[nodiscard]] std::vector<Match> find_matches(ByteSpan target) const {
    return finder_.find_matches(target);
  }

  /// The encoder gets offsets of the whole source.
  void encode_target(DeltaEncoder& encoder, ByteSpan target, std::span<const Match> matches,
                     const MatchCosts& costs) const {
    size_t offset = 0;
    for (const Match& match : finder_.select_matches(target, matches, costs)) {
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
      const uint64_t source_offset = ranges_[index].offset + offset - offsets_[index];
      const ByteSpan source = bytes_.subspan(offset, size_bytes);
      if (is_confidential_) {
        add_exact_copies(encoder, source_offset, source, target.first(size_bytes));
      } else {
        encoder.add_approximate_copy(source_offset, source, target.first(size_bytes));
      }
      offset += size_bytes;
      target = target.subspan(size_bytes);
    }
  }

  std::vector<ByteRange> ranges_;
  std::vector<size_t> offsets_{0};
  ByteSpan bytes_;
  MatchFinder finder_;
  bool is_confidential_;
};

Result<Bytes> read_stream_ranges(const StreamReader& read_stream, std::span<const ByteRange> ranges) {
  Bytes bytes(sum_range_sizes(ranges));
  MutableByteSpan remainder = bytes;
  for (const ByteRange& range : ranges) {
    RANKCAST_RETURN_IF_ERROR(read_stream(range.offset, remainder.first(range.size_bytes)));
    remainder = remainder.subspan(range.size_bytes);
  }
  return bytes;
}

std::vector<ByteRange> list_new_ranges(const SegmentPlan& plan) {
  std::vector<ByteRange> ranges;
  for (const auto& [range, source_offset] : plan.runs) {
    if (!source_offset) ranges.push_back(range);
  }
  return ranges;
}

struct MatchedRun {
  ByteSpan target;
  std::vector<Match> matches;
};

DeltaEncoder encode_runs(const SegmentPlan& plan, std::span<const MatchedRun> new_runs,
                         const SourceWindow& window, const MatchCosts& costs) {
  DeltaEncoder encoder;
  for (const auto& [range, source_offset] : plan.runs) {
    if (source_offset) {
      encoder.add_exact_copy({*source_offset, range.size_bytes});
    } else {
      window.encode_target(encoder, new_runs.front().target, new_runs.front().matches, costs);
      new_runs = new_runs.subspan(1);
    }
  }
  return encoder;
}

/// Short matches pay off only where the literals compress badly, so it tries each of kTrialCosts.
DeltaEncoder find_smallest_encoding(const SegmentPlan& plan, ByteSpan new_bytes, const SourceWindow& window) {
  std::vector<MatchedRun> new_runs;
  for (const auto& [range, source_offset] : plan.runs) {
    if (source_offset) continue;
    new_runs.push_back(
        {new_bytes.first(range.size_bytes), window.find_matches(new_bytes.first(range.size_bytes))});
    new_bytes = new_bytes.subspan(range.size_bytes);
  }
  DeltaEncoder best_encoder;
  size_t best_size_bytes = SIZE_MAX;
  for (const MatchCosts& costs : kTrialCosts) {
    DeltaEncoder encoder = encode_runs(plan, new_runs, window, costs);
    const size_t size_bytes =
        encode_frame(encoder.encode_delta(), kTrialCompressionLevel, std::nullopt).size();
    if (size_bytes >= best_size_bytes) continue;
    best_size_bytes = size_bytes;
    best_encoder = std::move(encoder);
  }
  return best_encoder;
}

/// Returns the pieces of `files` that `ranges` overlap, if the stream starts at `stream_offset`. Appends them
/// to a source of `source_bytes`, and translates the ranges to that source.
std::vector<PieceIndex> gather_pieces(std::span<ByteRange* const> ranges, const FileTable& files,
                                      uint64_t stream_offset, uint64_t& source_bytes) {
  std::map<PieceIndex, uint64_t> shifts;
  for (ByteRange* range : ranges) {
    range->offset -= stream_offset;
    const PieceIndex last_index = files.find_piece(range->get_end() - 1);
    for (PieceIndex index = files.find_piece(range->offset); index <= last_index; ++index)
      shifts.try_emplace(index);
  }
  std::vector<PieceIndex> pieces;
  for (auto& [index, shift] : shifts) {
    pieces.push_back(index);
    shift = source_bytes - files.get_piece_range(index).offset;
    source_bytes += files.get_piece_range(index).size_bytes;
  }
  for (ByteRange* range : ranges) range->offset += shifts.at(files.find_piece(range->offset));
  return pieces;
}

void assign_source_pieces(std::span<DeltaInstruction> instructions, const FileTable& base_files,
                          const TreeIndex& tree, DeltaSegment& segment) {
  std::vector<ByteRange*> base_ranges;
  std::vector<ByteRange*> new_ranges;
  for (DeltaInstruction& instruction : instructions) {
    (instruction.source.offset < kNewStreamOffset ? base_ranges : new_ranges).push_back(&instruction.source);
  }
  uint64_t source_bytes = 0;
  std::vector<ShortHash> hashes;
  for (const PieceIndex index : gather_pieces(base_ranges, base_files, 0, source_bytes)) {
    const TreeEntry& entry = base_files.get_piece_entry(index);
    segment.source_pieces.push_back(
        {static_cast<uint32_t>(*tree.find_path(entry.get_path())), index - entry.first_piece_index});
    hashes.push_back(base_files.get_piece_hashes()[index]);
  }
  segment.source_hash = combine_hashes(hashes);
  segment.new_source_pieces = gather_pieces(new_ranges, tree.files, kNewStreamOffset, source_bytes);
}

}  // namespace

Bytes make_patch(ByteSpan source, ByteSpan target) {
  DeltaEncoder encoder;
  const SourceWindow window({{0, source.size()}}, source);
  window.encode_target(encoder, target, window.find_matches(target), kTrialCosts.front());
  Bytes patch;
  ByteWriter writer(patch);
  writer.write_varint(target.size());
  writer.write_bytes(encoder.encode_delta());
  return patch;
}

Result<> write_index_patch(const TreeIndex& base, ByteSpan index, uint64_t frame_bytes, ContentWriter& writer,
                           TreeFooter& footer) {
  if (frame_bytes < kMinPatchedIndexBytes) return {};
  const Bytes base_bytes = encode_tree_index(base);
  const Bytes patch = make_patch(base_bytes, index);
  if (patch.size() > frame_bytes / 4) return {};
  return writer.write_frame(patch).map(
      [&](ByteRange frame) { footer.index_patches.push_back({compute_short_hash(base_bytes), frame}); });
}

DeltaVersion make_delta_version(const SourceTree& source) {
  return {&source.files, &source.chunks, [&source](std::span<const ByteRange> /*ranges*/) -> StreamReader {
            return [&source](uint64_t offset, MutableByteSpan destination) {
              EntryReader reader = source.make_reader();
              return source.read_verified_stream(reader, offset, destination);
            };
          }};
}

DeltaVersion make_delta_version(const BaseVersion& base) {
  return {&base.index.files, &base.chunks, std::bind_front(&BaseVersion::fetch_ranges, &base)};
}

Result<> write_delta(const DeltaVersion& target, const DeltaVersion& base, TreeIndex& index,
                     ContentWriter& writer, size_t thread_count, PackProgress& progress) {
  const DeltaBase listed_base = select_listed_files(base, index);
  const std::vector<SegmentPlan> plans = plan_segments(*target.files, *target.chunks, listed_base);
  uint64_t new_bytes = 0;
  for (const SegmentPlan& plan : plans) new_bytes += plan.new_bytes;
  // The new chunks are mostly edits of those that the target no longer uses.
  const auto dead_ranges =
      new_bytes > 0 ? list_unshared_ranges(listed_base.chunks, *target.chunks) : std::vector<ByteRange>();
  const Result<StreamReader> read_base = base.open_ranges(dead_ranges);
  RANKCAST_RETURN_IF_ERROR(read_base);
  const Result<StreamReader> read_target =
      target.open_ranges(list_unshared_ranges(*target.chunks, listed_base.chunks));
  RANKCAST_RETURN_IF_ERROR(read_target);
  progress.begin_step("computing the delta", new_bytes);
  const Result<SimilarityIndex> similarity = SimilarityIndex::build(*read_base, dead_ranges, thread_count);
  RANKCAST_RETURN_IF_ERROR(similarity);

  index.delta_segments.resize(index.delta_segments.size() + plans.size());
  const std::span<DeltaSegment> segments = std::span(index.delta_segments).last(plans.size());
  const auto encode_segment = [&](size_t segment_index) -> Result<Bytes> {
    const SegmentPlan& plan = plans[segment_index];
    const Result<Bytes> new_runs = read_stream_ranges(*read_target, list_new_ranges(plan));
    RANKCAST_RETURN_IF_ERROR(new_runs);
    const std::vector<ByteRange> ranges = similarity->select_ranges(*new_runs, kWindowBytes);
    const Result<Bytes> window_bytes = read_stream_ranges(*read_base, ranges);
    RANKCAST_RETURN_IF_ERROR(window_bytes);
    DeltaEncoder encoder =
        find_smallest_encoding(plan, *new_runs, SourceWindow(ranges, *window_bytes, base.is_confidential));
    segments[segment_index].target_pieces = plan.pieces;
    assign_source_pieces(encoder.get_instructions(), *base.files, index, segments[segment_index]);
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
