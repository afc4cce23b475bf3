// Frees the disk space of an unfinished fetch.
#pragma once

#include "base/file_system.hpp"

namespace rankcast {

enum class RemovalScope : uint8_t {
  kStagingRecords,  ///< No version is staged afterwards, but a fetch can reuse the staged files.
  kStagedVersion,
  kStagedVersionAndPreload,
};

/// Removes the staged and preloaded data of the output. It blocks, and first does what recover_output() does,
/// because an interrupted commit needs that data. See StagingArea::open() for `fetch_id`. If it fails in one
/// of the first two scopes, for example at a lock, it marks the staged version so that no commit installs it.
Result<> remove_partial_fetch(FileSystem& file_system, const std::filesystem::path& output_path,
                              uint64_t fetch_id, RemovalScope scope = RemovalScope::kStagedVersionAndPreload);

/// Calls `write_file`. While that fails for lack of space, it drops the end of the output's preload, up to a
/// few MiB, and calls it again. Whether the rest must go is left to the space check of the update.
Result<> write_with_preload_space(FileSystem& file_system, const std::filesystem::path& output_path,
                                  const std::function<Result<>()>& write_file);

}  // namespace rankcast
