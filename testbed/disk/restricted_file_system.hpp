// Gives another file system the restrictions of FAT, fscrypt or a union mount, and runs a hook before each
// call.
#pragma once

#include "base/file_system.hpp"

namespace rankcast::testbed {

struct FileSystemRestrictions {
  bool ignores_case = false;  ///< For ASCII letters. An entry keeps the spelling of its creation.
  bool refuses_links = false;
  bool refuses_non_ascii_names = false;
  std::optional<bool> fixed_executable_bit;
  VolumeTraits volume_traits;
  bool refuses_renames_between_directories = false;
  std::optional<std::filesystem::path> isolated_directory;  ///< No rename enters or leaves its tree.
};

/// Paths must be absolute. It must outlive its files.
class RestrictedFileSystem final : public FileSystem {
 public:
  /// Gets the path of the call, or both paths of a rename. An error fails the call.
  using Hook = std::function<Result<>(const std::filesystem::path&, const std::filesystem::path&)>;

  explicit RestrictedFileSystem(FileSystem& base) : base_(&base) {}

  Result<std::shared_ptr<File>> open_file(const std::filesystem::path& path, OpenMode mode) override;
  Result<std::optional<FileStatus>> get_status(const std::filesystem::path& path) override;
  Result<std::optional<FileStatus>> get_link_status(const std::filesystem::path& path) override;
  Result<std::string> read_link(const std::filesystem::path& path) override;
  Result<> create_link(const std::filesystem::path& path, const std::string& target) override;
  DirectoryTraits get_directory_traits(const std::filesystem::path& /*directory*/) override {
    return {.has_predictable_renames =
                !restrictions.isolated_directory && !restrictions.refuses_renames_between_directories};
  }
  VolumeTraits get_volume_traits(const std::filesystem::path& /*directory*/) override {
    return restrictions.volume_traits;
  }
  std::optional<uint64_t> get_free_space(const std::filesystem::path& directory) override;
  Result<std::vector<std::string>> list_directory(const std::filesystem::path& directory) override;
  Result<> create_directories(const std::filesystem::path& directory) override;
  Result<> rename_file(const std::filesystem::path& source,
                       const std::filesystem::path& destination) override;
  Result<bool> rename_without_replacing(const std::filesystem::path& source,
                                        const std::filesystem::path& destination) override;
  Result<> remove_empty_directory(const std::filesystem::path& directory) override;
  Result<> remove_file(const std::filesystem::path& path) override;
  Result<> sync_directory(const std::filesystem::path& directory) override;

  /// Returns the spelling of `path` in the base.
  [[nodiscard]] std::filesystem::path resolve_path(const std::filesystem::path& path) const;

  FileSystemRestrictions restrictions;
  Hook hook;

 private:
  class RestrictedFile;

  /// Runs the hook, and returns the spelling of `path`.
  Result<std::filesystem::path> start_call(const std::filesystem::path& path);
  [[nodiscard]] Result<> check_new_name(const std::filesystem::path& path) const;
  Result<> start_rename(const std::filesystem::path& source, const std::filesystem::path& destination);
  [[nodiscard]] FileStatus restrict_status(FileStatus status) const;

  FileSystem* base_;
};

/// Converts ASCII letters to lower case.
std::string fold_ascii_case(std::string text);

}  // namespace rankcast::testbed
