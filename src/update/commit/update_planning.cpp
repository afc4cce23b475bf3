#include "update/commit/update_planning.hpp"

#include "client/staging_area.hpp"
#include "update/commit/staging_planner.hpp"
#include "update/plan/change_planner.hpp"
#include "update/plan/format1_leftovers.hpp"
#include "update/plan/overridden_files.hpp"

namespace rankcast {
namespace {

/// Only a complete copy gets the name `staged_path`.
Result<> stage_copy(FileSystem& file_system, const std::filesystem::path& source,
                    const std::filesystem::path& staged_path, const TreeEntry& entry,
                    const EntryContent& content) {
  // A sweep removes the names with this suffix.
  const std::filesystem::path new_path = make_staging_path(staged_path, "-probe");
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(new_path));
  const auto file = file_system.open_replacement_file(new_path, OpenMode::kReadWriteOrCreate, {});
  RANKCAST_RETURN_IF_ERROR(file);
  RANKCAST_RETURN_IF_ERROR((*file)->set_executable(entry.type == EntryType::kExecutable));
  RANKCAST_RETURN_IF_ERROR(copy_file_data(file_system, source, **file, content));
  RANKCAST_RETURN_IF_ERROR(file_system.rename_file(new_path, staged_path));
  return file_system.sync_directory(staged_path.parent_path());
}

/// Plans again what an earlier plan has staged.
class StagedUpdatePlanner {
 public:
  StagedUpdatePlanner(const StateDirectory& state, StagingLocations& locations, const TreeIndex& index,
                      const CommitPlan& staged_plan, const FileTable& staged_files)
      : state_(&state),
        locations_(&locations),
        index_(&index),
        staged_plan_(&staged_plan),
        staged_files_(&staged_files) {}

  Result<CommitPlan> plan_changes() {
    FileSystem& file_system = state_->get_file_system();
    Result<CommitPlan> plan =
        begin_plan(*state_, staged_plan_->name, staged_plan_->provenance, *index_, installed_);
    RANKCAST_RETURN_IF_ERROR(plan);
    LocalTree local(file_system, plan->root, *index_);
    RANKCAST_RETURN_IF_ERROR(local.scan_entries(std::bind_front(&StagedUpdatePlanner::find_hashes, this)));
    RANKCAST_RETURN_IF_ERROR(plan_update(*state_, installed_, local, *plan));
    const auto confined_file_system =
        file_system.confine_changes(state_->get_output_path(), plan->root.relocated_directories);
    RANKCAST_RETURN_IF_ERROR(file_system.create_directories(plan->root.path));
    plan->is_sharded = staged_plan_->is_sharded;
    // A sweep can have removed an empty shard.
    RANKCAST_RETURN_IF_ERROR(
        reuse_locations(*plan) ? locations_->create_state_directories(locations_->get_location(*plan, 0))
                               : choose_locations(*confined_file_system, *locations_, index_->files, *plan));
    for (const TreeEntry& entry : index_->files.get_entries()) {
      if (entry.type != EntryType::kDirectory &&
          plan->entries[index_->files.get_entry_index(entry)].action == EntryAction::kInstall)
        RANKCAST_RETURN_IF_ERROR(use_staged_entry(*confined_file_system, entry, *plan));
    }
    return plan;
  }

 private:
  /// Returns nullptr unless the staged plan has `path` with `content`.
  [[nodiscard]] const EntryPlan* find_entry_plan(std::string_view path, const EntryContent& content) const {
    const std::optional<size_t> index = staged_files_->find_entry(path);
    return index && get_listed_content(*staged_files_, staged_files_->get_entries()[*index]) == content
               ? &staged_plan_->entries[*index]
               : nullptr;
  }

  [[nodiscard]] const Removal* find_removal(const std::string& path) const {
    const auto removals =
        std::ranges::equal_range(staged_plan_->removals, path, std::greater(), &Removal::path);
    return removals.empty() ? nullptr : &removals.front();
  }

