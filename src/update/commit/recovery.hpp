// What a launcher can do to an output without the network. Every function blocks, and locks the output.
#pragma once

#include "update/commit/directory_commit.hpp"

namespace rankcast {

struct RecoveryReport {
  RecoveryAction action = RecoveryAction::kNone;
  std::vector<std::string> displaced_paths;
};

/// Completes or rolls back an interrupted commit. The error is ErrorCode::kConflict if only a fetch can make
/// the output whole. Without such a commit, it writes nothing.
Result<RecoveryReport> recover_output(FileSystem& file_system, const std::filesystem::path& output_path);

}  // namespace rankcast
