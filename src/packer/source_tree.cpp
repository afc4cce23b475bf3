#include "packer/source_tree.hpp"

#include "packer/source_listing.hpp"

namespace rankcast {
namespace {

/// Sets the hashes of the pieces in `span`, a range of the stream inside one file, and returns its chunks.
Result<std::vector<Chunk>> hash_span(SourceTree& tree, ByteRange span, PackProgress& progress) {
  std::vector<Chunk> chunks;
  Chunker chunker([&](ByteSpan bytes) {
    const uint64_t offset = chunks.empty() ? span.offset : chunks.back().range.get_end();
    chunks.push_back({{offset, bytes.size()}, compute_short_hash(bytes)});
    return Result<>();
  });
  EntryReader reader = tree.make_reader();
  PieceIndex index = tree.files.find_piece(span.offset);
  const TreeEntry& entry = tree.files.get_piece_entry(index);
  for (const ByteRange& piece :
       split_range({span.offset - entry.range.offset, span.size_bytes}, kPieceBytes)) {
    const Result<ByteSpan> bytes = reader.read_range(entry, piece);
    RANKCAST_RETURN_IF_ERROR(bytes);
    tree.files.set_piece_hash(index++, compute_short_hash(*bytes));
    RANKCAST_RETURN_IF_ERROR(chunker.add_bytes(*bytes));
    RANKCAST_RETURN_IF_ERROR(progress.add_completed_bytes(piece.size_bytes));
  }
  RANKCAST_RETURN_IF_ERROR(chunker.finish_sequence());
  return chunks;
}

Result<Digest> hash_single_file(const SourceTree& tree, PackProgress& progress) {
  const TreeEntry& entry = tree.files.get_entries().front();
  EntryReader reader = tree.make_reader();
  Sha256 hash;
  for (const ByteRange& piece : split_range(entry.range, kPieceBytes)) {
    RANKCAST_RETURN_IF_ERROR(
        reader.read_range(entry, piece).map([&](ByteSpan bytes) { hash.add_bytes(bytes); }));
    RANKCAST_RETURN_IF_ERROR(progress.add_completed_bytes(0));
  }
  return hash.finish_digest();
}

Result<> hash_source_tree(SourceTree& tree, size_t thread_count, PackProgress& progress) {
  std::vector<ByteRange> spans;
  for (const TreeEntry& entry : tree.files.get_entries()) {
    std::ranges::copy(split_range(entry.range, kChunkSpanBytes), std::back_inserter(spans));
  }
  std::vector<std::vector<Chunk>> span_chunks(spans.size());
  progress.begin_step("hashing", tree.files.get_stream_size());
  // The hash of a whole file is the longest job, so it starts first.
  const auto run_job = [&](size_t job_index) -> Result<> {
    if (job_index > 0) {
      return hash_span(tree, spans[job_index - 1], progress).map([&](std::vector<Chunk> chunks) {
        span_chunks[job_index - 1] = std::move(chunks);
      });
    }
    if (!tree.file_hash) return {};
    return hash_single_file(tree, progress).map([&](const Digest& hash) { *tree.file_hash = hash; });
  };
  RANKCAST_RETURN_IF_ERROR(run_in_parallel(thread_count, spans.size() + 1, run_job));
  std::vector<Chunk> chunks;
  for (const std::vector<Chunk>& part : span_chunks) chunks.insert(chunks.end(), part.begin(), part.end());
  tree.chunks = ChunkTable(std::move(chunks));
  return {};
}

/// Returns a digest of the sizes and change times of the files. Fails if a size differs from its entry's.
Result<Digest> hash_file_statuses(const SourceTree& tree) {
  Sha256 hash;
  for (const TreeEntry& entry : tree.files.get_entries()) {
    if (!is_file_type(entry.type)) continue;
    const auto status = tree.file_system->get_status(tree.get_path(entry));
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status || (*status)->size_bytes != entry.range.size_bytes)
      return make_entry_change_error(entry.get_path());
    hash.add_bytes(as_byte_span(std::to_string((*status)->change_time_ns)));
  }
  return hash.finish_digest();
}

}  // namespace

ChunkTable::ChunkTable(std::vector<Chunk> chunks) : chunks_(std::move(chunks)) {
  sorted_hashes_.reserve(chunks_.size());
  for (const Chunk& chunk : chunks_) sorted_hashes_.emplace_back(chunk.hash, sorted_hashes_.size());
  std::ranges::sort(sorted_hashes_);
}

std::optional<size_t> ChunkTable::find_chunk(const ShortHash& hash) const {
  const auto entry = std::ranges::lower_bound(sorted_hashes_, std::pair(hash, 0U));
  if (entry == sorted_hashes_.end() || entry->first != hash) return std::nullopt;
  return entry->second;
}

std::span<const Chunk> ChunkTable::find_chunks(ByteRange range) const {
  const auto get_offset = [](const Chunk& chunk) { return chunk.range.offset; };
  return {std::ranges::upper_bound(chunks_, range.offset, {}, get_offset) - 1,
          std::ranges::lower_bound(chunks_, range.get_end(), {}, get_offset)};
}

EntryReader SourceTree::make_reader() const {
  return EntryReader(
      [this](const TreeEntry& entry) { return file_system->open_file(get_path(entry), OpenMode::kRead); });
}

Result<> SourceTree::read_verified_stream(EntryReader& reader, uint64_t stream_offset,
                                          MutableByteSpan destination) const {
  if (destination.empty()) return {};
  const ByteRange range{stream_offset, destination.size()};
  for (const Chunk& chunk : chunks.find_chunks(range)) {
    const TreeEntry& entry = files.get_piece_entry(files.find_piece(chunk.range.offset));
    const Result<ByteSpan> bytes =
        reader.read_range(entry, {chunk.range.offset - entry.range.offset, chunk.range.size_bytes});
    RANKCAST_RETURN_IF_ERROR(bytes);
    if (compute_short_hash(*bytes) != chunk.hash) return make_entry_change_error(get_path(entry).string());
    const ByteRange part = intersect_ranges(chunk.range, range);
    std::ranges::copy(bytes->subspan(part.offset - chunk.range.offset, part.size_bytes),
                      destination.subspan(part.offset - stream_offset).begin());
  }
  return {};
}

Result<SourceTree> read_source_tree(FileSystem& file_system, const std::filesystem::path& root,
                                    size_t thread_count, PackProgress& progress,
                                    std::span<const std::string> excluded_patterns) {
  const auto status = file_system.get_status(root);
  RANKCAST_RETURN_IF_ERROR(status);
  SourceTree tree{.file_system = &file_system, .root = root};
  if (*status && (*status)->is_regular_file) {
    tree.files.add_entry({.path = "file", .size_bytes = (*status)->size_bytes});
    tree.file_hash.emplace();
  } else {
    progress.begin_step("scanning", 0);
    Result<SourceListing> listing = list_source_directory(file_system, root, excluded_patterns);
    RANKCAST_RETURN_IF_ERROR(listing);
    tree.files = std::move(listing->files);
    tree.excluded_paths = std::move(listing->excluded_paths);
    tree.unmatched_patterns = std::move(listing->unmatched_patterns);
  }
  const Result<Digest> initial_statuses = hash_file_statuses(tree);
  RANKCAST_RETURN_IF_ERROR(initial_statuses);
  RANKCAST_RETURN_IF_ERROR(hash_source_tree(tree, thread_count, progress));
  if (hash_file_statuses(tree) != *initial_statuses) return make_entry_change_error(root.native());
  return tree;
}

}  // namespace rankcast
