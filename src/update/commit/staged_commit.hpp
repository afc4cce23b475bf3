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

/// Durably removes what record_staged_file() and record_staged_source() have recorded.
Result<> remove_staging_records(const StateDirectory& state);

/// Follows the removal of a directory's staged plan. It keeps the source of a staged single file.
Result<> remove_unused_staged_source(const StateDirectory& state);

/// Parks the staged version if it is of another component than `provenance`, and unparks the one of that
/// component. The output must have no unfinished commit.
Result<> select_staged_version(const StateDirectory& state, const Provenance& provenance);

/// Hashes the staged files again, and commits them, one component after the other. Returns the displaced
/// paths. The error is ErrorCode::kNotFound if nothing is staged, or see check_staged_source(). For
/// `fetch_id`, see StagingArea::open().
Result<std::vector<std::string>> commit_staged_output(FileSystem& file_system,
                                                      const std::filesystem::path& output_path,
                                                      uint64_t fetch_id);

}  // namespace rankcast
