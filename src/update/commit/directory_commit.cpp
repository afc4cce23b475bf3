#include "update/commit/directory_commit.hpp"

#include "update/commit/partial_downloads.hpp"
#include "update/commit/staged_versions.hpp"
#include "update/plan/overridden_files.hpp"

namespace rankcast {
namespace {

tl::unexpected<Error> make_mixed_versions_error(const std::filesystem::path& output_path,
                                                std::string_view cause) {
  return make_error(ErrorCode::kConflict,
                    "{} has parts of two versions, and {}; a fetch of any version repairs it",
                    output_path.string(), cause);
}

}  // namespace

DirectoryCommit::DirectoryCommit(const StateDirectory& state, StagingLocations& locations,
                                 const TreeIndex& index, CommitPlan& plan)
    : state_(&state),
      file_system_(&state.get_file_system()),
      locations_(&locations),
      index_(&index),
      plan_(&plan),
      log_(*file_system_, state.get_path()),
      editor_(file_system_->confine_changes(state.get_output_path(), plan.root.relocated_directories),
              locations, index.files, plan) {}

Result<> DirectoryCommit::commit_plan() {
  const std::vector<size_t> unsynced_indexes = list_unsynced_entries();
  RANKCAST_RETURN_IF_ERROR(verify_entries(Verification::kBeforeCommit));
  RANKCAST_RETURN_IF_ERROR(sync_entries(unsynced_indexes, Verification::kBeforeCommit));
  RANKCAST_RETURN_IF_ERROR(update_removals(Verification::kBeforeCommit));
  if (!plan_->has_changes()) return finish_commit();
  if (Result<> result = set_phase(CommitPhase::kRemoving); !result) {
    // Nothing has moved, and a rollback must not edit the output without a log.
    std::ignore = log_.remove_plan();
    return result;
  }
  Result<> result = roll_forward(Verification::kAfterCommit);
  if (result) {
    RANKCAST_RETURN_IF_ERROR(finish_commit());
    // A write can have preceded the rename of the root. The output can have the user's files by now, so it
    // stays.
    return plan_->is_first_installation ? verify_entries(Verification::kAfterCommit) : Result<>();
  }
  if (const Result<> rollback = roll_back(); !rollback) {
    result.error().message += fmt::format("\n  the rollback has failed too: {}", rollback.error().message);
  }
  return result;
}

// Backups and staged files can be on a disk that is not mounted yet, so neither version is lost.
Result<> DirectoryCommit::check_attached_volumes() {
  const auto make_volume_error = [this](std::string_view path, std::string_view problem) {
    return make_error(ErrorCode::kIo, "cannot recover {}: {} {}; attach its disk, or remove it",
                      state_->get_output_path().string(), path, problem);
  };
  for (const std::string& path : plan_->root.relocated_directories) {
    if (is_dangling_link(*file_system_, plan_->root.path / path))
      return make_volume_error(path, "is a link whose target is missing");
  }
  // The deletion of its backups can have emptied or removed any other location.
  const auto is_separate_directory = [this](LocationIndex index) {
    const std::string& path = plan_->staging_directories[index - 1];
    return !plan_->staging_directories.front().empty() && !plan_->root.relocated_directories.contains(path) &&
           file_system_->get_status(plan_->root.path / path) != std::nullopt;
  };
  // Such a location has a staged or installed file throughout the commit, or an old one until its end.
  std::set<LocationIndex> location_indexes;
  for (const TreeEntry& entry : index_->files.get_entries()) {
    const EntryPlan& entry_plan = plan_->entries[index_->files.get_entry_index(entry)];
    if (entry_plan.location_index > 0 && entry.type != EntryType::kDirectory)
      location_indexes.insert(entry_plan.location_index);
  }
  for (const Removal& removal : plan_->removals) {
    if (removal.location_index > 0 && removal.content.type != EntryType::kDirectory &&
        (phase_ != CommitPhase::kCommitted || is_separate_directory(removal.location_index)))
      location_indexes.insert(removal.location_index);
  }
  for (const LocationIndex location_index : location_indexes) {
    std::string_view path = plan_->staging_directories[location_index - 1];
    while (!path.empty() && file_system_->get_status(plan_->root.path / path) == std::nullopt)
      path = get_parent_path(path);
    if (path.empty() || file_system_->list_directory(plan_->root.path / path) != std::vector<std::string>())
      continue;
    // The plan would not have staged files in a directory with the traits of the state directory.
    const DirectoryTraits traits = file_system_->get_directory_traits(plan_->root.path / path);
    if (plan_->root.relocated_directories.contains(path)
            ? !file_system_->is_mount_point(plan_->root.path / path)
            : traits.has_predictable_renames &&
                  traits == file_system_->get_directory_traits(state_->get_path()))
      return make_volume_error(path, "is empty, and no longer on its volume");
  }
  return {};
}

Result<> DirectoryCommit::check_kept_files() {
  PathInspector inspector(*file_system_, plan_->root);
  const auto marker = inspector.get_status(kUpdateMarkerName);
  RANKCAST_RETURN_IF_ERROR(marker);
  const bool has_new_directories = phase_ == CommitPhase::kInstalling && !plan_->is_first_installation;
  const auto leads_to_file = [this](const TreeEntry& entry) {
    return file_system_->get_status(plan_->root.path / entry.get_path())
        .value_or(std::nullopt)
        .value_or(FileStatus())
        .is_regular_file;
  };
  bool has_kept_directory = false;
  size_t kept_count = 0;
  size_t missing_count = 0;
  for (const TreeEntry& entry : index_->files.get_entries()) {
    const bool is_kept = plan_->entries[index_->files.get_entry_index(entry)].action == EntryAction::kKeep;
    if (!is_kept && (entry.type != EntryType::kDirectory || !has_new_directories)) continue;
    const auto status = inspector.get_status(entry.get_path());
    RANKCAST_RETURN_IF_ERROR(status);
    if (entry.type != EntryType::kDirectory) {
      ++kept_count;
      if (!*status) ++missing_count;
    } else if (*status && (*status)->is_symbolic_link && (is_kept || !leads_to_file(entry))) {
      return make_mixed_versions_error(state_->get_output_path(),
                                       fmt::format("{} has since become a link", entry.get_path()));
    } else if (is_kept && *status) {
      has_kept_directory = true;
    }
  }
  // The directory can be the mount point of a disk that is not mounted yet.
  if (*marker && has_kept_directory) return {};
  // The other phases start or end without the marker, and one missing file does not show a removed output.
  const size_t min_count = phase_ == CommitPhase::kInstalling && !*marker ? 1 : 2;
  if (kept_count < min_count || missing_count < kept_count) return {};
  return make_mixed_versions_error(state_->get_output_path(), "its unchanged files have been removed");
}

Result<RecoveryAction> DirectoryCommit::recover_commit(CommitPhase phase) {
  phase_ = phase;
  RANKCAST_RETURN_IF_ERROR(check_attached_volumes());
  if (phase != CommitPhase::kCommitted) RANKCAST_RETURN_IF_ERROR(check_kept_files());
  // The user can have edited an old file since the interruption. If the log cannot record that, only a
  // repeated rollback mistakes the edit for a damaged backup.
  if (phase == CommitPhase::kRemoving && update_removals(Verification::kAfterRecovery) == true)
    std::ignore = log_.write_plan(phase, *plan_, *index_);
  if (phase == CommitPhase::kCommitted) {
    RANKCAST_RETURN_IF_ERROR(set_phase(phase));
    if (plan_->root.path != state_->get_output_path() && !verify_entries(Verification::kAfterRecovery))
      return roll_back().map([] { return RecoveryAction::kRolledBack; });
  } else if (!set_phase(phase) || !roll_forward(Verification::kAfterRecovery)) {
    return roll_back().map([] { return RecoveryAction::kRolledBack; });
  }
  const Result<> result = finish_commit();
  // finish_commit() rolls a first installation back if another program has created the output.
  if (!result && phase_ == CommitPhase::kRestoring && !log_.find_phase().value_or(phase_))
    return RecoveryAction::kRolledBack;
  return result.map([] { return RecoveryAction::kCompleted; });
}

Result<> DirectoryCommit::verify_entries(Verification verification) {
  // The removal of an obsolete path can have hit another spelling of a kept one.
  const bool has_obsolete_paths =
      std::ranges::count(plan_->removals, RemovalReason::kObsolete, &Removal::reason) > 0;
  PathInspector inspector(*file_system_, plan_->root);
  for (size_t index = 0; index < plan_->entries.size(); ++index) {
    // A kept entry belongs to both versions, so a rollback repairs it only after such a removal.
    if (verification == Verification::kAfterRecovery && plan_->entries[index].action == EntryAction::kKeep &&
        (!has_obsolete_paths ||
         inspector.get_status(index_->files.get_entries()[index].get_path()).value_or(FileStatus()))) {
      continue;
    }
    RANKCAST_RETURN_IF_ERROR(verify_entry(inspector, index, verification));
  }
  return {};
}

Result<> DirectoryCommit::verify_entry(PathInspector& inspector, size_t index, Verification verification) {
  const TreeEntry& entry = index_->files.get_entries()[index];
  EntryPlan& entry_plan = plan_->entries[index];
  const bool is_pending =
      verification == Verification::kBeforeCommit && entry_plan.action != EntryAction::kKeep;
  const bool is_staged = is_pending && entry_plan.action == EntryAction::kInstall;
  if (is_staged && entry.type == EntryType::kDirectory) return {};
  const std::filesystem::path path = is_staged ? locations_->get_staged_path(*plan_, entry, entry_plan)
                                               : plan_->root.path / entry.get_path();
  const auto status =
      is_staged ? file_system_->get_link_status(path) : inspector.get_status(entry.get_path());
  RANKCAST_RETURN_IF_ERROR(status);
  const TimeComparison comparison = is_pending || entry_plan.action == EntryAction::kKeep
                                        ? TimeComparison::kBothTimes
                                        : TimeComparison::kModificationTime;
  const Result<bool> has_content =
      *status ? check_entry_content(*file_system_, path, **status, get_listed_content(index_->files, entry),
                                    entry_plan.verified_times, comparison)
              : false;
  RANKCAST_RETURN_IF_ERROR(has_content);
  const auto make_entry_error = [&](std::string_view problem) {
    return make_error(ErrorCode::kIo, "{}{} {}", is_staged ? "the staged copy of " : "",
                      (state_->get_output_path() / entry.get_path()).string(), problem);
  };
  if (!*has_content) return make_entry_error("has changed during the fetch");
  const bool has_final_mode = !entry_plan.has_fixed_mode && (is_staged || !is_pending);
  if (has_final_mode && get_entry_type(**status) != entry.type)
    return make_entry_error("has the wrong executable bit");
  return {};
}

// An entry that has changed since the scan is no longer provably ours. Once the commit has started, one that
// is missing can have lost its backup, so its removal stays.
Result<bool> DirectoryCommit::update_removals(Verification verification) {
  PathInspector inspector(*file_system_, plan_->root);
  std::vector<bool> is_cancelled(plan_->removals.size());
  bool is_updated = false;
  for (size_t index = 0; index < is_cancelled.size(); ++index) {
    Removal& removal = plan_->removals[index];
    // The commit can have removed a directory, whose entries a rollback must restore.
    if (verification == Verification::kAfterRecovery &&
        (removal.content.type == EntryType::kDirectory || editor_.has_backup(removal).value_or(true)))
      continue;
    const auto status = inspector.get_status(removal.path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status) {
      is_cancelled[index] = verification == Verification::kBeforeCommit;
      continue;
    }
    const std::filesystem::path path = plan_->root.path / removal.path;
    const Result<bool> is_unchanged = check_entry_content(*file_system_, path, **status, removal.content,
                                                          removal.verified_times, TimeComparison::kBothTimes);
    RANKCAST_RETURN_IF_ERROR(is_unchanged);
    if (*is_unchanged) continue;
    is_updated = true;
    is_cancelled[index] = removal.reason == RemovalReason::kObsolete;
    if (is_cancelled[index]) continue;
    removal.reason = RemovalReason::kDisplaced;
    // It can be a new file, if the commit has moved the old one under another spelling.
    removal.is_foreign |= verification == Verification::kAfterRecovery;
    removal.content = read_entry_content(*file_system_, path, **status).value_or(EntryContent());
    removal.verified_times = get_file_times(**status);
  }
  std::vector<Removal> removals;
  for (size_t index = 0; index < is_cancelled.size(); ++index) {
    if (!is_cancelled[index]) removals.push_back(std::move(plan_->removals[index]));
  }
  plan_->removals = std::move(removals);
  return is_updated;
}

Result<> DirectoryCommit::verify_restored_entries() {
  PathInspector inspector(*file_system_, plan_->root);
  for (Removal& removal : plan_->removals) {
    if (removal.is_foreign) continue;
    const auto status = inspector.get_status(removal.path);
    RANKCAST_RETURN_IF_ERROR(status);
    const Result<bool> is_restored =
        *status
            ? check_entry_content(*file_system_, plan_->root.path / removal.path, **status, removal.content,
                                  removal.verified_times, TimeComparison::kModificationTime)
            : false;
    RANKCAST_RETURN_IF_ERROR(is_restored);
    if (!*is_restored) {
      return make_mixed_versions_error(state_->get_output_path(),
                                       fmt::format("the backup of {} is missing or damaged", removal.path));
    }
  }
  return {};
}

Result<> DirectoryCommit::set_phase(CommitPhase phase) {
  phase_ = std::max(phase_, phase);
  RANKCAST_RETURN_IF_ERROR(log_.set_phase(phase, *plan_, *index_));
  phase_ = phase;
  return {};
}

Result<> DirectoryCommit::prepare_root() {
  if (!plan_->is_first_installation) {
    return create_update_marker(*file_system_, plan_->root.path).map([this] {
      if (plan_->has_other_versions && !plan_->has_mixed_versions)
        write_marked_version(*file_system_, plan_->root.path, plan_->provenance);
    });
  }
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(plan_->root.path));
  return file_system_->sync_directory(plan_->root.path.parent_path());
}

