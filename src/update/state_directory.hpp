// The directory OUTPUT.rankcast, which holds the lock, the staged files and the list of the installed paths.
// Every method that is not inline blocks.
#pragma once

#include "tree/tree_index.hpp"
#include "update/mount_points.hpp"

namespace rankcast {

/// The staging directory in each mount point under the output.
inline constexpr std::string_view kVolumeStagingName = ".rankcast-staging";

/// Omits the paths that `files` has. Returns an empty list if `bytes` are damaged.
std::vector<std::string> parse_path_list(ByteSpan bytes, const FileTable& files = {});

inline std::filesystem::path remove_trailing_separator(const std::filesystem::path& path) {
  return path.has_filename() ? path : path.parent_path();
}

class StateDirectory {
 public:
  /// Creates and locks the directory. If the output is a mount point or its parent is not writable, the
  /// directory is OUTPUT/.rankcast.
  static Result<StateDirectory> open(FileSystem& file_system, const std::filesystem::path& output_path);

  /// A first installation is built here, and then renamed to the output.
  [[nodiscard]] std::filesystem::path get_provisional_root() const { return path_ / "root"; }
  [[nodiscard]] std::filesystem::path get_staging_directory(std::string_view volume) const;

  /// The name depends on the entry's path, size and type.
  [[nodiscard]] static std::string get_staged_name(const TreeEntry& entry);
  [[nodiscard]] std::filesystem::path get_staged_path(const TreeEntry& entry,
                                                      const MountPoints& mount_points) const {
    return get_staging_directory(mount_points.find_volume(entry.directory)) / get_staged_name(entry);
  }

  /// The list has each path that a release may have created in the output. The result omits those of `files`.
  [[nodiscard]] Result<std::vector<std::string>> read_installed_paths(const FileTable& files) const;
  [[nodiscard]] Result<> write_installed_paths(const FileTable& files,
                                               std::span<const std::string> other_paths) const;

  /// The encoded index of the installed version is only a cache. Reading it needs no lock.
  static Bytes read_installed_index(FileSystem& file_system, const std::filesystem::path& output_path);
  void write_installed_index(const TreeIndex& index) const;

  /// These need no lock, and also serve an output that is a single file. Outputs with one parent directory
  /// share the second.
  static std::filesystem::path get_preload_directory(FileSystem& file_system,
                                                     const std::filesystem::path& output_path);
  static std::filesystem::path get_channel_directory(FileSystem& file_system,
                                                     const std::filesystem::path& output_path);

  void remove_staged_data(const MountPoints& mount_points) const;

  /// Removes the directory unless it has staged data or installed paths.
  void remove_if_empty(const MountPoints& mount_points) const;

 private:
  StateDirectory(FileSystem& file_system, std::filesystem::path output_path, std::filesystem::path path,
                 std::shared_ptr<File> lock_file)
      : file_system_(&file_system),
        output_path_(std::move(output_path)),
        path_(std::move(path)),
        lock_file_(std::move(lock_file)) {}

  void remove_recursively(const std::filesystem::path& path) const;

  FileSystem* file_system_;
  std::filesystem::path output_path_;
  std::filesystem::path path_;
  std::shared_ptr<File> lock_file_;
};

}  // namespace rankcast
