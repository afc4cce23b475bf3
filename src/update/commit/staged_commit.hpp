// Commits, without the network, what a fetch with OutputOptions::defers_commit has staged. The functions
// block.
#pragma once

#include "client/staging_area.hpp"
#include "update/commit/recovery.hpp"
#include "update/state/staged_source.hpp"

namespace rankcast {

/// Makes the complete data of `staging` durable, and records its size and SHA-256.
Result<> record_staged_file(FileSystem& file_system, const std::filesystem::path& output_path,
                            StagingArea& staging, uint64_t size_bytes, const Digest& file_hash,
                            const SourceRecorder& record_source);

/// Installs the staged versions that are due, after recover_directory(). Returns whether there was one. The
/// error is ErrorCode::kConflict if only a fetch can complete the output.
Result<bool> commit_due_versions(const StateDirectory& state, StagingLocations& locations);

/// Plans each staged version again, hashes its staged files, and commits it, one component after the other.
/// Returns the displaced paths. The error is ErrorCode::kNotFound if nothing is staged, or see
/// check_staged_source(). For `fetch_id`, see StagingArea::open().
Result<std::vector<std::string>> commit_staged_output(FileSystem& file_system,
                                                      const std::filesystem::path& output_path,
                                                      uint64_t fetch_id);

}  // namespace rankcast