Result<> DirectoryCommit::remove_marker() {
  // On a read-only file system, the removal of a missing file fails.
  const std::filesystem::path path = state_->get_output_path() / kUpdateMarkerName;
  if (file_system_->get_link_status(path).value_or(FileStatus()))
    RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(path));
  return file_system_->sync_directory(state_->get_output_path());
}

// Another program can have written a kept entry just before the fetch. The same holds for the staged files of
// an earlier process, which have no times.
std::vector<size_t> DirectoryCommit::list_unsynced_entries() const {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < plan_->entries.size(); ++index) {
    const EntryType type = index_->files.get_entries()[index].type;
    const EntryPlan& entry_plan = plan_->entries[index];
    if (entry_plan.action == EntryAction::kInstall ? is_file_type(type) && !entry_plan.verified_times
                                                   : type != EntryType::kLink)
      indexes.push_back(index);
  }
  return indexes;
}

Result<> DirectoryCommit::sync_entries(std::span<const size_t> indexes, Verification verification) {
  std::vector<std::filesystem::path> directories;
  if (!plan_->is_first_installation) directories = {plan_->root.path, plan_->root.path.parent_path()};
  // A probe that returned after a power loss would keep its obsolete directory from being removed.
  for (const std::string& path : plan_->staging_directories) {
    if (verification == Verification::kBeforeCommit && !path.empty())
      directories.push_back(plan_->root.path / path);
  }
  const auto get_path = [&](size_t position) {
    if (position >= indexes.size()) return directories[position - indexes.size()];
    const TreeEntry& entry = index_->files.get_entries()[indexes[position]];
    const EntryPlan& entry_plan = plan_->entries[indexes[position]];
    return verification == Verification::kBeforeCommit && entry_plan.action == EntryAction::kInstall
               ? locations_->get_staged_path(*plan_, entry, entry_plan)
               : plan_->root.path / entry.get_path();
  };
  Result<> result = file_system_->sync_shared_paths(indexes.size() + directories.size(), get_path);
  // No later sync reports the error, so the next fetch must compare what the disk holds.
  for (size_t position = 0; !result && position < indexes.size(); ++position) {
    if (const auto file = file_system_->open_file(get_path(position), OpenMode::kRead))
      (*file)->evict_cached_pages();
  }
  return result;
}

