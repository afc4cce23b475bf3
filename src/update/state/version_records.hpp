// What each version has installed in an output. Only these records entitle an update to delete a path.
// Every function but the parser blocks.
#pragma once

#include "update/state/path_inspector.hpp"
#include "update/state/provenance.hpp"
#include "update/state/state_directory.hpp"

namespace rankcast {

/// A copy of the records in the root of the output, so that a copy of the output has them too. It exists
/// while a version with a statement is installed.
inline constexpr std::string_view kPortableRecordsName = ".rankcast-components";

struct VersionRecord {
  Provenance provenance;
  FileTable files;

  /// The directories that earlier versions have listed, and this one does not. One stays while it has other
  /// files, so the player can move it at any later time.
  PathList retired_directories;
};

struct OutputRecords {
  std::vector<VersionRecord> installed;  ///< With the latest installation first.

  /// Versions that are no longer installed. They supply no path, but the output can still have their files
  /// and the links to their moved directories.
  std::vector<VersionRecord> leftovers;

  bool is_saved = true;  ///< Otherwise reconcile_records() has derived them from the output's files.
};

/// Returns no record if `fields` are malformed.
std::vector<VersionRecord> parse_version_records(ByteSpan fields);

void add_directory_paths(PathList& paths, const FileTable& files);

/// It needs no lock.
Result<OutputRecords> read_output_records(FileSystem& file_system, const std::filesystem::path& output_path);

/// Returns OutputRecords::installed.
Result<std::vector<VersionRecord>> read_version_records(FileSystem& file_system,
                                                        const std::filesystem::path& output_path);

/// Precedes a change of the output, after which its files no longer show what a restored backup has had.
/// Each record of an earlier release with the files of one of `identified_versions` gets its name and
/// statement.
Result<> save_reconciled_records(const StateDirectory& state,
                                 std::span<const Provenance> identified_versions = {});

Result<> add_leftover_records(const StateDirectory& state, std::span<const VersionRecord> leftovers);

/// Durably replaces the records that the version with `provenance` replaces, and caches `index`. If that is
/// null, it only removes them. A repeated call has no further effect.
Result<> write_version_record(const StateDirectory& state, const Provenance& provenance,
                              const TreeIndex* index);

/// The version whose interrupted commit neither completes nor rolls back.
struct MixedVersions {
  std::optional<Provenance> provenance;

  /// It and the earlier interrupted versions, if the output can have entries of them.
  std::vector<VersionRecord> interrupted_versions;
};

Result<MixedVersions> read_mixed_versions(FileSystem& file_system, const std::filesystem::path& state_path);

/// Durably notes such a version. `index` is null if the output has no entry of it.
Result<> write_mixed_version(const StateDirectory& state, const Provenance& provenance,
                             const TreeIndex* index);

/// Writes `provenance` into the update marker, for an output that is moved without its state directory. It
/// ignores errors, because a full disk must not keep a commit from freeing space.
void write_marked_version(FileSystem& file_system, const std::filesystem::path& output_path,
                          const Provenance& provenance);

Result<std::optional<Provenance>> read_marked_version(FileSystem& file_system,
                                                      const std::filesystem::path& output_path);

/// Removes all records, for an output that does not exist.
Result<> remove_version_records(const StateDirectory& state);

}  // namespace rankcast
