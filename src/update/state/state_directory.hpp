// The directory OUTPUT.rankcast: its location, its lock and its layout; see docs/installation.md.
// Every function that is not inline blocks.
#pragma once

#include "tree/tree_index.hpp"
#include "update/state/state_lock.hpp"

namespace rankcast {

inline constexpr std::string_view kPreloadDirectoryName = "preload";
inline constexpr std::string_view kSpoolFileName = "spool";  ///< See DeltaSpool.
inline constexpr std::string_view kChannelDirectorySuffix = ".rankcast-channels";

/// This file is in the root of a directory while it holds parts of two versions.
inline constexpr std::string_view kUpdateMarkerName = ".rankcast-updating";

/// The hash of the version's name follows it.
inline constexpr std::string_view kPartialDownloadPrefix = "partial-";

/// State format 1 has this list of paths without hashes. Its cached index then serves as the record.
inline constexpr std::string_view kFormat1PathListName = "installed";

inline std::filesystem::path remove_trailing_separator(const std::filesystem::path& path) {
  return path.has_filename() ? path : path.parent_path();
}

/// The temporary entries of one directory. In the output, their names have a reserved prefix.
struct StagingLocation {
  std::filesystem::path directory;
  std::string_view name_prefix;

  /// The entries are in subdirectories, by the hexadecimal digits that end their names.
  bool is_sharded = false;

  [[nodiscard]] std::filesystem::path get_path(std::string_view name) const;

  /// Returns `directory`, and then each shard.
  [[nodiscard]] std::vector<std::filesystem::path> list_directories() const;
};

/// Starts the name of a shard. Earlier releases displace such an entry, and so delete no backup in it.
inline constexpr std::string_view kShardPrefix = "old-shard-";

inline constexpr std::string_view kOutputStagingPrefix = ".rankcast-staging-";

inline StagingLocation get_output_location(const std::filesystem::path& directory) {
  return {directory, kOutputStagingPrefix};
}

/// Returns no name if `path` is missing or not a directory.
Result<std::vector<std::string>> list_optional_directory(FileSystem& file_system,
                                                         const std::filesystem::path& path);

/// Follows no link.
Result<> remove_recursively(FileSystem& file_system, const std::filesystem::path& path);

/// Returns whether `path` is a link whose target is missing, as it is while its disk is not mounted.
bool is_dangling_link(FileSystem& file_system, const std::filesystem::path& path);

/// Refuses a dangling link, because the state directory and the staged files belong beside its target.
Result<> check_output_link(FileSystem& file_system, const std::filesystem::path& output_path);

class StateDirectory {
 public:
  /// Creates and locks the directory.
  static Result<StateDirectory> open(FileSystem& file_system, const std::filesystem::path& output_path);

  /// Like open(), for the directory at `path`.
  static Result<StateDirectory> open_path(FileSystem& file_system, const std::filesystem::path& output_path,
                                          const std::filesystem::path& path);

  /// Creates the directory, and takes the lock that a preload holds. It does not exclude an installation.
  static Result<std::shared_ptr<StateLock>> lock_preload(FileSystem& file_system,
                                                         const std::filesystem::path& output_path);

  /// Takes the lock for changing the files of the preload. Unlike that of lock_preload(), a preload releases
  /// it while it waits for the release. Like the next function, it returns nullptr if the output has no
  /// preload, or if the disk is too full for the file of the lock.
  static Result<std::shared_ptr<StateLock>> lock_preload_files(FileSystem& file_system,
                                                               const std::filesystem::path& output_path);

  /// Like lock_preload(), for `discard`.
  static Result<std::shared_ptr<StateLock>> lock_existing_preload(FileSystem& file_system,
                                                                  const std::filesystem::path& output_path);

  /// Takes one of the locks of the fetches that wait to update a directory. They exclude only `discard`, so
  /// the result is nullptr after a failure, and if the output has neither a directory nor a state directory.
  static std::shared_ptr<StateLock> lock_waiting_fetch(FileSystem& file_system,
                                                       const std::filesystem::path& output_path);

  /// Fails if a fetch holds a lock of lock_waiting_fetch(), and otherwise removes the files of these locks.
  static Result<> remove_wait_locks(FileSystem& file_system, const std::filesystem::path& output_path);

  /// The directory is OUTPUT/.rankcast if the output is a mount point, or if the process can neither create
  /// nor write OUTPUT.rankcast.
  static std::filesystem::path find_path(FileSystem& file_system, const std::filesystem::path& output_path);

  /// Like find_path(), but fails after an I/O error, for which that returns OUTPUT.rankcast.
  static Result<std::filesystem::path> find_checked_path(FileSystem& file_system,
                                                         const std::filesystem::path& output_path);

  [[nodiscard]] FileSystem& get_file_system() const { return *file_system_; }
  [[nodiscard]] const std::filesystem::path& get_output_path() const { return output_path_; }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

  /// A first installation is built here, and then renamed to the output.
  [[nodiscard]] std::filesystem::path get_provisional_root() const { return path_ / "root"; }

  /// These need no lock, and also serve an output that is a single file.
  static std::filesystem::path get_preload_directory(FileSystem& file_system,
                                                     const std::filesystem::path& output_path);

  /// Returns every directory in which a fetch can have saved channel records. It saves them in the first.
  static std::vector<std::filesystem::path> list_channel_directories(
      FileSystem& file_system, const std::filesystem::path& output_path);

  /// Removes the directory if it holds only the lock.
  void remove_if_empty() const;

 private:
  StateDirectory(FileSystem& file_system, std::filesystem::path output_path, std::filesystem::path path,
                 std::shared_ptr<StateLock> lock)
      : file_system_(&file_system),
        output_path_(std::move(output_path)),
        path_(std::move(path)),
        lock_(std::move(lock)) {}

  FileSystem* file_system_;
  std::filesystem::path output_path_;
  std::filesystem::path path_;
  std::shared_ptr<StateLock> lock_;
};

/// See PartialDownload.
std::vector<std::filesystem::path> list_partial_download_paths(const StateDirectory& state);

/// Removes those records, but not their files. It ignores errors.
void remove_partial_downloads(const StateDirectory& state);

}  // namespace rankcast
