#include "update/commit/recovery.hpp"

#include "update/commit/staged_commit.hpp"

namespace rankcast {

Result<RecoveryReport> recover_output(FileSystem& file_system, const std::filesystem::path& output_path) {
  const auto state_path = StateDirectory::find_checked_path(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(state_path);
  const auto phase = CommitLog(file_system, *state_path).find_phase();
  // A player can have access to the output only. The marker then shows whether it is whole.
  if (!phase && phase.error().file_cause == FileErrorCause::kAccessDenied &&
      file_system.get_link_status(output_path / kUpdateMarkerName) == std::nullopt)
    return RecoveryReport();
  RANKCAST_RETURN_IF_ERROR(phase);
  if (!*phase) {
    const auto status = file_system.get_status(output_path);
    if (status && !status->value_or(FileStatus()).is_directory) return RecoveryReport();
    RANKCAST_RETURN_IF_ERROR(status);
    const auto marker = file_system.get_link_status(output_path / kUpdateMarkerName);
    RANKCAST_RETURN_IF_ERROR(marker);
    const Result<bool> is_interrupted = *marker ? true : has_due_version(file_system, output_path);
    // Without the right to list the state directory, this user cannot commit a version either.
    if (!is_interrupted && is_interrupted.error().file_cause != FileErrorCause::kAccessDenied)
      return tl::unexpected(is_interrupted.error());
    if (is_interrupted != true) return RecoveryReport();
  }
  const Result<StateDirectory> state = StateDirectory::open(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(state);
  StagingLocations locations(*state);
  Result<RecoveryAction> action = recover_directory(*state, locations);
  if (action) {
    action = commit_due_versions(*state, locations).map([&](bool has_committed) {
      return has_committed ? RecoveryAction::kCompleted : *action;
    });
  }
  // On a full disk, only the record of the whole version is missing. The log stays for the next recovery.
  if (!action && has_due_version(file_system, output_path) == false &&
      CommitLog(file_system, state->get_path()).find_phase().value_or(std::nullopt) ==
          CommitPhase::kCommitted &&
      !file_system.get_status(state->get_provisional_root()).value_or(FileStatus()) &&
      !file_system.get_link_status(output_path / kUpdateMarkerName).value_or(FileStatus())) {
    action = RecoveryAction::kCompleted;
  }
  state->remove_if_empty();
  RANKCAST_RETURN_IF_ERROR(action);
  return RecoveryReport{*action, locations.get_displaced_paths()};
}

}  // namespace rankcast
