#include "update/segment_applier.hpp"

#include <utility>

#include "tree/delta_codec.hpp"

namespace rankcast {
namespace {

/// The pieces of a batch share the reads of their sources.
constexpr size_t kTargetBatchBytes = size_t{4} << 20;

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

/// A parsed delta with its sources.
class SourcedDelta {
 public:
  static Result<SourcedDelta> parse(ByteSpan delta, std::span<const PieceId> sources, uint64_t target_bytes) {
    std::vector<uint64_t> offsets{0};
    for (const PieceId& source : sources) offsets.push_back(offsets.back() + source.size_bytes);
    return DeltaTable::parse(delta, offsets.back(), target_bytes).map([&](DeltaTable table) {
      return SourcedDelta(std::move(table), sources, std::move(offsets));
    });
  }

  /// Adds the literals and the differences to `destination`, and appends the copies.
  void add_target(uint64_t target_offset, MutableByteSpan destination,
                  std::vector<PendingCopy>& copies) const {
    table_.add_target(target_offset, destination, [&](uint64_t offset, MutableByteSpan remainder) {
      for (size_t index = std::ranges::upper_bound(offsets_, offset) - offsets_.begin() - 1;
           !remainder.empty(); ++index) {
        const size_t size_bytes = std::min<uint64_t>(remainder.size(), offsets_[index + 1] - offset);
        copies.push_back(
            {&sources_[index], static_cast<uint32_t>(offset - offsets_[index]), remainder.first(size_bytes)});
        offset += size_bytes;
        remainder = remainder.subspan(size_bytes);
      }
    });
  }

  [[nodiscard]] const DeltaTable& get_table() const { return table_; }

 private:
  SourcedDelta(DeltaTable table, std::span<const PieceId> sources, std::vector<uint64_t> offsets)
      : table_(std::move(table)), sources_(sources), offsets_(std::move(offsets)) {}

  DeltaTable table_;
  std::span<const PieceId> sources_;
  std::vector<uint64_t> offsets_;  ///< Of the sources in their concatenation.
};

/// Collects the targets of a segment, and stages them once all their copies are added.
class TargetBatch {
 public:
  explicit TargetBatch(const SegmentContext& context)
      : context_(context), local_reader_(*context.local), staged_reader_(context.staged->make_reader()) {
    bytes_.reserve(kTargetBatchBytes);
  }

  Result<> add_piece(const SourcedDelta& delta, ByteRange target_range) {
    if (bytes_.size() + target_range.size_bytes > kTargetBatchBytes) RANKCAST_RETURN_IF_ERROR(stage_pieces());
    bytes_.resize(bytes_.size() + target_range.size_bytes);
    delta.add_target(target_range.offset,
                     pieces_.emplace_back(MutableByteSpan(bytes_).last(target_range.size_bytes)), copies_);
    return {};
  }

  Result<> stage_pieces() {
    while (!copies_.empty()) add_copies(std::exchange(copies_, {}));
    for (const ByteSpan piece : std::exchange(pieces_, {}))
      RANKCAST_RETURN_IF_ERROR(context_.staged->store_piece(piece, DataOrigin::kNetwork));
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
    const Result<DeltaSpool::SpooledPiece> piece = context_.spool->read_piece(source.hash);
    RANKCAST_RETURN_IF_ERROR(piece);
    return SourcedDelta::parse(piece->delta, piece->segment->sources, source.size_bytes)
        .map([&](const SourcedDelta& delta) {
          for (const PendingCopy& copy : copies) delta.add_target(copy.offset, copy.destination, copies_);
        });
  }

  SegmentContext context_;
  LocalPieces::Reader local_reader_;
  EntryReader staged_reader_;
  Bytes bytes_;  ///< It never reallocates.
  std::vector<MutableByteSpan> pieces_;
  std::vector<PendingCopy> copies_;
  Bytes source_bytes_;
};

}  // namespace

Result<> apply_segment(const SegmentContext& context, const ScheduledSegment& segment, ByteSpan delta) {
  const Result<SourcedDelta> parsed =
      SourcedDelta::parse(delta, segment.sources, sum_piece_sizes(segment.targets));
  if (!parsed) return {};  // The packs supply its pieces.
  TargetBatch batch(context);
  ByteRange range;
  for (size_t index = 0; index < segment.targets.size(); ++index) {
    range = {range.get_end(), segment.targets[index].size_bytes};
    if (segment.target_uses[index] == PieceUse::kStage)
      RANKCAST_RETURN_IF_ERROR(batch.add_piece(*parsed, range));
    if (segment.target_uses[index] == PieceUse::kSpool) {
      RANKCAST_RETURN_IF_ERROR(context.spool->write_piece(segment.targets[index].hash, segment,
                                                          parsed->get_table().encode_part(range)));
    }
  }
  return batch.stage_pieces();
}

}  // namespace rankcast
