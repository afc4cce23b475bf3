// The outputs that need no file system.
#pragma once

#include "client/file_output.hpp"
#include "tree/tree_index.hpp"

namespace rankcast {

/// Fills in `summary` unless the version is a tree under embargo, and no `key` is given. It fetches at most
/// the index.
std::unique_ptr<FileOutput> make_summary_output(Executor& executor, std::optional<TreeSummary>& summary,
                                                const std::optional<ReleaseKey>& key = std::nullopt);

/// Fetches a single file into `data`. A directory, or a file above `max_size_bytes`, is kInvalidArgument.
std::unique_ptr<FileOutput> make_memory_output(Executor& executor, Bytes& data, uint64_t max_size_bytes);

}  // namespace rankcast
