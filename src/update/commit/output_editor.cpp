#include "update/commit/output_editor.hpp"

#include "update/commit/commit_log.hpp"

namespace rankcast {
namespace {

/// Bounds the time between the check of a backup and its deletion.
constexpr size_t kBackupsPerDeletion = 4096;

/// It has the published files that could not be deleted, such as a running program on Windows.
std::filesystem::path get_trash_directory(const StagingLocations& locations) {
  return locations.get_state_location().directory.parent_path() / "trash";
}

void empty_trash(FileSystem& file_system, const std::filesystem::path& directory) {
  const auto status = file_system.get_link_status(directory);
  const auto names = status && *status && (*status)->is_directory ? file_system.list_directory(directory)
                                                                  : std::vector<std::string>();
  if (!names) return;
  for (const std::string& name : *names) std::ignore = file_system.remove_file(directory / name);
  if (status && *status) std::ignore = file_system.remove_empty_directory(directory);
}

Result<> move_to_trash(FileSystem& file_system, const std::filesystem::path& source,
                       const std::filesystem::path& directory) {
  RANKCAST_RETURN_IF_ERROR(file_system.create_directories(directory));
  for (size_t number = 1;; ++number) {
    const Result<bool> is_renamed = file_system.rename_without_replacing(
        source, directory / fmt::format("{}.{}", source.filename().string(), number));
    if (is_renamed != false) return is_renamed.map([](bool /*is_renamed*/) {});
  }
}

/// Precedes a rename, after which the change time no longer reveals a writer that has restored the other
/// time.
void discard_changed_times(const FileStatus& status, std::optional<FileTimes>& verified_times) {
  if (verified_times != get_file_times(status)) verified_times.reset();
}

}  // namespace

Result<> OutputEditor::move_entries_to_backups() {
  if (std::ranges::count(plan_->removals, 0, &Removal::location_index) > 0) {
    const StagingLocation location = locations_->get_backup_location(*plan_, 0);
    const std::filesystem::path& directory = location.directory;
    RANKCAST_RETURN_IF_ERROR(locations_->create_state_directories(location));
    std::set<std::string_view> parents;
    for (const Removal& removal : plan_->removals) {
      if (removal.location_index == 0 && removal.reason == RemovalReason::kDisplaced &&
          parents.insert(get_parent_path(removal.path)).second)
        locations_->restrict_access(directory, removal.path);
    }
    RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(directory.parent_path()));
  }
  RANKCAST_RETURN_IF_ERROR(
      run_removal_steps(EntryKind::kOther, Order::kParentsLast, &OutputEditor::move_to_backup));
  return run_removal_steps(EntryKind::kDirectory, Order::kParentsLast, &OutputEditor::remove_old_directory);
}

Result<> OutputEditor::restore_backups() {
  RANKCAST_RETURN_IF_ERROR(
      run_removal_steps(EntryKind::kDirectory, Order::kParentsFirst, &OutputEditor::restore_old_directory));
  return run_removal_steps(EntryKind::kOther, Order::kParentsFirst, &OutputEditor::restore_backup);
}

Result<> OutputEditor::install_entries() {
  RANKCAST_RETURN_IF_ERROR(
      run_entry_steps(EntryKind::kDirectory, Order::kParentsFirst, &OutputEditor::create_new_directory));
  return run_entry_steps(EntryKind::kOther, Order::kParentsFirst, &OutputEditor::install_entry);
}

Result<> OutputEditor::uninstall_entries() {
  RANKCAST_RETURN_IF_ERROR(
      run_entry_steps(EntryKind::kOther, Order::kParentsLast, &OutputEditor::uninstall_entry));
  return run_entry_steps(EntryKind::kDirectory, Order::kParentsLast, &OutputEditor::remove_new_directory);
}

Result<> OutputEditor::delete_new_files(bool includes_installed_files) {
  RANKCAST_RETURN_IF_ERROR(
      run_entry_steps(EntryKind::kOther, Order::kParentsLast, &OutputEditor::delete_staged_file));
  if (!includes_installed_files) return {};
  return run_entry_steps(EntryKind::kOther, Order::kParentsLast, &OutputEditor::delete_installed_file);
}

