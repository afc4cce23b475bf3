#include "update/download/segment_applier.hpp"

#include <utility>

#include "tree/delta_codec.hpp"

namespace rankcast {
namespace {

/// The pieces of a batch share the reads of their sources.
constexpr size_t kTargetBatchBytes = 2 * kPieceBytes;

/// A read call takes about as long as copying this much.
constexpr uint64_t kMaxReadGapBytes = 8192;

uint64_t sum_piece_sizes(std::span<const PieceId> pieces) {
  uint64_t size_bytes = 0;
  for (const PieceId& piece : pieces) size_bytes += piece.size_bytes;
  return size_bytes;
}

/// A range of a source piece that has yet to be added to a target.
struct PendingCopy {
  const PieceId* source = nullptr;
  uint32_t offset = 0;
  MutableByteSpan destination;

  [[nodiscard]] uint64_t get_end() const { return offset + destination.size(); }
};

/// The concatenation of the sources of a segment.
class SourceList {
 public:
  explicit SourceList(const ScheduledSegment& segment)
      : sources_(segment.sources), offsets_(segment.source_offsets) {}

  [[nodiscard]] uint64_t get_size() const { return offsets_.back(); }

  /// The result divides each copy among the sources, and appends the parts to `copies`.
  [[nodiscard]] DeltaTable::CopyHandler make_copy_handler(std::vector<PendingCopy>& copies) const {
    return [this, &copies](uint64_t offset, MutableByteSpan remainder) {
      for (size_t index = std::ranges::upper_bound(offsets_, offset) - offsets_.begin() - 1;
           !remainder.empty(); ++index) {
        const size_t size_bytes = std::min<uint64_t>(remainder.size(), offsets_[index + 1] - offset);
        copies.push_back(
            {&sources_[index], static_cast<uint32_t>(offset - offsets_[index]), remainder.first(size_bytes)});
        offset += size_bytes;
        remainder = remainder.subspan(size_bytes);
      }
    };
  }

 private:
  std::span<const PieceId> sources_;
  std::span<const uint64_t> offsets_;
};

/// Collects the targets of a segment, and stages them once all their copies are added.
class TargetBatch {
 public:
  explicit TargetBatch(const SegmentContext& context)
      : context_(context), local_reader_(*context.local), staged_reader_(context.staged->make_reader()) {
    bytes_.reserve(kTargetBatchBytes);
  }

  Result<> add_piece(const DeltaTable& delta, const SourceList& sources, ByteRange target_range) {
    if (bytes_.size() + target_range.size_bytes > kTargetBatchBytes) RANKCAST_RETURN_IF_ERROR(stage_pieces());
    bytes_.resize(bytes_.size() + target_range.size_bytes);
    const MutableByteSpan piece = MutableByteSpan(bytes_).last(target_range.size_bytes);
    pieces_.emplace_back(piece);
    delta.add_target(target_range.offset, piece, sources.make_copy_handler(copies_));
    return {};
  }

  Result<> stage_pieces() {
    while (!copies_.empty()) add_copies(std::exchange(copies_, {}));
    RANKCAST_RETURN_IF_ERROR(context_.staged->store_pieces(std::exchange(pieces_, {}), DataOrigin::kNetwork));
    bytes_.clear();
    return {};
  }

 private:
  using PieceReader = std::function<Result<>(uint64_t offset, MutableByteSpan)>;

  void add_copies(std::vector<PendingCopy> copies) {
    std::ranges::sort(copies, {},
                      [](const PendingCopy& copy) { return std::pair(copy.source, copy.offset); });
    for (auto first = copies.begin(); first != copies.end();) {
      const auto last =
          std::ranges::upper_bound(first, copies.end(), first->source, {}, &PendingCopy::source);
      const PieceReader read_piece = find_stored_piece(first->source->hash);
      // A failure leaves a target with the wrong hash, which is not staged.
      std::ignore =
          read_piece ? add_stored_ranges(read_piece, {first, last}) : add_spooled_ranges({first, last});
      first = last;
    }
  }

