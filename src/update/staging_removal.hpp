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

}  // namespace rankcast
