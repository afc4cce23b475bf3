// The list of paths that state format 1 writes before a commit, in place of a log. Every function blocks.
#pragma once

#include "update/state/version_records.hpp"

namespace rankcast {

/// The file has the version 1, the paths, and the SHA-256 of both. The paths of the new version precede the
/// obsolete ones, and each series is in ascending order.
std::vector<std::string> read_format1_paths(FileSystem& file_system, const std::filesystem::path& state_path);

/// Follows a link. The result has no type if the target is missing.
FileStatus get_target_status(FileSystem& file_system, const std::filesystem::path& path);

/// Returns the paths of the links that an interrupted commit has created, as opposed to those of moved
/// directories. `index` is that of the requested version.
Result<PathList> find_format1_links(FileSystem& file_system, const std::filesystem::path& output_path,
                                    std::span<const VersionRecord> records, const TreeIndex& index);

}  // namespace rankcast