Result<> OutputEditor::delete_backups() {
  empty_trash(*file_system_, get_trash_directory(*locations_));
  RANKCAST_RETURN_IF_ERROR(
      run_removal_steps(EntryKind::kOther, Order::kParentsLast, &OutputEditor::delete_backup));
  const auto is_directory = [](const Removal& removal) {
    return removal.content.type == EntryType::kDirectory;
  };
  if (plan_->staging_directories.empty() || std::ranges::none_of(plan_->removals, is_directory)) return {};
  // Without the marker, the next steps have been completed, and the output must stay whole.
  const auto marker = file_system_->get_link_status(plan_->root.path / kUpdateMarkerName);
  RANKCAST_RETURN_IF_ERROR(marker);
  if (!*marker) return {};
  // Backups have kept obsolete directories from being empty. One of those can be another spelling of a listed
  // one.
  RANKCAST_RETURN_IF_ERROR(
      run_removal_steps(EntryKind::kDirectory, Order::kParentsLast, &OutputEditor::remove_old_directory));
  return create_missing_directories();
}

Result<> OutputEditor::create_missing_directories() {
  inspector_.emplace(*file_system_, plan_->root);
  for (const TreeEntry& entry : files_->get_entries()) {
    if (entry.type != EntryType::kDirectory) continue;
    changed_paths_.emplace(entry.directory);
    const auto status = inspector_->get_status(entry.get_path());
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status) RANKCAST_RETURN_IF_ERROR(create_directory(entry.get_path()));
  }
  return sync_changed_paths();
}

Result<> OutputEditor::run_entry_steps(EntryKind kind, Order order, EntryStep step) {
  inspector_.emplace(*file_system_, plan_->root);
  const size_t count = plan_->entries.size();
  for (size_t position = 0; position < count; ++position) {
    const size_t index = order == Order::kParentsFirst ? position : count - 1 - position;
    const TreeEntry& entry = files_->get_entries()[index];
    EntryPlan& entry_plan = plan_->entries[index];
    if (entry_plan.action == EntryAction::kKeep ||
        (entry.type == EntryType::kDirectory) != (kind == EntryKind::kDirectory)) {
      continue;
    }
    changed_paths_.emplace(entry_plan.action == EntryAction::kInstall ? entry.directory : entry.get_path());
    changed_locations_.insert(entry_plan.location_index);
    RANKCAST_RETURN_IF_ERROR((this->*step)(entry, entry_plan));
  }
  return sync_changed_paths();
}

Result<> OutputEditor::run_removal_steps(EntryKind kind, Order order, RemovalStep step) {
  inspector_.emplace(*file_system_, plan_->root);
  const size_t count = plan_->removals.size();
  for (size_t position = 0; position < count; ++position) {
    Removal& removal = plan_->removals[order == Order::kParentsLast ? position : count - 1 - position];
    if ((removal.content.type == EntryType::kDirectory) != (kind == EntryKind::kDirectory)) continue;
    changed_paths_.emplace(get_parent_path(removal.path));
    changed_locations_.insert(removal.location_index);
    RANKCAST_RETURN_IF_ERROR((this->*step)(removal));
  }
  delete_checked_backups();
  return sync_changed_paths();
}