// The commit that has left the marker can have made changes anywhere that are not durable.
Result<> DirectoryCommit::sync_all_entries() {
  std::vector<size_t> indexes;
  for (const TreeEntry& entry : index_->files.get_entries()) {
    if (entry.type != EntryType::kLink) indexes.push_back(index_->files.get_entry_index(entry));
  }
  return sync_entries(indexes, Verification::kAfterCommit);
}

Result<> DirectoryCommit::roll_forward(Verification verification) {
  RANKCAST_RETURN_IF_ERROR(prepare_root());
  if (phase_ < CommitPhase::kInstalling) {
    RANKCAST_RETURN_IF_ERROR(editor_.move_entries_to_backups());
    RANKCAST_RETURN_IF_ERROR(set_phase(CommitPhase::kInstalling));
  }
  RANKCAST_RETURN_IF_ERROR(editor_.install_entries());
  if (plan_->has_mixed_versions) RANKCAST_RETURN_IF_ERROR(sync_all_entries());
  RANKCAST_RETURN_IF_ERROR(verify_entries(verification));
  return set_phase(CommitPhase::kCommitted);
}

Result<> DirectoryCommit::roll_back() {
  Result<> result = undo_changes();
  if (result || result.error().file_cause != FileErrorCause::kNoSpace) return result;
  // Directories need space again. The new version can be fetched again, whereas the output has no whole one.
  std::ignore = editor_.delete_new_files(phase_ >= CommitPhase::kInstalling);
  return undo_changes();
}

