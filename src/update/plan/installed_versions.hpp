// The records of an output, as the update to one version sees them. Every function blocks.
#pragma once

#include "update/plan/shared_paths.hpp"

namespace rankcast {

struct InstalledVersions {
  Provenance provenance;  ///< Of the new version, with the names of `replaced`.
  std::vector<VersionRecord> replaced;
  std::vector<VersionRecord> others;

  /// The interrupted updates and the leftovers of the same component, of which the output can have entries.
  std::vector<VersionRecord> interrupted;
  PathList leftover_directories;  ///< Of such versions of any component.
  PathList format1_links;         ///< See find_format1_links(). It is empty without the update marker.
};

/// Releases before 0.5.0 have not recorded which of the names is that of the installed version.
std::string format_version_names(const Provenance& provenance);

/// Returns whether one of `records` lists `path`.
bool is_path_listed(std::span<const VersionRecord> records, std::string_view path);

bool lists_content(const VersionRecord& record, std::string_view path, const EntryContent& content);

/// `provenance` and `index` are those of the new version. It needs no lock.
Result<InstalledVersions> read_installed_versions(FileSystem& file_system,
                                                  const std::filesystem::path& output_path,
                                                  const Provenance& provenance, const TreeIndex& index);

/// Returns `output_path` with the installed directories that are links now, and with the overridden files of
/// `index`. A retired directory counts if `index` lists it again.
Result<LocalRoot> find_local_root(FileSystem& file_system, const std::filesystem::path& output_path,
                                  const InstalledVersions& installed, const TreeIndex& index);

/// For a reader that does not lock the output. Without readable records, no link counts as a moved directory.
LocalRoot read_local_root(FileSystem& file_system, const std::filesystem::path& output_path,
                          const Provenance& provenance, const TreeIndex& index);

/// Returns the files of `records` that another one overrides with other content.
Result<std::vector<ListedEntry>> list_overridden_files(FileSystem& file_system,
                                                       const std::filesystem::path& output_path,
                                                       std::span<const VersionRecord> records);

/// Returns the directories of `files` that are mount points.
std::vector<std::string> list_mount_points(FileSystem& file_system, const std::filesystem::path& output_path,
                                           const FileTable& files);

/// Fails if a recorded mount point of any version is now an empty directory of its parent's volume.
/// Its disk would later bring the old files back.
Result<> check_recorded_mount_points(FileSystem& file_system, const std::filesystem::path& output_path,
                                     const InstalledVersions& installed);

/// For an output with the update marker. Fails with ErrorCode::kConflict if the interrupted update is one of
/// another component and `index` lacks one of its paths, because the installation would remove the marker
/// without a repair.
Result<> check_mixed_versions(const StateDirectory& state, const InstalledVersions& installed,
                              const TreeIndex& index);

}  // namespace rankcast