Result<> OutputEditor::sync_changed_paths() {
  PathInspector inspector(*file_system_, plan_->root);
  std::vector<std::filesystem::path> paths;
  const auto add_path = [&](std::filesystem::path path, const std::optional<FileStatus>& status) {
    if (status && (status->is_directory || status->is_regular_file)) paths.push_back(std::move(path));
  };
  for (const LocationIndex index : std::exchange(changed_locations_, {})) {
    if (index > 0) {
      changed_paths_.insert(plan_->staging_directories[index - 1]);
      continue;
    }
    for (const StagingLocation& location :
         {locations_->get_location(*plan_, 0), locations_->get_backup_location(*plan_, 0)}) {
      for (const std::filesystem::path& directory : location.list_directories())
        RANKCAST_RETURN_IF_ERROR(
            file_system_->get_status(directory).map(std::bind_front(add_path, directory)));
    }
  }
  // An interrupted step can have created an ancestor.
  for (const std::string& path : PathList(changed_paths_)) {
    for (std::string_view ancestor = path; !ancestor.empty();)
      changed_paths_.emplace(ancestor = get_parent_path(ancestor));
  }
  for (const std::string& path : std::exchange(changed_paths_, {})) {
    const auto status =
        path.empty() ? file_system_->get_status(plan_->root.path) : inspector.get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    add_path(remove_trailing_separator(plan_->root.path / path), *status);
  }
  return file_system_->sync_paths(paths.size(), [&](size_t index) { return paths[index]; });
}

std::filesystem::path OutputEditor::get_backup_path(const Removal& removal) const {
  return locations_->get_backup_location(*plan_, removal.location_index)
      .get_path(get_backup_name(removal.path));
}

Result<bool> OutputEditor::has_backup(const Removal& removal) const {
  return file_system_->get_link_status(get_backup_path(removal)).map([](const auto& status) {
    return status.has_value();
  });
}

Result<bool> OutputEditor::check_backup(Removal& removal, const FileStatus& status) {
  return check_entry_content(*file_system_, get_backup_path(removal), status, removal.content,
                             removal.verified_times, TimeComparison::kModificationTime);
}

Result<bool> OutputEditor::has_content(const std::string& path, const EntryContent& content) {
  return inspector_->get_status(path).and_then([&](const auto& status) -> Result<bool> {
    std::optional<FileTimes> times;
    return status ? check_entry_content(*file_system_, plan_->root.path / path, *status, content, times,
                                        TimeComparison::kBothTimes)
                  : false;
  });
}

Result<> OutputEditor::move_to_backup(Removal& removal) {
  const auto status = inspector_->get_status(removal.path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status) return {};
  discard_changed_times(**status, removal.verified_times);
  const std::filesystem::path source = plan_->root.path / removal.path;
  const std::filesystem::path backup_path = get_backup_path(removal);
  const Result<bool> is_renamed = file_system_->rename_without_replacing(source, backup_path);
  if (is_renamed != false) return is_renamed.map([](bool /*is_renamed*/) {});
  // Another program has created one of the two entries.
  const auto backup_status = file_system_->get_link_status(backup_path);
  RANKCAST_RETURN_IF_ERROR(backup_status);
  if (*backup_status) {
    const Result<bool> is_moved = check_backup(removal, **backup_status);
    RANKCAST_RETURN_IF_ERROR(is_moved);
    if (*is_moved) {
      // After a power loss, Btrfs can have the file under both names.
      const Result<bool> is_duplicate = has_content(removal.path, removal.content);
      RANKCAST_RETURN_IF_ERROR(is_duplicate);
      if (!*is_duplicate) return {};
      RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(backup_path));
    } else {
      RANKCAST_RETURN_IF_ERROR(locations_->displace_entry(*file_system_, backup_path, removal.path));
    }
    RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(backup_path.parent_path()));
  }
  return file_system_->rename_file(source, backup_path);
}

Result<> OutputEditor::restore_backup(Removal& removal) {
  const std::filesystem::path backup_path = get_backup_path(removal);
  const auto status = file_system_->get_link_status(backup_path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status) return {};
  RANKCAST_RETURN_IF_ERROR(move_to_path(backup_path, removal.path, removal.content));
  // The backup remains if its path already has the content, as after an interrupted move.
  const auto later_status = file_system_->get_link_status(backup_path);
  if (!later_status || !*later_status || check_backup(removal, **later_status) != true) return {};
  RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory((plan_->root.path / removal.path).parent_path()));
  return file_system_->remove_file(backup_path);
}