Result<> DirectoryCommit::undo_changes() {
  if (phase_ >= CommitPhase::kInstalling) {
    RANKCAST_RETURN_IF_ERROR(set_phase(CommitPhase::kInstalling));
    RANKCAST_RETURN_IF_ERROR(editor_.uninstall_entries());
  }
  RANKCAST_RETURN_IF_ERROR(set_phase(CommitPhase::kRestoring));
  RANKCAST_RETURN_IF_ERROR(editor_.restore_backups());
  RANKCAST_RETURN_IF_ERROR(verify_restored_entries());
  if (!plan_->is_first_installation && !plan_->has_mixed_versions) RANKCAST_RETURN_IF_ERROR(remove_marker());
  return log_.remove_plan();
}

Result<> DirectoryCommit::finish_commit() {
  const std::filesystem::path& output_path = state_->get_output_path();
  if (plan_->root.path != output_path) {
    if (Result<> result = file_system_->rename_file(plan_->root.path, output_path); !result) {
      // Another program can have created the output. The next fetch then updates that.
      if (file_system_->get_link_status(output_path).value_or(std::nullopt)) std::ignore = roll_back();
      return result;
    }
    plan_->root.path = output_path;
  }
  if (plan_->is_first_installation)
    RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(output_path.parent_path()));
  // These steps need no data blocks, so a full disk cannot keep the launcher from starting the new version.
  RANKCAST_RETURN_IF_ERROR(editor_.delete_backups());
  RANKCAST_RETURN_IF_ERROR(mark_remaining_versions_due(*state_, *plan_));
  RANKCAST_RETURN_IF_ERROR(remove_marker());
  const TreeIndex* recorded_index = plan_->recorded_index ? &*plan_->recorded_index : index_;
  RANKCAST_RETURN_IF_ERROR(
      write_version_record(*state_, plan_->provenance, plan_->is_uninstall ? nullptr : recorded_index));
  const auto staged_versions = remove_staged_versions(*state_, [this](const StagedVersion& staged) {
    return staged.commit && supersedes_pending_version(plan_->provenance, staged.commit->plan.provenance);
  });
  RANKCAST_RETURN_IF_ERROR(staged_versions);
  std::vector<const FileTable*> staged_tables;
  for (const StagedVersion& staged : *staged_versions) {
    if (staged.commit) staged_tables.push_back(&staged.get_index().files);
  }
  OverriddenFileStore(*file_system_, output_path).remove_unused_files(staged_tables);
  std::ignore = remove_plan_entries(*state_, *locations_, *plan_);
  return log_.remove_plan();
}

