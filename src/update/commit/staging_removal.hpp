// Frees the disk space of an unfinished fetch.
#pragma once

#include "update/state/staged_source.hpp"

namespace rankcast {

enum class RemovalScope : uint8_t {
  kStagingRecords,  ///< The versions are no longer staged, but a fetch can reuse their files.
  kStagedVersion,
  kStagedVersionAndPreload,  ///< Also the unfinished downloads.
};

using PublicationFilter = std::function<bool(const StagedPublication&)>;

/// Removes the staged versions that `is_removed` selects, or all if that is empty, and what `scope` adds. It
/// blocks, and first does what recover_output() does, because an interrupted commit needs that data. See
/// StagingArea::open() for `fetch_id`.
Result<> remove_partial_fetch(FileSystem& file_system, const std::filesystem::path& output_path,
                              uint64_t fetch_id, RemovalScope scope = RemovalScope::kStagedVersionAndPreload,
                              const PublicationFilter& is_removed = {});

/// Calls `write_file`. While that fails for lack of space, it drops the end of the output's preload, up to a
/// few MiB, and calls it again. Whether the rest must go is left to the space check of the update.
Result<> write_with_preload_space(FileSystem& file_system, const std::filesystem::path& output_path,
                                  const std::function<Result<>()>& write_file);

}  // namespace rankcast
