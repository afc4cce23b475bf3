#include "update/piece_reuse.hpp"

#include "tree/delta_codec.hpp"

namespace rankcast {
namespace {

/// Fetching a missing piece from the packs costs about this many times its size, because it spans two frames.
constexpr uint64_t kPackCostFactor = 2;

LocalRange find_local_piece(const LocalTree& local, LocalPiece piece) {
  return {piece.path_index,
          get_file_piece_range(local.get_entry(piece.path_index).size_bytes, piece.piece_number)};
}

bool has_source_pieces(const LocalTree& local, const DeltaSegment& segment) {
  std::vector<ShortHash> hashes;
  for (const LocalPiece& source_piece : segment.source_pieces) {
    const LocalRange piece = find_local_piece(local, source_piece);
    if (piece.range.size_bytes == 0) return false;
    hashes.push_back(local.get_piece_hash(piece));
  }
  return combine_hashes(hashes) == segment.source_hash;
}

/// The concatenation of the source pieces of a segment.
class DeltaSource {
 public:
  DeltaSource(const LocalTree& local, const StagedPieces& staged, const DeltaSegment& segment)
      : local_reader_(local.make_reader()), staged_reader_(staged.make_reader()) {
    const TreeIndex& tree = local.get_index();
    for (const LocalPiece& piece : segment.source_pieces) {
      add_piece(local_reader_, tree.get_path_entry(piece.path_index), find_local_piece(local, piece).range);
    }
    for (const PieceIndex index : segment.new_source_pieces) {
      const TreeEntry& entry = tree.files.get_piece_entry(index);
      add_piece(local.get_entry(tree.files.get_entry_index(entry)).has_same_content ? local_reader_
                                                                                    : staged_reader_,
                entry, get_file_piece_range(entry.range.size_bytes, index - entry.first_piece_index));
    }
  }
  DeltaSource(const DeltaSource&) = delete;
  DeltaSource& operator=(const DeltaSource&) = delete;

  Result<> read_bytes(uint64_t offset, MutableByteSpan destination) {
    while (!destination.empty()) {
      const size_t index = std::ranges::upper_bound(offsets_, offset) - offsets_.begin() - 1;
      if (index == pieces_.size()) return make_format_error("delta");
      const auto& [reader, entry, file_offset] = pieces_[index];
      const size_t size_bytes = std::min<uint64_t>(destination.size(), offsets_[index + 1] - offset);
      RANKCAST_RETURN_IF_ERROR(
          reader->read_entry(*entry, file_offset + offset - offsets_[index], destination.first(size_bytes)));
      offset += size_bytes;
      destination = destination.subspan(size_bytes);
    }
    return {};
  }

 private:
  struct SourcePiece {
    EntryReader* reader;
    const TreeEntry* entry;
    uint64_t file_offset;
  };

  void add_piece(EntryReader& reader, const TreeEntry& entry, ByteRange file_range) {
    pieces_.push_back({&reader, &entry, file_range.offset});
    offsets_.push_back(offsets_.back() + file_range.size_bytes);
  }

  EntryReader local_reader_;
  EntryReader staged_reader_;
  std::vector<SourcePiece> pieces_;
  std::vector<uint64_t> offsets_{0};
};

struct ReusePlan {
  std::vector<LocalRange> copied_pieces;
  std::vector<const DeltaSegment*> segments;
  std::vector<const DeltaSegment*> dependent_segments;  ///< They read what the other two produce.
};

ReusePlan plan_reuse(const LocalTree& local, const StagedPieces& staged) {
  const TreeIndex& tree = local.get_index();
  ReusePlan plan;
  std::vector<bool> is_planned(tree.files.get_piece_count());
  const auto count_open_bytes = [&](std::span<const PieceIndex> pieces) {
    uint64_t size_bytes = 0;
    for (const PieceIndex index : pieces) {
      if (staged.is_missing(index) && !is_planned[index])
        size_bytes += tree.files.get_piece_range(index).size_bytes;
    }
    return size_bytes;
  };
  const std::vector<LocalRange> local_pieces = local.list_pieces();
  for (const LocalRange& piece : local_pieces) {
    const std::span<const PieceIndex> targets = staged.find_pieces(local.get_piece_hash(piece));
    if (targets.empty() || is_planned[targets.front()]) continue;
    if (count_open_bytes(targets) > 0) plan.copied_pieces.push_back(piece);
    for (const PieceIndex index : targets) is_planned[index] = true;
  }
  // All fresh installs read the same frames of the packs, although some segments need no source.
  if (local_pieces.empty()) return plan;
  for (const DeltaSegment& segment : tree.delta_segments) {
    const uint64_t open_bytes = count_open_bytes(segment.target_pieces);
    if (open_bytes == 0 ||
        segment.frame.size_bytes > kPackCostFactor * std::max(open_bytes, kPackFrameBytes) ||
        count_open_bytes(segment.new_source_pieces) > 0 || !has_source_pieces(local, segment)) {
      continue;
    }
    (segment.new_source_pieces.empty() ? plan.segments : plan.dependent_segments).push_back(&segment);
    for (const PieceIndex index : segment.target_pieces) is_planned[index] = true;
  }
  return plan;
}

Result<> copy_pieces(const LocalTree& local, StagedPieces& staged, std::span<const LocalRange> pieces) {
  EntryReader reader = local.make_reader();
  for (const auto& [path_index, range] : pieces) {
    const Result<ByteSpan> bytes = reader.read_range(local.get_index().get_path_entry(path_index), range);
    if (bytes) RANKCAST_RETURN_IF_ERROR(staged.store_piece(*bytes, DataOrigin::kDisk));
  }
  return {};
}

Result<> apply_delta(const LocalTree& local, StagedPieces& staged, const DeltaSegment& segment,
                     ByteSpan delta) {
  DeltaSource source(local, staged, segment);
  DeltaDecoder decoder(delta, std::bind_front(&DeltaSource::read_bytes, &source));
  Bytes piece;
  for (const PieceIndex index : segment.target_pieces) {
    piece.resize(local.get_index().files.get_piece_range(index).size_bytes);
    if (!decoder.decode_bytes(piece)) break;
    RANKCAST_RETURN_IF_ERROR(staged.store_piece(piece, DataOrigin::kNetwork));
  }
  return {};
}

}  // namespace

void reuse_pieces(DiskTasks& tasks, RemoteTree& remote, const LocalTree& local, StagedPieces& staged,
                  DiskTasks::Completion completion) {
  ReusePlan plan = plan_reuse(local, staged);
  const RemoteTree::DeltaHandler handle_delta =
      std::bind_front(apply_delta, std::cref(local), std::ref(staged));
  const DiskTasks::Completion finish_part =
      join_completions(2, [&remote, handle_delta, segments = std::move(plan.dependent_segments),
                           completion = std::move(completion)](TimePoint /*now*/) {
        remote.fetch_deltas(segments, handle_delta, completion);
      });
  remote.fetch_deltas(std::move(plan.segments), handle_delta, finish_part);
  process_ranges(tasks, std::move(plan.copied_pieces),
                 std::bind_front(copy_pieces, std::cref(local), std::ref(staged)), finish_part);
}

}  // namespace rankcast
