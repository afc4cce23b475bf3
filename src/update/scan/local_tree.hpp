// What the output holds at the paths of an index.
#pragma once

#include "tree/entry_reader.hpp"
#include "tree/tree_index.hpp"
#include "update/scan/entry_content.hpp"
#include "update/scan/range_jobs.hpp"
#include "update/scan/volume_space.hpp"
#include "update/state/file_stamps.hpp"
#include "update/state/path_inspector.hpp"

namespace rankcast {

/// When a file is hashed. Unless that is the scan, it has a stamp for the content of the index.
enum class ReadTime : uint8_t { kScan, kDownload, kNever };

struct LocalEntry {
  std::optional<EntryType> type;  ///< No value if the path is missing.
  bool has_same_content = false;  ///< It equals the index's entry, except for the executable bit.
  bool can_change_mode = false;   ///< This process owns the file, and it has no other hard link.
  bool has_fixed_mode = false;    ///< See LocalTree::detect_fixed_modes().
  ReadTime read_time = ReadTime::kScan;
  PieceIndex first_piece_index = 0;
  uint64_t size_bytes = 0;  ///< 0 unless it is a file.
  FileTimes times;
  bool has_stable_times = false;  ///< See get_stable_times().

  [[nodiscard]] std::optional<FileTimes> get_verified_times() const {
    return has_stable_times ? std::optional(times) : std::nullopt;
  }
};

/// What a scan does with a file that has the content of the index according to its stamp.
enum class StampUse : uint8_t {
  kNone,   ///< The scan reads it.
  kDefer,  ///< LocalTree::verify_assumed_files() reads it, unless every file has a stamp.
  kTrust,  ///< It is never read. FileStamps::recent, if there are any, replace the other stamps.
};

class LocalTree {
 public:
  /// Runs in the background, concurrently.
  using MatchHandler = std::function<void(PieceIndex)>;

  /// `root` is the output: a directory or, for a single file, that file. It need not exist.
  LocalTree(FileSystem& file_system, LocalRoot root, const TreeIndex& index)
      : file_system_(&file_system),
        root_(std::move(root)),
        index_(&index),
        entries_(index.get_path_count()) {}

  /// Reads every file, and reports the pieces of TreeIndex::files that are at their positions. An unreadable
  /// piece counts as damaged, unless the cause is transient.
  void scan_entries(DiskTasks& tasks, MatchHandler handle_match, DiskTasks::Completion completion);

  /// Returns the piece hashes of the file at a path if it still has these times, or else none.
  using HashFinder = std::function<std::span<const ShortHash>(const std::string& path, const FileTimes&)>;

  /// Like the previous method, but it blocks, and reads only the files that `find_hashes` does not know.
  Result<> scan_entries(const HashFinder& find_hashes);

  /// Precedes the scan.
  void use_stamps(FileStamps stamps, StampUse use) {
    stamps_ = std::move(stamps);
    stamp_use_ = use;
  }

  /// Reads the files that the scan has deferred, while the disk is otherwise idle, and reports their matching
  /// pieces. has_wrong_assumption() is valid from `completion`.
  void verify_assumed_files(DiskTasks& tasks, MatchHandler handle_match, DiskTasks::Completion completion);
  [[nodiscard]] bool has_wrong_assumption() const { return has_wrong_assumption_; }

  /// Makes the scan fail for a file that this process may not read, which an update would replace.
  void require_read_access() { requires_read_access_ = true; }

  /// Marks each file that differs only in its executable bit, on a volume that cannot store that bit. It
  /// blocks, and creates a temporary file on each volume with such a difference.
  void detect_fixed_modes();

  /// Makes compute_changed_space() count the files that the commit writes in addition.
  void set_copied_files(std::vector<CopiedFile> files) { copied_files_ = std::move(files); }

  /// Returns the disk space for a new copy of each entry that differs, for each volume. It blocks.
  [[nodiscard]] std::vector<VolumeSpace> compute_changed_space() const;

  /// Makes an update write the entry again.
  void invalidate_entry(size_t path_index) { entries_[path_index].has_same_content = false; }

  [[nodiscard]] FileSystem& get_file_system() const { return *file_system_; }
  [[nodiscard]] const LocalRoot& get_root() const { return root_; }
  [[nodiscard]] const std::filesystem::path& get_root_path() const { return root_.path; }
  [[nodiscard]] const TreeIndex& get_index() const { return *index_; }
  [[nodiscard]] const LocalEntry& get_entry(size_t path_index) const { return entries_[path_index]; }

  /// The pieces of a local file depend on its own size.
  [[nodiscard]] std::vector<LocalRange> list_pieces() const;
  [[nodiscard]] const ShortHash& get_piece_hash(const LocalRange& piece) const {
    return piece_hashes_[get_piece_index(piece)];
  }
  [[nodiscard]] std::span<const ShortHash> get_piece_hashes(size_t path_index) const {
    const LocalEntry& entry = entries_[path_index];
    return std::span(piece_hashes_).subspan(entry.first_piece_index, count_pieces(entry.size_bytes));
  }
  [[nodiscard]] Result<std::shared_ptr<File>> open_file(size_t path_index) const {
    return open_entry(index_->get_path_entry(path_index));
  }
  [[nodiscard]] EntryReader make_reader() const {
    return EntryReader(std::bind_front(&LocalTree::open_entry, this));
  }

 private:
  [[nodiscard]] size_t get_piece_index(const LocalRange& piece) const {
    return entries_[piece.path_index].first_piece_index + (piece.range.offset / kPieceBytes);
  }
  using HashHandler = std::function<void(const LocalRange& piece, const ShortHash& hash)>;

  [[nodiscard]] Result<std::shared_ptr<File>> open_entry(const TreeEntry& entry) const;
  [[nodiscard]] std::vector<LocalRange> list_paths() const;
  [[nodiscard]] std::vector<LocalRange> list_pieces(ReadTime read_time) const;
  void allocate_piece_hashes();
  Result<> inspect_entries(std::span<const LocalRange> paths);
  [[nodiscard]] ReadTime select_read_time(size_t path_index) const;
  void assume_stamped_files(const MatchHandler& handle_match);
  void read_pieces(DiskTasks& tasks, ReadTime read_time, HashHandler handle_hash,
                   DiskTasks::Completion completion);

  /// The hash of an unreadable piece is zero.
  Result<> hash_pieces(const HashHandler& handle_hash, std::span<const LocalRange> pieces) const;
  void record_piece_hash(const MatchHandler& handle_match, const LocalRange& piece, const ShortHash& hash);
  void compare_files();

  FileSystem* file_system_;
  LocalRoot root_;
  const TreeIndex* index_;
  std::vector<LocalEntry> entries_;
  std::vector<ShortHash> piece_hashes_;
  std::vector<CopiedFile> copied_files_;
  FileStamps stamps_;
  StampUse stamp_use_ = StampUse::kNone;
  std::atomic<bool> has_wrong_assumption_ = false;
  bool requires_read_access_ = false;
};

}  // namespace rankcast