  /// Gives `plan` the locations of the staged plan if that has probed all of its changes. A kill during a new
  /// probe would leave a file in the output until the next sweep.
  bool reuse_locations(CommitPlan& plan) const {
    if (plan.is_first_installation != staged_plan_->is_first_installation || staged_plan_->recorded_index ||
        plan.root.relocated_directories != staged_plan_->root.relocated_directories ||
        !std::ranges::equal(plan.entries, staged_plan_->entries, {}, &EntryPlan::action,
                            &EntryPlan::action) ||
        !std::ranges::equal(plan.removals, staged_plan_->removals, {}, &Removal::path, &Removal::path))
      return false;
    plan.staging_directories = staged_plan_->staging_directories;
    for (size_t index = 0; index < plan.entries.size(); ++index)
      plan.entries[index].location_index = staged_plan_->entries[index].location_index;
    for (size_t index = 0; index < plan.removals.size(); ++index)
      plan.removals[index].location_index = staged_plan_->removals[index].location_index;
    return true;
  }

  /// Returns the piece hashes with which the staged plan has seen the file at `path`, if it has `times`.
  [[nodiscard]] std::span<const ShortHash> find_hashes(const std::string& path,
                                                       const FileTimes& times) const {
    if (const std::optional<size_t> index = staged_files_->find_entry(path)) {
      const EntryPlan& entry_plan = staged_plan_->entries[*index];
      if (entry_plan.action != EntryAction::kInstall && entry_plan.verified_times == times)
        return staged_files_->get_piece_hashes(staged_files_->get_entries()[*index]);
    }
    const Removal* removal = find_removal(path);
    if (removal == nullptr || removal->verified_times != times) return {};
    for (const VersionRecord& record : installed_.replaced) {
      if (lists_content(record, path, removal->content))
        return record.files.get_piece_hashes(
            record.files.get_entries()[record.files.find_entry(path).value()]);
    }
    return {};
  }

  /// Gives `entry` the location at which it is staged, or else stages the copy in the OverriddenFileStore.
  /// That is the only copy of a kept file that was overridden, and a failed commit can have moved a staged
  /// file there.
  Result<> use_staged_entry(FileSystem& file_system, const TreeEntry& entry, CommitPlan& plan) {
    const EntryContent content = get_listed_content(index_->files, entry);
    const EntryPlan* staged = find_entry_plan(entry.get_path(), content);
    EntryPlan& entry_plan = plan.entries[index_->files.get_entry_index(entry)];
    if (staged != nullptr && staged->action == EntryAction::kInstall) {
      entry_plan = *staged;
      entry_plan.location_index = convert_location_index(plan, staged->location_index);
      const auto status = file_system.get_link_status(locations_->get_staged_path(plan, entry, entry_plan));
      RANKCAST_RETURN_IF_ERROR(status);
      if (*status) return {};
    }
    if (entry.type == EntryType::kLink) {
      const std::filesystem::path staged_path = locations_->get_staged_path(plan, entry, entry_plan);
      RANKCAST_RETURN_IF_ERROR(file_system.remove_file(staged_path));
      RANKCAST_RETURN_IF_ERROR(file_system.create_link(staged_path, entry.link_target));
      return file_system.sync_directory(staged_path.parent_path());
    }
    const std::filesystem::path stored_path =
        OverriddenFileStore(file_system, state_->get_output_path()).get_path(content);
    const auto stored_status = file_system.get_link_status(stored_path);
    RANKCAST_RETURN_IF_ERROR(stored_status);
    if (*stored_status)
      return stage_copy(file_system, stored_path, locations_->get_staged_path(plan, entry, entry_plan), entry,
                        content);
    return make_error(
        ErrorCode::kIo, "{}{} has changed since {} was staged",
        staged != nullptr && staged->action == EntryAction::kInstall ? "the staged copy of " : "",
        (state_->get_output_path() / entry.get_path()).string(), plan.name);
  }

