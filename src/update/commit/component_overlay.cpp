#include "update/commit/component_overlay.hpp"

#include "update/commit/staging_planner.hpp"
#include "update/plan/overridden_files.hpp"
#include "update/plan/shared_path_planner.hpp"

namespace rankcast {
namespace {

class ComponentOverlay {
 public:
  ComponentOverlay(const StateDirectory& state, StagingLocations& locations, const TreeIndex& index,
                   CommitPlan& plan)
      : state_(&state),
        file_system_(
            state.get_file_system().confine_changes(plan.root.path, plan.root.relocated_directories)),
        locations_(&locations),
        index_(&index),
        plan_(&plan),
        store_(state.get_file_system(), plan.root.path) {
    for (const Removal& removal : plan.removals) removal_locations_[removal.path] = removal.location_index;
  }

  Result<std::optional<TreeIndex>> apply_changes(std::vector<SharedPathChange> changes) {
    changes_ = std::move(changes);
    for (const SharedPathChange& change : changes_) RANKCAST_RETURN_IF_ERROR(store_files(change));
    replace_removals();
    std::erase_if(changes_, [](const SharedPathChange& change) {
      return !change.supplier || change.method == SupplyMethod::kPlanned;
    });
    if (changes_.empty())
      return choose_new_locations(index_->files).map([] { return std::optional<TreeIndex>(); });
    Result<TreeIndex> visible = list_visible_entries();
    RANKCAST_RETURN_IF_ERROR(visible);
    plan_->recorded_index = *index_;
    RANKCAST_RETURN_IF_ERROR(choose_new_locations(visible->files));
    RANKCAST_RETURN_IF_ERROR(stage_restored_entries(visible->files));
    return std::move(*visible);
  }

 private:
  Result<> store_files(const SharedPathChange& change) {
    if (change.stored_occupant)
      RANKCAST_RETURN_IF_ERROR(store_.copy_file(plan_->root.path / change.path, *change.stored_occupant));
    if (!change.stores_staged_file) return {};
    const EntryContent content = get_listed_content(index_->files, *change.own_entry);
    EntryPlan& entry_plan = plan_->entries[index_->files.get_entry_index(*change.own_entry)];
    const std::filesystem::path staged_path =
        locations_->get_staged_path(*plan_, *change.own_entry, entry_plan);
    const auto status = file_system_->get_link_status(staged_path);
    RANKCAST_RETURN_IF_ERROR(status);
    const Result<bool> is_staged =
        *status ? check_entry_content(*file_system_, staged_path, **status, content,
                                      entry_plan.verified_times, TimeComparison::kBothTimes)
                : false;
    RANKCAST_RETURN_IF_ERROR(is_staged);
    if (*is_staged) return store_.move_file(staged_path, content);
    return make_error(ErrorCode::kIo, "the staged copy of {} has changed during the fetch",
                      (plan_->root.path / change.path).string());
  }

  void replace_removals() {
    std::map<std::string, Removal, std::greater<>> removals;
    for (const Removal& removal : plan_->removals) removals.emplace(removal.path, removal);
    for (const SharedPathChange& change : changes_) {
      if (change.removal) {
        removals[change.path] = *change.removal;
      } else if (change.own_entry != nullptr) {
        removals.erase(change.path);
      }
    }
    plan_->removals.clear();
    for (auto& [path, removal] : removals) plan_->removals.push_back(std::move(removal));
  }

  /// Also replaces the entries of the plan.
  Result<TreeIndex> list_visible_entries() {
    struct VisibleEntry {
      const FileTable* files;
      const TreeEntry* entry;
      EntryPlan entry_plan;
    };
    std::map<std::string, VisibleEntry> entries;
    for (const TreeEntry& entry : index_->files.get_entries()) {
      entries.emplace(entry.get_path(), VisibleEntry{&index_->files, &entry,
                                                     plan_->entries[index_->files.get_entry_index(entry)]});
    }
    PathInspector inspector(*file_system_, plan_->root);
    for (const SharedPathChange& change : changes_) {
      const auto& [provenance, files, entry] = *change.supplier;
      entries.erase(change.path);
      // The fetch of a kept entry's component corrects its mode.
      entries[entry->get_path()] = {
          files, entry,
          change.method == SupplyMethod::kRestore
              ? EntryPlan{EntryAction::kInstall}
              : EntryPlan{.has_fixed_mode = true, .verified_times = change.verified_times}};
      if (change.method == SupplyMethod::kRestore) source_paths_[entry->get_path()] = change.source_path;
      for (std::string_view parent = entry->directory; !parent.empty(); parent = get_parent_path(parent)) {
        const std::optional<size_t> parent_index = files->find_entry(parent);
        if (!parent_index || entries.contains(std::string(parent))) break;
        const Result<bool> exists = inspector.is_directory(parent);
        RANKCAST_RETURN_IF_ERROR(exists);
        entries.emplace(parent, VisibleEntry{files,
                                             &files->get_entries()[*parent_index],
                                             {*exists ? EntryAction::kKeep : EntryAction::kInstall}});
      }
    }
    TreeIndex visible;
    plan_->entries.clear();
    for (const auto& [path, source] : entries) {
      PieceIndex piece_index = visible.files.get_piece_count();
      visible.files.add_entry({.path = path,
                               .type = source.entry->type,
                               .size_bytes = source.entry->range.size_bytes,
                               .link_target = source.entry->link_target});
      for (const ShortHash& hash : source.files->get_piece_hashes(*source.entry))
        visible.files.set_piece_hash(piece_index++, hash);
      plan_->entries.push_back(source.entry_plan);
    }
    return visible;
  }

