// Takes a directory from one whole version to another, or back; see docs/installation.md. It needs no
// network. Every function blocks.
#pragma once

#include "update/commit/commit_log.hpp"
#include "update/commit/output_editor.hpp"

namespace rankcast {

enum class RecoveryAction : uint8_t { kNone, kCompleted, kRolledBack };

class DirectoryCommit {
 public:
  /// The arguments must outlive the object.
  DirectoryCommit(const StateDirectory& state, StagingLocations& locations, const TreeIndex& index,
                  CommitPlan& plan);

  /// Verifies the staged and the kept entries, and commits them. After a failure, the output is unchanged, or
  /// the log remains for recover_commit().
  Result<> commit_plan();

  /// Completes the commit that was interrupted in `phase` or, if that fails, rolls it back. The error is
  /// ErrorCode::kConflict if another program has destroyed files of both versions.
  Result<RecoveryAction> recover_commit(CommitPhase phase);

 private:
  enum class Verification : uint8_t { kBeforeCommit, kAfterCommit, kAfterRecovery };

  Result<> verify_entries(Verification verification);
  Result<> verify_entry(PathInspector& inspector, size_t index, Verification verification);

  /// Returns whether an entry at the path of a removal has changed.
  Result<bool> update_removals(Verification verification);
  Result<> verify_restored_entries();

  /// Runs the phases up to CommitPhase::kCommitted.
  Result<> roll_forward(Verification verification);
  Result<> roll_back();
  Result<> undo_changes();
  Result<> finish_commit();
  Result<> set_phase(CommitPhase phase);
  Result<> prepare_root();
  Result<> remove_marker();

  Result<> check_attached_volumes();

  /// Fails with ErrorCode::kConflict if the user has moved a directory behind a link, or emptied the output.
  Result<> check_kept_files();
  [[nodiscard]] std::vector<size_t> list_unsynced_entries() const;
  Result<> sync_entries(std::span<const size_t> indexes, Verification verification);
  Result<> sync_all_entries();

  const StateDirectory* state_;
  FileSystem* file_system_;
  StagingLocations* locations_;
  const TreeIndex* index_;
  CommitPlan* plan_;
  CommitLog log_;
  OutputEditor editor_;
  CommitPhase phase_ = CommitPhase::kRemoving;  ///< The latest one that can have changed the output.
};

/// Reads the log of `state` in `phase`, and sets the root of its plan. Returns nullopt if the log is damaged.
Result<std::optional<StoredCommit>> read_stored_commit(const StateDirectory& state, CommitPhase phase);

/// Precedes the removal of a log that no recovery can use. A sweep displaces the other backups, which can be
/// the user's files.
void remove_published_backups(FileSystem& file_system, const StagingLocations& locations,
                              const CommitPlan& plan);

/// Calls DirectoryCommit::recover_commit() if `state` has an unfinished commit. The error is
/// ErrorCode::kConflict if only a fetch can make the output whole.
Result<RecoveryAction> recover_directory(const StateDirectory& state, StagingLocations& locations);

}  // namespace rankcast