Result<> OutputEditor::delete_backup(Removal& removal) {
  const std::filesystem::path backup_path = get_backup_path(removal);
  const auto status = file_system_->get_link_status(backup_path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status) return {};
  // The check follows the rename, so it also sees a write between the start of the commit and that rename.
  const Result<bool> is_published =
      removal.reason == RemovalReason::kDisplaced ? false : check_backup(removal, **status);
  if (is_published == true) {
    deletable_backups_.push_back(&removal);
    if (deletable_backups_.size() == kBackupsPerDeletion) delete_checked_backups();
    return {};
  }
  if (is_published == false && removal.reason == RemovalReason::kObsolete &&
      inspector_->is_directory(get_parent_path(removal.path)).value_or(false) &&
      file_system_->move_private_entry(backup_path, plan_->root.path / removal.path).value_or(false)) {
    return {};
  }
  // The version is complete in any case, and the next sweep of the location tries again.
  std::ignore = locations_->displace_entry(*file_system_, backup_path, removal.path);
  return {};
}

void OutputEditor::delete_checked_backups() {
  std::vector<std::filesystem::path> paths;
  paths.reserve(deletable_backups_.size());
  for (const Removal* removal : deletable_backups_) paths.push_back(get_backup_path(*removal));
  const std::vector<Result<>> results = file_system_->remove_files(paths);
  for (size_t index = 0; index < paths.size(); ++index) {
    if (!results[index] && !move_to_trash(*file_system_, paths[index], get_trash_directory(*locations_)))
      std::ignore = locations_->displace_entry(*file_system_, paths[index], deletable_backups_[index]->path);
  }
  deletable_backups_.clear();
}

Result<> OutputEditor::remove_old_directory(Removal& removal) {
  return inspector_->is_directory(get_parent_path(removal.path)).and_then([&](bool has_parent) {
    return has_parent ? file_system_->remove_empty_directory(plan_->root.path / removal.path) : Result<>();
  });
}

Result<> OutputEditor::restore_old_directory(Removal& removal) { return create_directory(removal.path); }

Result<> OutputEditor::create_new_directory(const TreeEntry& entry, EntryPlan& /*entry_plan*/) {
  return create_directory(entry.get_path());
}

Result<> OutputEditor::remove_new_directory(const TreeEntry& entry, EntryPlan& /*entry_plan*/) {
  Removal removal{entry.get_path()};
  return remove_old_directory(removal);
}

Result<> OutputEditor::install_entry(const TreeEntry& entry, EntryPlan& entry_plan) {
  if (entry_plan.action == EntryAction::kChangeMode)
    return set_entry_mode(entry.get_path(), entry.type == EntryType::kExecutable);
  const std::filesystem::path staged_path = locations_->get_staged_path(*plan_, entry, entry_plan);
  const auto status = file_system_->get_link_status(staged_path);
  RANKCAST_RETURN_IF_ERROR(status);
  // The verification of the output decides whether a missing file is installed or lost.
  if (!*status) return {};
  discard_changed_times(**status, entry_plan.verified_times);
  return move_to_path(staged_path, entry.get_path(), get_listed_content(*files_, entry));
}

Result<> OutputEditor::delete_staged_file(const TreeEntry& entry, EntryPlan& entry_plan) {
  if (entry_plan.action != EntryAction::kInstall) return {};
  return file_system_->remove_file(locations_->get_staged_path(*plan_, entry, entry_plan));
}

Result<> OutputEditor::delete_installed_file(const TreeEntry& entry, EntryPlan& entry_plan) {
  if (entry_plan.action != EntryAction::kInstall ||
      has_content(entry.get_path(), get_listed_content(*files_, entry)) != true)
    return {};
  return file_system_->remove_file(plan_->root.path / entry.get_path());
}

