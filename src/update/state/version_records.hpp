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

/// Returns no record if `fields` are malformed.
std::vector<VersionRecord> parse_version_records(ByteSpan fields);

void add_directory_paths(PathList& paths, const FileTable& files);

/// Returns the records, with the latest installation first. It needs no lock.
Result<std::vector<VersionRecord>> read_version_records(FileSystem& file_system,
                                                        const std::filesystem::path& output_path);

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

/// Removes all records, for an output that does not exist.
Result<> remove_version_records(const StateDirectory& state);

}  // namespace rankcast
