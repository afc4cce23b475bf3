// The durable copy of a CommitPlan. The name of its file is the phase, so one rename changes that.
// Every function blocks.
#pragma once

#include "update/plan/commit_plan.hpp"

namespace rankcast {

/// All changes of a phase are durable before the next one starts, and are undone before the previous one
/// does.
enum class CommitPhase : uint8_t {
  kRestoring,   ///< Like kRemoving, but a rollback has started, so an old entry can be a damaged backup.
  kRemoving,    ///< Old entries move to their backup paths.
  kInstalling,  ///< Staged entries move to their paths.
  kCommitted,   ///< The new version is complete and verified. The backups are deleted.
};

class CommitLog {
 public:
  CommitLog(FileSystem& file_system, std::filesystem::path state_path)
      : file_system_(&file_system), state_path_(std::move(state_path)) {}

  /// Returns nullopt if there is no log.
  [[nodiscard]] Result<std::optional<CommitPhase>> find_phase() const;

  /// Returns nullopt if the log is damaged.
  [[nodiscard]] Result<std::optional<StoredCommit>> read_plan(CommitPhase phase) const;

  /// There must be no log of another phase.
  [[nodiscard]] Result<> write_plan(CommitPhase phase, const CommitPlan& plan, const TreeIndex& index) const;

  /// Durably changes the phase. Writes the plan again if another program has removed the log.
  [[nodiscard]] Result<> set_phase(CommitPhase phase, const CommitPlan& plan, const TreeIndex& index) const;
  [[nodiscard]] Result<> remove_plan() const;

 private:
  [[nodiscard]] std::filesystem::path get_path(CommitPhase phase) const;

  FileSystem* file_system_;
  std::filesystem::path state_path_;
};

/// Makes the marker in `root` durable. It may exist.
Result<> create_update_marker(FileSystem& file_system, const std::filesystem::path& root);

/// Returns whether the directory `output_path` can hold parts of two versions. It needs no lock.
bool has_unfinished_commit(FileSystem& file_system, const std::filesystem::path& output_path);

}  // namespace rankcast
