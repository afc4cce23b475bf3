// Trials of the operations that a commit needs, on the output's own file system and before the download.
// Each removes the entries that it creates. Every function blocks.
#pragma once

#include "update/state/state_directory.hpp"

namespace rankcast {

/// Returns false if a change of the executable bit has no effect, as on FAT, exFAT and most NTFS mounts.
Result<bool> probe_file_modes(FileSystem& file_system, const StagingLocation& location);

/// Fails unless a file can be created in `source`, and renamed to `destination` and back.
Result<> probe_rename(FileSystem& file_system, const StagingLocation& source,
                      const StagingLocation& destination);

/// Like probe_rename(), with a new subdirectory of `location` as the destination.
Result<> probe_rename_to_subdirectory(FileSystem& file_system, const StagingLocation& location);

Result<> probe_link(FileSystem& file_system, const StagingLocation& location, const TreeEntry& link);

/// Returns false for the short ASCII names that every supported file system accepts.
bool needs_name_probe(std::string_view name);

/// Fails unless the file system can create an entry with the last component of each path.
Result<> probe_names(FileSystem& file_system, const StagingLocation& location,
                     std::span<const std::string> paths);

}  // namespace rankcast
