// Identifies single entries outside the scan, and reads each file at most once while its times stay.
#pragma once

#include <map>

#include "update/scan/entry_content.hpp"

namespace rankcast {

struct LocalContent {
  EntryContent content;
  std::optional<FileTimes> verified_times;
  bool is_unreadable = false;  ///< The hash of `content` then matches nothing.
};

using ContentCache = std::map<std::filesystem::path, LocalContent>;

/// Returns the content of the entry at `path`, which has `status`. A file that the device cannot read is
/// unreadable, and any other failure is an error. It blocks.
Result<LocalContent> read_local_content(FileSystem& file_system, const std::filesystem::path& path,
                                        const FileStatus& status, ContentCache& cache);

/// Returns whether the entry at `path` has `content`. It blocks.
Result<bool> has_local_content(FileSystem& file_system, const std::filesystem::path& path,
                               const EntryContent& content, ContentCache& cache);

}  // namespace rankcast
