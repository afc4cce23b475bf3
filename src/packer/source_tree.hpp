// The directory or file that a publisher packs.
#pragma once

#include "packer/work_pool.hpp"
#include "tree/chunk.hpp"
#include "tree/entry_reader.hpp"

namespace rankcast {

/// The chunks of a stream, in order, with a lookup by hash.
class ChunkTable {
 public:
  ChunkTable() = default;
  explicit ChunkTable(std::vector<Chunk> chunks);

  [[nodiscard]] std::span<const Chunk> get_chunks() const { return chunks_; }

  /// Returns the index of the first chunk with `hash`.
  [[nodiscard]] std::optional<size_t> find_chunk(const ShortHash& hash) const;

  /// Returns the chunks that overlap `range`.
  [[nodiscard]] std::span<const Chunk> find_chunks(ByteRange range) const;

 private:
  std::vector<Chunk> chunks_;
  std::vector<std::pair<ShortHash, uint32_t>> sorted_hashes_;
};

/// Fills the destination from an offset of a stream. It is thread-safe.
using StreamReader = std::function<Result<>(uint64_t stream_offset, MutableByteSpan destination)>;

struct SourceTree {
  FileSystem* file_system = nullptr;
  std::filesystem::path root;
  FileTable files;
  ChunkTable chunks;
  std::optional<Digest> file_hash;  ///< Set if `root` is a file.
  std::vector<std::string> excluded_paths;
  std::vector<std::string> unmatched_patterns;

  [[nodiscard]] std::filesystem::path get_path(const TreeEntry& entry) const {
    return file_hash ? root : root / entry.get_path();
  }
  [[nodiscard]] EntryReader make_reader() const;

  /// Fills `destination` from `stream_offset`. Fails if a chunk that it overlaps has changed since the
  /// hashing.
  Result<> read_verified_stream(EntryReader& reader, uint64_t stream_offset,
                                MutableByteSpan destination) const;
};

/// Reads all of `root`. A path that some client could not install is an ErrorCode::kInvalidArgument.
Result<SourceTree> read_source_tree(FileSystem& file_system, const std::filesystem::path& root,
                                    size_t thread_count, PackProgress& progress,
                                    std::span<const std::string> excluded_patterns = {});

}  // namespace rankcast