// The entry is checked after it has left the output, under a name that no sweep deletes.
Result<> OutputEditor::uninstall_entry(const TreeEntry& entry, EntryPlan& entry_plan) {
  const std::string path = entry.get_path();
  if (entry_plan.action == EntryAction::kChangeMode)
    return set_entry_mode(path, entry.type != EntryType::kExecutable);
  const StagingLocation location = locations_->get_location(*plan_, entry_plan.location_index);
  const std::string staged_name = get_staged_name(*plan_, entry);
  const std::filesystem::path checked_path = location.get_path(std::string(kBackupPrefix) + staged_name);
  const auto stage_or_displace = [&]() -> Result<> {
    const auto status = file_system_->get_link_status(checked_path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status) return {};
    const Result<bool> is_published =
        check_entry_content(*file_system_, checked_path, **status, get_listed_content(*files_, entry),
                            entry_plan.verified_times, TimeComparison::kModificationTime);
    RANKCAST_RETURN_IF_ERROR(is_published);
    if (!*is_published) return locations_->displace_entry(*file_system_, checked_path, path);
    // A rename has no effect if an interrupted move has left the file under both names.
    if ((*status)->link_count > 1)
      RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(location.get_path(staged_name)));
    return file_system_->rename_file(checked_path, location.get_path(staged_name));
  };
  RANKCAST_RETURN_IF_ERROR(stage_or_displace());
  const auto status = inspector_->get_status(path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status || (*status)->is_directory) return {};
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(checked_path.parent_path()));
  RANKCAST_RETURN_IF_ERROR(file_system_->rename_file(plan_->root.path / path, checked_path));
  return stage_or_displace();
}

Result<> OutputEditor::move_to_path(const std::filesystem::path& source, const std::string& path,
                                    const EntryContent& content) {
  // Another program can have removed the parent, and so can the removal of another spelling of it.
  if (!inspector_->is_directory(get_parent_path(path)).value_or(false)) {
    RANKCAST_RETURN_IF_ERROR(create_directory(get_parent_path(path)));
    for (std::string_view ancestor = get_parent_path(path); !ancestor.empty();) {
      ancestor = get_parent_path(ancestor);
      RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(plan_->root.path / ancestor));
    }
  }
  const std::filesystem::path destination = plan_->root.path / path;
  while (true) {
    // No other program writes in a provisional root, so no copy is needed there.
    const Result<bool> is_renamed = plan_->is_first_installation
                                        ? file_system_->rename_without_replacing(source, destination)
                                        : file_system_->move_private_entry(source, destination);
    RANKCAST_RETURN_IF_ERROR(is_renamed);
    if (*is_renamed) return {};
    // Another program has created one of the two entries.
    const Result<bool> is_in_place = has_content(path, content);
    RANKCAST_RETURN_IF_ERROR(is_in_place);
    if (*is_in_place) return {};
    RANKCAST_RETURN_IF_ERROR(displace_occupant(path));
  }
}

Result<> OutputEditor::create_directory(std::string_view path) {
  const Result<bool> is_directory = inspector_->is_directory(path);
  RANKCAST_RETURN_IF_ERROR(is_directory);
  if (*is_directory) return {};
  if (plan_->root.relocated_directories.contains(path))
    return make_error(ErrorCode::kIo, "the target of the link {} is missing",
                      (plan_->root.path / path).string());
  RANKCAST_RETURN_IF_ERROR(create_directory(get_parent_path(path)));
  const auto status = inspector_->get_status(path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (*status) RANKCAST_RETURN_IF_ERROR(displace_occupant(path));
  changed_paths_.emplace(get_parent_path(path));
  return file_system_->create_directories(plan_->root.path / path);
}

Result<> OutputEditor::displace_occupant(std::string_view path) {
  const std::filesystem::path source = plan_->root.path / path;
  RANKCAST_RETURN_IF_ERROR(locations_->displace_entry(*file_system_, source, path));
  // The next entry at this path must not become durable first.
  return file_system_->sync_directory(source.parent_path());
}

Result<> OutputEditor::set_entry_mode(const std::string& path, bool is_executable) {
  const auto status = inspector_->get_status(path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status || !(*status)->is_regular_file || (*status)->is_executable == is_executable) return {};
  return file_system_->open_replacement_file(plan_->root.path / path, OpenMode::kRead, {})
      .and_then([&](const auto& file) { return file->set_executable(is_executable); });
}

}  // namespace rankcast
