// The versions that `fetch --stage` has left for a later commit. Every function blocks.
#pragma once

#include "update/plan/commit_plan.hpp"
#include "update/state/staged_source.hpp"

namespace rankcast {

struct StagedVersion {
  StagedDirectory directory;

  /// The plan at the time of the staging. It only tells which files are staged or verified, because the
  /// commit plans again. It has no value for a single file, and if the record is damaged.
  std::optional<StoredCommit> commit;

  [[nodiscard]] const TreeIndex& get_index() const {
    return commit->plan.recorded_index ? *commit->plan.recorded_index : commit->index;
  }
};

/// Returns the names of the staged files and links of `versions`.
PathList list_all_entry_names(std::span<const StagedVersion> versions);

using StagedVersionFilter = std::function<Result<bool>(const StagedVersion&)>;

/// Returns all staged versions, or an error. It needs no lock.
Result<std::vector<StagedVersion>> read_staged_versions(FileSystem& file_system,
                                                        const std::filesystem::path& state_path);

/// Durably stages the version, whose files must be complete.
Result<> write_staged_version(const StateDirectory& state, const CommitPlan& plan, const TreeIndex& index,
                              const SourceRecorder& record_source);

/// For the end of the commit of `plan`. If its version is staged, the other staged ones become due.
Result<> mark_remaining_versions_due(const StateDirectory& state, const CommitPlan& plan);

/// Removes the versions that `is_removed` selects, and the remains of interruptions. Returns the others. The
/// staged files remain for the next sweep.
Result<std::vector<StagedVersion>> remove_staged_versions(const StateDirectory& state,
                                                          const StagedVersionFilter& is_removed);

}  // namespace rankcast
