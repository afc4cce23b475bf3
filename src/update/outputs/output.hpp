// The output of `rankcast fetch`: a plain file, or a tree that updates whatever is at the output path.
#pragma once

#include "client/file_output.hpp"

namespace rankcast {

struct OutputOptions {
  uint64_t fetch_id = 0;       ///< See open_file_output().
  std::string requested_name;  ///< It differs from the name of the content if it is a channel.

  /// If not null, it gets the new paths of the user's files that were in the way. It is valid once the fetch
  /// has succeeded.
  std::vector<std::string>* displaced_paths = nullptr;

  bool defers_commit = false;  ///< The fetch ends with verified staged data, for commit_staged_output().

  bool trusts_unchanged_files = false;  ///< See StampUse::kTrust.

  /// If not null, it gets the result of a LaterVersionSearch. Unless that is empty, nothing changes.
  std::string* later_version_name = nullptr;

  std::vector<std::filesystem::path> channel_directories;  ///< See load_all_channel_records().

  /// Returns the name and the sequence number that the fetch has confirmed. Both can change while the content
  /// stays. The commit calls it in the background.
  std::function<std::pair<std::string, uint64_t>()> get_confirmed_record;
};

/// Like open_file_output(), for contents of every format. It first recovers an interrupted commit. Otherwise,
/// an existing directory is locked only when its version is known.
Result<std::unique_ptr<FileOutput>> open_output(FileSystem& file_system, Executor& executor,
                                                const std::filesystem::path& output_path,
                                                const OutputOptions& options = {});

}  // namespace rankcast
