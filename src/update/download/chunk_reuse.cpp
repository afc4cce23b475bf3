#include "update/download/chunk_reuse.hpp"

#include <deque>
#include <mutex>

namespace rankcast {
namespace {

/// A search starts and ends this far outside a piece, to find the chunks that cross its ends.
constexpr uint64_t kSearchMarginBytes = 131072;

/// Returns the local ranges to search: those around the pieces that the new version does not have.
std::vector<LocalRange> list_search_ranges(const LocalTree& local, const StagedPieces& staged) {
  std::vector<LocalRange> ranges;
  for (const LocalRange& piece : local.list_pieces()) {
    if (!staged.find_pieces(local.get_piece_hash(piece)).empty()) continue;
    const uint64_t span_offset = piece.range.offset / kChunkSpanBytes * kChunkSpanBytes;
    const uint64_t offset =
        piece.range.offset - std::min(kSearchMarginBytes, piece.range.offset - span_offset);
    const uint64_t end = std::min({piece.range.get_end() + kSearchMarginBytes, span_offset + kChunkSpanBytes,
                                   local.get_entry(piece.path_index).size_bytes});
    if (ranges.empty() || ranges.back().path_index != piece.path_index ||
        ranges.back().range.get_end() <= offset) {
      ranges.push_back({piece.path_index, {offset}});
    }
    ranges.back().range.size_bytes = end - ranges.back().range.offset;
  }
  return ranges;
}

/// The chunks that overlap the missing pieces.
class ChunkSearch {
 public:
  explicit ChunkSearch(const ChunkQuery& query)
      : local_(query.local), missing_ranges_(query.missing_ranges), store_chunk_(query.store_chunk) {}

  [[nodiscard]] std::span<const ByteRange> get_missing_ranges() const { return missing_ranges_; }

  void add_page(std::span<const Chunk> page) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [range, hash] : page) {
      if (!find_overlaps(missing_ranges_, range).empty())
        chunks_.push_back({hash, range.offset, range.size_bytes - 1});
    }
  }

  void finish_pages() {
    std::ranges::sort(chunks_, {}, &MissingChunk::hash);
    is_found_.resize(chunks_.size());
  }

  Result<> search_ranges(std::span<const LocalRange> ranges) {
    EntryReader reader = local_->make_reader();
    Chunker chunker(std::bind_front(&ChunkSearch::store_chunk, this));
    for (const auto& [path_index, range] : ranges) {
      for (const ByteRange& part : split_range(range, kPieceBytes)) {
        const Result<ByteSpan> bytes =
            reader.read_range(local_->get_index().get_path_entry(path_index), part);
        if (bytes) RANKCAST_RETURN_IF_ERROR(chunker.add_bytes(*bytes));
      }
      RANKCAST_RETURN_IF_ERROR(chunker.finish_sequence());
    }
    return {};
  }

  /// Ends the search, and returns the missing ranges without the chunks that it has found.
  std::vector<ByteRange> take_remainder() {
    size_t found_count = 0;
    for (size_t index = 0; index < chunks_.size(); ++index) {
      if (is_found_[index]) chunks_[found_count++] = chunks_[index];
    }
    chunks_.resize(found_count);
    std::ranges::sort(chunks_, {}, &MissingChunk::get_end);
    std::vector<ByteRange> remainder;
    for (const ByteRange& range : missing_ranges_) {
      uint64_t offset = range.offset;
      auto chunk = std::ranges::upper_bound(chunks_, offset, {}, &MissingChunk::get_end);
      for (; chunk != chunks_.end() && chunk->offset < range.get_end(); ++chunk) {
        if (chunk->offset > offset) remainder.push_back({offset, chunk->offset - offset});
        offset = chunk->get_end();
      }
      if (offset < range.get_end()) remainder.push_back({offset, range.get_end() - offset});
    }
    chunks_.clear();
    return remainder;
  }

 private:
  /// 24 bytes, because there can be millions.
  struct MissingChunk {
    ShortHash hash;
    uint64_t offset : 48;
    uint64_t last_byte_index : 16;

    [[nodiscard]] uint64_t get_end() const { return uint64_t{offset} + last_byte_index + 1; }
  };

  Result<> store_chunk(ByteSpan bytes) {
    const auto matches =
        std::ranges::equal_range(chunks_, compute_short_hash(bytes), {}, &MissingChunk::hash);
    {
      const std::scoped_lock lock(mutex_);
      const auto is_found = is_found_.begin() + (matches.begin() - chunks_.begin());
      if (matches.empty() || *is_found) return {};
      std::fill_n(is_found, matches.size(), true);
    }
    for (const MissingChunk& chunk : matches) {
      if (chunk.get_end() - chunk.offset != bytes.size()) return make_format_error("chunk page");
      RANKCAST_RETURN_IF_ERROR(store_chunk_(chunk.offset, bytes));
    }
    return {};
  }

  const LocalTree* local_;
  std::vector<ByteRange> missing_ranges_;
  RemoteTree::StreamHandler store_chunk_;
  std::mutex mutex_;  ///< Guards `is_found_`, and `chunks_` until finish_pages().
  std::deque<MissingChunk> chunks_;
  std::vector<bool> is_found_;
};

}  // namespace

void reuse_chunks(DiskTasks& tasks, RemoteTree& remote, const ChunkQuery& query,
                  const RemainderHandler& handle_remainder) {
  const auto search = std::make_shared<ChunkSearch>(query);
  std::vector<LocalRange> ranges = list_search_ranges(*query.local, *query.staged);
  if (ranges.empty()) {
    handle_remainder(search->get_missing_ranges());
    return;
  }
  remote.fetch_chunks(search->get_missing_ranges(), std::bind_front(&ChunkSearch::add_page, search),
                      [=, &tasks, local = query.local, ranges = std::move(ranges)](TimePoint /*now*/) {
                        search->finish_pages();
                        read_ranges(tasks, ranges, std::bind_front(&LocalTree::open_file, local),
                                    std::bind_front(&ChunkSearch::search_ranges, search),
                                    [=](TimePoint /*now*/) { handle_remainder(search->take_remainder()); });
                      });
}

}  // namespace rankcast