  /// The staged files keep their locations, because they are already there.
  Result<> choose_new_locations(const FileTable& files) {
    bool has_new_changes = !source_paths_.empty();
    for (Removal& removal : plan_->removals) {
      has_new_changes |= !removal_locations_.contains(removal.path);
      removal.location_index = removal_locations_[removal.path];
    }
    if (!has_new_changes) return {};
    const std::vector<EntryPlan> entries = plan_->entries;
    RANKCAST_RETURN_IF_ERROR(choose_locations(*file_system_, *locations_, files, *plan_));
    for (size_t index = 0; index < entries.size(); ++index) {
      if (!source_paths_.contains(files.get_entries()[index].get_path()))
        plan_->entries[index] = entries[index];
    }
    return {};
  }

  /// A hard link needs no space, so an uninstall can free a full disk. In the state directory's location, the
  /// file has the attributes of a new one. A stored file gets at most one link, because the game can edit it.
  Result<> stage_restored_file(const std::filesystem::path& source_path,
                               const std::filesystem::path& staged_path, const FileTable& files,
                               size_t index) {
    const TreeEntry& entry = files.get_entries()[index];
    const EntryContent content = get_listed_content(files, entry);
    const auto status = file_system_->get_link_status(source_path);
    RANKCAST_RETURN_IF_ERROR(status);
    const bool is_linked = source_path == store_.get_path(content) &&
                           plan_->entries[index].location_index == 0 && *status && (*status)->is_owned &&
                           (*status)->link_count == 1 &&
                           file_system_->create_hard_link(source_path, staged_path);
    const auto file = file_system_->open_replacement_file(staged_path, OpenMode::kReadWriteOrCreate, {});
    RANKCAST_RETURN_IF_ERROR(file);
    if (!plan_->entries[index].has_fixed_mode)
      RANKCAST_RETURN_IF_ERROR((*file)->set_executable(entry.type == EntryType::kExecutable));
    return is_linked ? Result<>() : copy_file_data(state_->get_file_system(), source_path, **file, content);
  }

  Result<> stage_restored_entries(const FileTable& files) {
    if (source_paths_.empty()) return {};
    std::vector<std::filesystem::path> staged_paths;
    std::set<std::filesystem::path> directories;
    for (const auto& [path, source_path] : source_paths_) {
      const size_t index = files.find_entry(path).value();
      const TreeEntry& entry = files.get_entries()[index];
      const std::filesystem::path& staged_path =
          staged_paths.emplace_back(locations_->get_staged_path(*plan_, entry, plan_->entries[index]));
      directories.insert(staged_path.parent_path());
      RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(staged_path));
      if (Result<> result = entry.type == EntryType::kLink
                                ? file_system_->create_link(staged_path, entry.link_target)
                                : stage_restored_file(source_path, staged_path, files, index);
          !result) {
        std::ignore = file_system_->remove_files(staged_paths);
        return result;
      }
    }
    for (const std::filesystem::path& directory : directories)
      RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(directory));
    return file_system_->sync_directory(state_->get_path());
  }

  const StateDirectory* state_;
  std::shared_ptr<FileSystem> file_system_;
  StagingLocations* locations_;
  const TreeIndex* index_;
  CommitPlan* plan_;
  std::vector<SharedPathChange> changes_;
  OverriddenFileStore store_;
  std::map<std::string, LocationIndex> removal_locations_;     ///< Of the original plan.
  std::map<std::string, std::filesystem::path> source_paths_;  ///< Of the restored entries.
};

}  // namespace

Result<std::optional<TreeIndex>> apply_component_overlay(const StateDirectory& state,
                                                         StagingLocations& locations, const TreeIndex& index,
                                                         CommitPlan& plan) {
  if (!plan.has_other_versions) return std::nullopt;
  FileSystem& file_system = state.get_file_system();
  const auto installed =
      read_installed_versions(file_system, state.get_output_path(), plan.provenance, index);
  RANKCAST_RETURN_IF_ERROR(installed);
  ComponentOverlay overlay(state, locations, index, plan);

  return plan_shared_paths(file_system, *installed, index.files, plan)
      .and_then(std::bind_front(&ComponentOverlay::apply_changes, &overlay));
}

}  // namespace rankcast
