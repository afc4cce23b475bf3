// The entries of a directory tree. Its *stream* is the concatenation of its files, in the order of their
// paths. Each file is divided into *pieces*, which are the unit of verification.
#pragma once

#include <memory_resource>

#include "base/file_system.hpp"
#include "tree/block_writer.hpp"
#include "tree/byte_range.hpp"
#include "tree/short_hash.hpp"

namespace rankcast {

inline constexpr size_t kPieceBytes = size_t{1} << 20;
inline constexpr size_t kMaxEntryPathBytes = 1024;
inline constexpr size_t kMaxEntryCount = 2'000'000;

/// The client's own files in the root of an installation start with it.
inline constexpr std::string_view kReservedPathPrefix = ".rankcast";

/// A table never has kSpecial, which stands for devices, sockets and pipes.
enum class EntryType : uint8_t { kFile, kExecutable, kDirectory, kLink, kSpecial };

constexpr bool is_file_type(std::optional<EntryType> type) {
  return type == EntryType::kFile || type == EntryType::kExecutable;
}

EntryType get_entry_type(const FileStatus& status);

/// Numbers the pieces of all files of a table.
using PieceIndex = uint32_t;

constexpr size_t count_pieces(uint64_t size_bytes) { return (size_bytes + kPieceBytes - 1) / kPieceBytes; }

/// Returns the range in its file of the piece with `piece_number`, which counts from the start of that file.
inline ByteRange get_file_piece_range(uint64_t file_size_bytes, size_t piece_number) {
  return intersect_ranges({uint64_t{piece_number} * kPieceBytes, kPieceBytes}, {0, file_size_bytes});
}

/// The input of FileTable::add_entry().
struct EntryDescription {
  std::string path;  ///< Relative to the root, with '/' between its components.
  EntryType type = EntryType::kFile;
  uint8_t retired_version_count = 0;  ///< See TreeIndex::retired_files.
  uint64_t size_bytes = 0;
  std::string link_target;
};

/// Its table owns the text. Adjacent entries share their directory, which halves the memory of a large table.
struct TreeEntry {
  std::string_view directory;  ///< Empty in the root.
  const char* name = "";
  const char* link_target = "";
  EntryType type = EntryType::kFile;
  uint8_t retired_version_count = 0;
  PieceIndex first_piece_index = 0;
  ByteRange range;  ///< In the stream.

  [[nodiscard]] std::string get_path() const;
};

/// Returns whether `path` stays inside the root, unless it passes through a link, and is not reserved.
bool is_valid_entry_path(std::string_view path);

/// Returns an empty string for an entry of the root.
std::string_view get_parent_path(std::string_view path);

class FileTable {
 public:
  struct Piece {
    uint64_t offset = 0;  ///< In the stream.
    uint32_t entry_index = 0;
  };

  /// Entries must be added in ascending order of their paths. The hashes of the new pieces are zero.
  void add_entry(const EntryDescription& description);
  void reserve_entries(size_t entry_count, size_t piece_count);

  [[nodiscard]] const std::vector<TreeEntry>& get_entries() const { return entries_; }
  [[nodiscard]] uint64_t get_stream_size() const {
    return entries_.empty() ? 0 : entries_.back().range.get_end();
  }
  [[nodiscard]] size_t get_entry_index(const TreeEntry& entry) const { return &entry - entries_.data(); }
  [[nodiscard]] std::optional<size_t> find_entry(std::string_view path) const;

  [[nodiscard]] PieceIndex get_piece_count() const { return pieces_.size(); }
  [[nodiscard]] ByteRange get_piece_range(PieceIndex index) const;
  [[nodiscard]] const TreeEntry& get_piece_entry(PieceIndex index) const {
    return entries_[pieces_[index].entry_index];
  }

  /// `offset` must be inside the stream.
  [[nodiscard]] PieceIndex find_piece(uint64_t offset) const;

  [[nodiscard]] std::span<const ShortHash> get_piece_hashes() const { return piece_hashes_; }
  [[nodiscard]] std::span<const ShortHash> get_piece_hashes(const TreeEntry& entry) const {
    return get_piece_hashes().subspan(entry.first_piece_index, count_pieces(entry.range.size_bytes));
  }
  void set_piece_hash(PieceIndex index, const ShortHash& hash) { piece_hashes_[index] = hash; }

 private:
  /// Returns a copy that ends with a null character.
  const char* store_text(std::string_view text);

  /// Copies of the table share it.
  std::shared_ptr<std::pmr::monotonic_buffer_resource> text_memory_ =
      std::make_shared<std::pmr::monotonic_buffer_resource>();
  std::vector<TreeEntry> entries_;
  std::vector<Piece> pieces_;
  std::vector<ShortHash> piece_hashes_;
};

void write_file_table(BlockWriter& blocks, const FileTable& table);

/// Checks that the paths are valid and ascending. A failure invalidates `reader`.
FileTable read_file_table(ByteReader& reader);

}  // namespace rankcast