Result<std::optional<StoredCommit>> read_stored_commit(const StateDirectory& state, CommitPhase phase) {
  auto commit = CommitLog(state.get_file_system(), state.get_path()).read_plan(phase);
  if (!commit || !*commit) return commit;
  CommitPlan& plan = (*commit)->plan;
  plan.root.path = plan.is_first_installation ? state.get_provisional_root() : state.get_output_path();
  auto status = state.get_file_system().get_status(plan.root.path);
  if (status && !*status && plan.is_first_installation) {
    if (phase != CommitPhase::kCommitted) return commit;
    plan.root.path = state.get_output_path();
    status = state.get_file_system().get_status(plan.root.path);
  }
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status) return std::nullopt;  // The user has removed the output.
  return commit;
}

void remove_published_backups(FileSystem& file_system, const StagingLocations& locations,
                              const CommitPlan& plan) {
  const StagingLocation location = locations.get_backup_location(plan, 0);
  if (file_system.read_link(location.directory)) return;
  for (const Removal& removal : plan.removals) {
    const std::filesystem::path path = location.get_path(get_backup_name(removal.path));
    const std::optional<FileStatus> status = file_system.get_link_status(path).value_or(std::nullopt);
    if (status && removal.reason != RemovalReason::kDisplaced &&
        read_entry_content(file_system, path, *status) == removal.content)
      std::ignore = file_system.remove_file(path);
  }
}

Result<RecoveryAction> recover_directory(const StateDirectory& state, StagingLocations& locations) {
  FileSystem& file_system = state.get_file_system();
  const CommitLog log(file_system, state.get_path());
  const auto phase = log.find_phase();
  RANKCAST_RETURN_IF_ERROR(phase);
  Result<RecoveryAction> action = RecoveryAction::kNone;
  if (*phase) {
    auto commit = read_stored_commit(state, **phase);
    RANKCAST_RETURN_IF_ERROR(commit);
    if (*commit) {
      action = DirectoryCommit(state, locations, (*commit)->index, (*commit)->plan).recover_commit(**phase);
    } else if (!has_unfinished_commit(file_system, state.get_output_path())) {
      if (const auto stored = log.read_plan(**phase); stored && *stored)
        remove_published_backups(file_system, locations, (*stored)->plan);
      RANKCAST_RETURN_IF_ERROR(log.remove_plan());
    }
  }
  if (action && has_unfinished_commit(file_system, state.get_output_path()))
    return make_mixed_versions_error(state.get_output_path(), "no commit log leads to a whole one");
  return action;
}

}  // namespace rankcast
