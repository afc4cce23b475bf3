// What every client reads of a version: its entries, and the deltas that lead to it.
#pragma once

#include "tree/file_table.hpp"
#include "tree/frame.hpp"

namespace rankcast {

/// A piece of a file at the output.
struct LocalPiece {
  uint32_t path_index = 0;    ///< See TreeIndex::get_path_entry().
  uint32_t piece_number = 0;  ///< Counts from the start of the file.
};

/// A frame that turns the concatenation of its source pieces into that of its target pieces.
struct DeltaSegment {
  ByteRange frame;
  std::vector<PieceIndex> target_pieces;  ///< Ascending.
  std::vector<LocalPiece> source_pieces;
  ShortHash source_hash{};  ///< combine_hashes() of `source_pieces`.

  /// Ascending pieces of the new version, which follow `source_pieces` in the source. Segments without such
  /// pieces produce them.
  std::vector<PieceIndex> new_source_pieces;
};

struct TreeIndex {
  FileTable files;

  /// The paths that recent versions have listed and this one does not, as the last of them had them.
  FileTable retired_files;

  /// Set if the version is a single file and not a directory. `files` then has one entry.
  std::optional<Digest> file_hash;

  ByteRange layout_frame;
  std::vector<DeltaSegment> delta_segments;

  /// A path index numbers the entries of `files`, followed by those of `retired_files`.
  [[nodiscard]] size_t get_path_count() const {
    return files.get_entries().size() + retired_files.get_entries().size();
  }
  [[nodiscard]] const TreeEntry& get_path_entry(size_t path_index) const;
  [[nodiscard]] std::optional<size_t> find_path(std::string_view path) const;
};

/// Describes the files of a version, whereas its manifest describes the packed content.
struct TreeSummary {
  uint64_t size_bytes = 0;
  size_t entry_count = 0;
  std::optional<Digest> file_hash;
};

inline TreeSummary summarize_tree(const FileTable& files, const std::optional<Digest>& file_hash) {
  return {files.get_stream_size(), files.get_entries().size(), file_hash};
}

void write_tree_index(const TreeIndex& index, const BlockHandler& handle_block);
Bytes encode_tree_index(const TreeIndex& index);

/// Also checks that the parent of each entry of `files` is a directory, so that no path leads through a link.
Result<TreeIndex> parse_tree_index(ByteSpan bytes);

}  // namespace rankcast
