// What the output holds at the paths of an index. Nothing here follows a symbolic link under the root.
#pragma once

#include "tree/entry_reader.hpp"
#include "tree/tree_index.hpp"
#include "update/range_jobs.hpp"

namespace rankcast {

/// This file is in the root of a directory while it holds parts of two versions.
inline constexpr std::string_view kUpdateMarkerName = ".rankcast-updating";

inline bool has_update_marker(FileSystem& file_system, const std::filesystem::path& root) {
  return file_system.get_link_status(root / kUpdateMarkerName).value_or(std::nullopt).has_value();
}

/// Looks up paths under a directory. It blocks, and assumes that no directory is replaced while it exists.
class PathInspector {
 public:
  PathInspector(FileSystem& file_system, std::filesystem::path root)
      : file_system_(&file_system), root_(std::move(root)) {}

  /// Returns nullopt if `path` is missing, or if one of its ancestors is not a directory.
  Result<std::optional<FileStatus>> get_status(std::string_view path);

 private:
  FileSystem* file_system_;
  std::filesystem::path root_;
  std::string checked_directory_;
};

struct LocalEntry {
  std::optional<EntryType> type;  ///< No value if the path is missing.
  bool has_same_content = false;  ///< It equals the index's entry, except for the executable bit.
  bool has_other_links = false;
  PieceIndex first_piece_index = 0;
  uint64_t size_bytes = 0;  ///< 0 unless it is a file.
  int64_t change_time_ns = 0;
  uint64_t inode_number = 0;
};

class LocalTree {
 public:
  /// Runs in the background, concurrently.
  using MatchHandler = std::function<void(PieceIndex)>;

  /// `root` is the output: a directory or, for a single file, that file. It need not exist.
  LocalTree(FileSystem& file_system, std::filesystem::path root, const TreeIndex& index)
      : file_system_(&file_system),
        root_(std::move(root)),
        index_(&index),
        entries_(index.get_path_count()) {}

  /// Reads every file, and reports the pieces of TreeIndex::files that are at their positions. An unreadable
  /// piece counts as damaged.
  void scan_entries(DiskTasks& tasks, MatchHandler handle_match, DiskTasks::Completion completion);

  /// Clears `has_same_content` of each file that has the wrong mode and several hard links, so that an update
  /// replaces it. A mode change in place would apply to all of its links.
  void invalidate_hard_linked_files();

  /// Fails if an entry of TreeIndex::files with `has_same_content` has changed since scan_entries(). The root
  /// must be a directory.
  [[nodiscard]] Result<> check_kept_entries() const;

  /// Returns an unscanned tree of the same output.
  [[nodiscard]] LocalTree copy_with_index(const TreeIndex& index) const {
    return {*file_system_, root_, index};
  }

  [[nodiscard]] FileSystem& get_file_system() const { return *file_system_; }
  [[nodiscard]] const std::filesystem::path& get_root_path() const { return root_; }
  [[nodiscard]] const TreeIndex& get_index() const { return *index_; }
  [[nodiscard]] const LocalEntry& get_entry(size_t path_index) const { return entries_[path_index]; }

  /// The pieces of a local file depend on its own size.
  [[nodiscard]] std::vector<LocalRange> list_pieces() const;
  [[nodiscard]] const ShortHash& get_piece_hash(const LocalRange& piece) const {
    return piece_hashes_[get_piece_index(piece)];
  }
  [[nodiscard]] EntryReader make_reader() const;

 private:
  [[nodiscard]] size_t get_piece_index(const LocalRange& piece) const {
    return entries_[piece.path_index].first_piece_index + (piece.range.offset / kPieceBytes);
  }
  Result<> inspect_entries(std::span<const LocalRange> paths);
  Result<> hash_pieces(const MatchHandler& handle_match, std::span<const LocalRange> pieces);
  void compare_files();

  FileSystem* file_system_;
  std::filesystem::path root_;
  const TreeIndex* index_;
  std::vector<LocalEntry> entries_;
  std::vector<ShortHash> piece_hashes_;
};

}  // namespace rankcast
