// Of the components that list a file, one supplies it. The other contents wait in a reserved directory of the
// output, under their hashes, so that an uninstall can restore them without the network.
#pragma once

#include "update/scan/entry_content.hpp"
#include "update/state/version_records.hpp"

namespace rankcast {

inline constexpr std::string_view kOverriddenDirectoryName = ".rankcast-overridden";

/// Every method but the first blocks.
class OverriddenFileStore {
 public:
  OverriddenFileStore(FileSystem& file_system, const std::filesystem::path& output_path)
      : file_system_(file_system.confine_changes(output_path, {})),
        base_file_system_(&file_system),
        directory_(output_path / kOverriddenDirectoryName) {}

  [[nodiscard]] std::filesystem::path get_path(const EntryContent& content) const {
    return directory_ / format_hex(content.hash);
  }

  /// Does not read the file.
  [[nodiscard]] Result<bool> has_file(const EntryContent& content) const;

  // These two are durable. The caller of the second has checked that `source` has `content`.
  Result<> copy_file(const std::filesystem::path& source, const EntryContent& content);
  Result<> move_file(const std::filesystem::path& source, const EntryContent& content);

  /// Keeps the overridden files of the output's records, and the files of `staged_tables`. It ignores
  /// errors, which only cost space.
  void remove_unused_files(std::span<const FileTable* const> staged_tables);

 private:
  Result<> sync_directories();

  std::shared_ptr<FileSystem> file_system_;  ///< It follows no link.
  FileSystem* base_file_system_;
  std::filesystem::path directory_;
};

/// Copies `source` to the empty `destination`, and syncs it. Fails unless it has `content`. It blocks.
Result<> copy_file_data(FileSystem& file_system, const std::filesystem::path& source, File& destination,
                        const EntryContent& content);

}  // namespace rankcast