  PieceReader find_stored_piece(const ShortHash& hash) {
    if (const LocalPieces::Location* location = context_.local->find_hash(hash))
      return std::bind_front(&LocalPieces::Reader::read_piece, &local_reader_, *location);
    for (const PieceIndex index : context_.staged->find_pieces(hash)) {
      if (context_.staged->is_missing(index)) continue;
      return [this, index](uint64_t offset, MutableByteSpan destination) {
        return staged_reader_.read_stream(
            *context_.files, context_.files->get_piece_range(index).offset + offset, destination);
      };
    }
    return {};
  }

  Result<> add_stored_ranges(const PieceReader& read_piece, std::span<const PendingCopy> copies) {
    while (!copies.empty()) {
      const uint64_t offset = copies.front().offset;
      uint64_t end = offset;
      size_t count = 0;
      for (; count < copies.size() && copies[count].offset <= end + kMaxReadGapBytes; ++count)
        end = std::max(end, copies[count].get_end());
      source_bytes_.resize(std::max<size_t>(source_bytes_.size(), end - offset));
      RANKCAST_RETURN_IF_ERROR(read_piece(offset, MutableByteSpan(source_bytes_).first(end - offset)));
      for (const PendingCopy& copy : copies.first(count))
        add_byte_values(ByteSpan(source_bytes_).subspan(copy.offset - offset, copy.destination.size()),
                        copy.destination);
      copies = copies.subspan(count);
    }
    return {};
  }

  Result<> add_spooled_ranges(std::span<const PendingCopy> copies) {
    const PieceId& source = *copies.front().source;
    const std::optional<DeltaSpool::SpooledPiece> piece = context_.spool->find_piece(source.hash);
    if (!piece) return {};
    const SourceList sources(*piece->segment);
    const std::vector<ByteRange> blocks = split_range({0, source.size_bytes}, kSpoolBlockBytes);
    std::vector<std::vector<const PendingCopy*>> block_copies(blocks.size());
    for (const PendingCopy& copy : copies) {
      for (size_t index = copy.offset / kSpoolBlockBytes; index * kSpoolBlockBytes < copy.get_end(); ++index)
        block_copies[index].push_back(&copy);
    }
    for (size_t index = 0; index < blocks.size(); ++index) {
      if (block_copies[index].empty()) continue;
      const Result<Bytes> delta = context_.spool->read_block(piece->block_frames[index]);
      RANKCAST_RETURN_IF_ERROR(delta);
      const Result<DeltaTable> table =
          DeltaTable::parse(*delta, sources.get_size(), blocks[index].size_bytes);
      RANKCAST_RETURN_IF_ERROR(table);
      for (const PendingCopy* copy : block_copies[index]) {
        const auto [offset, size_bytes] =
            intersect_ranges({copy->offset, copy->destination.size()}, blocks[index]);
        table->add_target(offset - blocks[index].offset,
                          copy->destination.subspan(offset - copy->offset, size_bytes),
                          sources.make_copy_handler(copies_));
      }
    }
    return {};
  }

  SegmentContext context_;
  LocalPieces::Reader local_reader_;
  EntryReader staged_reader_;
  Bytes bytes_;  ///< It never reallocates.
  std::vector<ByteSpan> pieces_;
  std::vector<PendingCopy> copies_;
  Bytes source_bytes_;
};

}  // namespace

Result<> apply_segment(const SegmentContext& context, const ScheduledSegment& segment, ByteSpan delta) {
  const SourceList sources(segment);
  const Result<DeltaTable> parsed =
      DeltaTable::parse(delta, sources.get_size(), sum_piece_sizes(segment.targets));
  if (!parsed) return {};  // The packs supply its pieces.
  TargetBatch batch(context);
  ByteRange range;
  for (size_t index = 0; index < segment.targets.size(); ++index) {
    range = {range.get_end(), segment.targets[index].size_bytes};
    if (segment.target_uses[index] == PieceUse::kStage)
      RANKCAST_RETURN_IF_ERROR(batch.add_piece(*parsed, sources, range));
    if (segment.target_uses[index] == PieceUse::kSpool)
      std::ignore = context.spool->write_piece(segment.targets[index], segment, *parsed, range.offset);
  }
  return batch.stage_pieces();
}

}  // namespace rankcast
