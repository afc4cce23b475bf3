// The FileSystem of the operating system. All errors are ErrorCode::kIo.
#pragma once

#include "base/file_system.hpp"
#include "io/path_pinner.hpp"

namespace rankcast {

/// Whether a sync fails if the file system does not implement it, or if the directory is not readable.
/// A sync that is implemented and fails is always an error.
enum class SyncSupport : uint8_t { kRequired, kOptional };

class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(SyncSupport sync_support = SyncSupport::kRequired) : sync_support_(sync_support) {}

  std::shared_ptr<FileSystem> confine_changes(
      const std::filesystem::path& root, const std::set<std::string, std::less<>>& followed_links) override;
  Result<std::shared_ptr<File>> open_file(const std::filesystem::path& path, OpenMode mode) override;
  Result<std::shared_ptr<File>> open_replacement_file(const std::filesystem::path& path, OpenMode mode,
                                                      const std::filesystem::path& destination) override;
  Result<std::string> read_text_file(const std::filesystem::path& path) override;
  Result<std::optional<FileStatus>> get_status(const std::filesystem::path& path) override;
  Result<std::optional<FileStatus>> get_link_status(const std::filesystem::path& path) override;
  Result<std::optional<FileStatus>> get_uncached_link_status(const std::filesystem::path& path) override;
  std::optional<int64_t> get_birth_time_ns(const std::filesystem::path& path) override;
  Result<std::string> read_link(const std::filesystem::path& path) override;
  Result<> create_link(const std::filesystem::path& path, const std::string& target) override;
  bool create_hard_link(const std::filesystem::path& source,
                        const std::filesystem::path& destination) override;
  bool is_mount_point(const std::filesystem::path& path) override;
  bool is_directory_writable(const std::filesystem::path& directory) override;
  DirectoryTraits get_directory_traits(const std::filesystem::path& directory) override;
  VolumeTraits get_volume_traits(const std::filesystem::path& directory) override;
  void restrict_directory_access(const std::filesystem::path& directory,
                                 const std::filesystem::path& reference) override;
  std::optional<int64_t> get_clock_time_ns() override;
  std::string get_process_token() override;
  bool is_process_running(std::string_view token) override;
  std::optional<uint64_t> get_free_space(const std::filesystem::path& directory) override;
  Result<std::vector<std::string>> list_directory(const std::filesystem::path& path) override;
  Result<> create_directories(const std::filesystem::path& path) override;
  Result<> rename_file(const std::filesystem::path& source,
                       const std::filesystem::path& destination) override;
  Result<bool> rename_without_replacing(const std::filesystem::path& source,
                                        const std::filesystem::path& destination) override;
  Result<bool> move_private_entry(const std::filesystem::path& source,
                                  const std::filesystem::path& destination) override;
  Result<> remove_empty_directory(const std::filesystem::path& path) override;
  Result<> remove_file(const std::filesystem::path& path) override;
  Result<> run_concurrently(std::span<const Operation> operations) override;
  std::vector<Result<>> remove_files(std::span<const std::filesystem::path> paths) override;
  Result<> sync_directory(const std::filesystem::path& path) override;
  Result<> sync_paths(size_t path_count, const PathGetter& get_path) override;

 private:
  SyncSupport sync_support_;
  PathPinner pinner_;
};

/// Reads a whole file or pipe, such as a key or a configuration file. Fails above `max_size_bytes`.
Result<std::string> read_text_file(const std::filesystem::path& path,
                                   size_t max_size_bytes = kMaxTextFileBytes);

/// Writes `text` durably to a new file with the given permissions. Fails if `path` exists.
Result<> create_text_file(const std::filesystem::path& path, std::string_view text,
                          std::filesystem::perms permissions);

}  // namespace rankcast