  /// Returns the index that a location of the staged plan has in `plan`, which gets it if necessary.
  LocationIndex convert_location_index(CommitPlan& plan, LocationIndex staged_index) {
    if (staged_index == 0) return 0;
    for (size_t index = location_indexes_.size(); index < plan.staging_directories.size(); ++index)
      location_indexes_.emplace(plan.staging_directories[index], index + 1);
    const std::string& directory = staged_plan_->staging_directories[staged_index - 1];
    const auto [entry, is_new] = location_indexes_.emplace(directory, plan.staging_directories.size() + 1);
    if (is_new) plan.staging_directories.push_back(directory);
    return entry->second;
  }

  const StateDirectory* state_;
  StagingLocations* locations_;
  const TreeIndex* index_;
  const CommitPlan* staged_plan_;
  const FileTable* staged_files_;
  InstalledVersions installed_;
  std::map<std::string, LocationIndex> location_indexes_;
};

}  // namespace

Result<bool> has_output_directory(FileSystem& file_system, const std::filesystem::path& output_path) {
  const auto status = file_system.get_status(output_path);
  RANKCAST_RETURN_IF_ERROR(status);
  RANKCAST_RETURN_IF_ERROR(check_output_link(file_system, output_path));
  if (!*status || (*status)->is_directory) return status->has_value();
  return make_error(ErrorCode::kIo, "cannot write {}: the release is a directory, but the output is not",
                    output_path.string());
}

Result<CommitPlan> begin_plan(const StateDirectory& state, const std::string& name,
                              const Provenance& provenance, const TreeIndex& index,
                              InstalledVersions& installed) {
  FileSystem& file_system = state.get_file_system();
  const std::filesystem::path& output_path = state.get_output_path();
  const Result<bool> exists = has_output_directory(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(exists);
  RANKCAST_RETURN_IF_ERROR(remove_recursively(file_system, state.get_provisional_root()));
  if (!*exists) RANKCAST_RETURN_IF_ERROR(remove_version_records(state));
  const auto marker = file_system.get_link_status(output_path / kUpdateMarkerName);
  RANKCAST_RETURN_IF_ERROR(marker);
  auto versions = read_installed_versions(file_system, output_path, provenance, index);
  RANKCAST_RETURN_IF_ERROR(versions);
  installed = std::move(*versions);
  for (const VersionRecord& record : installed.replaced) {
    if (record.provenance.table_hash != provenance.table_hash) continue;
    if (record.provenance.is_from_earlier_release) installed.provenance.channels.insert(kUnknownChannel);
    if (record.provenance.version_name == provenance.version_name)
      installed.provenance.channels.insert(record.provenance.channels.begin(),
                                           record.provenance.channels.end());
  }
  RANKCAST_RETURN_IF_ERROR(check_recorded_mount_points(file_system, output_path, installed));
  if (*exists) installed.provenance.mount_points = list_mount_points(file_system, output_path, index.files);
  if (*marker) RANKCAST_RETURN_IF_ERROR(check_mixed_versions(state, installed, index));
  auto root = *exists ? find_local_root(file_system, output_path, installed, index)
                      : LocalRoot{state.get_provisional_root()};
  RANKCAST_RETURN_IF_ERROR(root);
  return CommitPlan{.name = name,
                    .provenance = installed.provenance,
                    .is_first_installation = !*exists,
                    .has_mixed_versions = marker->has_value(),
                    .root = std::move(*root),
                    .has_other_versions = !installed.others.empty()};
}

Result<> plan_update(const StateDirectory& state, const InstalledVersions& installed, LocalTree& local,
                     CommitPlan& plan) {
  local.detect_fixed_modes();
  RANKCAST_RETURN_IF_ERROR(plan_format1_leftovers(state, installed, local.get_index(), plan));
  return plan_changes(state.get_file_system(), local, installed, plan);
}

Result<CommitPlan> plan_staged_update(const StateDirectory& state, StagingLocations& locations,
                                      const TreeIndex& index, const CommitPlan& staged_plan,
                                      const FileTable& staged_files) {
  return StagedUpdatePlanner(state, locations, index, staged_plan, staged_files).plan_changes();
}

}  // namespace rankcast
