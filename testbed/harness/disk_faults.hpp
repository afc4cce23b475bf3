// Faults on real files. They need no privileges.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

namespace rankcast::testbed {

/// Replaces with zeros all file data under `directory` that has not reached the disk: the extents that the
/// file system has not allocated or not written yet. No process may have the files open for writing. Returns
/// the number of bytes in those extents, or nullopt if the file system does not report extents, like tmpfs.
std::optional<uint64_t> discard_unsynced_writes(const std::filesystem::path& directory);

/// Alters `byte_count` distinct bytes, chosen uniformly from those of `paths` that exist.
void corrupt_files(const std::vector<std::filesystem::path>& paths, uint64_t byte_count, uint64_t seed);

}  // namespace rankcast::testbed
