#include "update/commit/component_overlay.hpp"

#include "update/commit/staging_planner.hpp"
#include "update/plan/installed_versions.hpp"
#include "update/plan/overridden_files.hpp"

namespace rankcast {
namespace {

class ComponentOverlay {
 public:
  ComponentOverlay(const StateDirectory& state, StagingLocations& locations, const TreeIndex& index,
                   CommitPlan& plan, InstalledVersions installed)
      : state_(&state),
        file_system_(
            state.get_file_system().confine_changes(plan.root.path, plan.root.relocated_directories)),
        locations_(&locations),
        index_(&index),
        plan_(&plan),
        installed_(std::move(installed)),
        store_(state.get_file_system(), plan.root.path),
        inspector_(*file_system_, plan.root) {
    for (const Removal& removal : plan.removals) removals_.emplace(removal.path, removal);
  }

  Result<std::optional<TreeIndex>> apply_overlay(PlanAge age) {
    for (const TreeEntry& entry : index_->files.get_entries()) {
      if (is_file_overridden(plan_->provenance, index_->files, entry, installed_.others)) {
        RANKCAST_RETURN_IF_ERROR(hide_entry(entry));
      } else if (entry.type == EntryType::kDirectory) {
        // Another component can have removed a directory that only it has listed.
        if (age == PlanAge::kStaged && !is_path_listed(installed_.replaced, entry.get_path()) &&
            inspector_.get_status(entry.get_path()) == std::nullopt)
          get_entry_plan(entry).action = EntryAction::kInstall;
      } else if (get_entry_plan(entry).action == EntryAction::kInstall &&
                 (age == PlanAge::kStaged || is_path_listed(installed_.others, entry.get_path()))) {
        RANKCAST_RETURN_IF_ERROR(replace_published_occupant(entry.get_path()));
      }
    }
    for (const VersionRecord& record : installed_.replaced) {
      for (const TreeEntry& entry : record.files.get_entries()) {
        if (!index_->files.find_entry(entry.get_path()))
          RANKCAST_RETURN_IF_ERROR(release_path(entry.get_path(), age));
      }
    }
    plan_->removals.clear();
    for (auto& [path, removal] : removals_) plan_->removals.push_back(std::move(removal));
    if (hidden_entries_.empty() && restored_files_.empty())
      return choose_new_locations(index_->files).map([] { return std::optional<TreeIndex>(); });
    Result<TreeIndex> visible = list_visible_entries();
    RANKCAST_RETURN_IF_ERROR(visible);
    plan_->recorded_index = *index_;
    RANKCAST_RETURN_IF_ERROR(choose_new_locations(visible->files));
    RANKCAST_RETURN_IF_ERROR(stage_restored_files(visible->files));
    return std::move(*visible);
  }

 private:
  EntryPlan& get_entry_plan(const TreeEntry& entry) {
    return plan_->entries[index_->files.get_entry_index(entry)];
  }

  /// Returns the entry that is at `path` now. It reads no file that is unchanged since the plan.
  Result<std::optional<Removal>> describe_occupant(const std::string& path) {
    const auto status = inspector_.get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status) return std::nullopt;
    const auto planned = removals_.find(path);
    if (planned != removals_.end() && planned->second.verified_times == get_file_times(**status))
      return planned->second;
    const Result<EntryContent> content = read_entry_content(*file_system_, plan_->root.path / path, **status);
    if (!content && content.error().file_cause == FileErrorCause::kTransient)
      return tl::unexpected(content.error());
    return Removal{.path = path, .content = content.value_or(EntryContent())};
  }

  [[nodiscard]] bool is_replaced_content(const Removal& occupant) const {
    return std::ranges::any_of(installed_.replaced, [&](const VersionRecord& record) {
      return lists_content(record, occupant.path, occupant.content);
    });
  }

  /// Returns whether `occupant` is a file of another component that this one can override.
  [[nodiscard]] bool is_overridable_content(const Removal& occupant) const {
    return plan_->provenance.statement && occupant.content.type == EntryType::kFile &&
           std::ranges::any_of(installed_.others, [&](const VersionRecord& record) {
             return record.provenance.statement && lists_content(record, occupant.path, occupant.content);
           });
  }

  void add_removal(Removal removal, RemovalReason reason) {
    const auto planned = removals_.find(removal.path);
    has_new_changes_ |= planned == removals_.end();
    if (planned != removals_.end()) removal.location_index = planned->second.location_index;
    removal.reason = reason;
    removal.is_foreign = false;
    removals_[removal.path] = removal;
  }

  /// Another component's file moves to the store. A file with unknown bytes stays displaced.
  Result<> replace_published_occupant(const std::string& path) {
    const auto occupant = describe_occupant(path);
    RANKCAST_RETURN_IF_ERROR(occupant);
    if (!*occupant || (*occupant)->content.type == EntryType::kDirectory) return {};
    const std::optional<size_t> index = index_->files.find_entry(path);
    const bool has_new_content =
        index && !hidden_entries_.contains(&index_->files.get_entries()[*index]) &&
        get_listed_content(index_->files, index_->files.get_entries()[*index]) == (*occupant)->content;
    if (!has_new_content && is_overridable_content(**occupant)) {
      RANKCAST_RETURN_IF_ERROR(store_.copy_file(plan_->root.path / path, (*occupant)->content));
    } else if (!has_new_content && !is_replaced_content(**occupant)) {
      return {};
    }
    add_removal(**occupant, RemovalReason::kReplaced);
    return {};
  }

  /// Puts the overridden `entry` into the store, and leaves its path to the other component.
  Result<> hide_entry(const TreeEntry& entry) {
    hidden_entries_.insert(&entry);
    const std::string path = entry.get_path();
    const EntryContent content = get_listed_content(index_->files, entry);
    EntryPlan& entry_plan = get_entry_plan(entry);
    if (entry_plan.action == EntryAction::kInstall) {
      const std::filesystem::path staged_path = locations_->get_staged_path(*plan_, entry, entry_plan);
      const auto status = file_system_->get_link_status(staged_path).value_or(std::nullopt);
      if (status && check_entry_content(*file_system_, staged_path, *status, content,
                                        entry_plan.verified_times, TimeComparison::kBothTimes) == true) {
        RANKCAST_RETURN_IF_ERROR(store_.move_file(staged_path, content));
      } else if (!store_.has_intact_file(content)) {
        return make_error(ErrorCode::kIo, "the staged copy of {} has changed during the fetch",
                          (plan_->root.path / path).string());
      }
    } else if (!store_.has_file(content)) {
      RANKCAST_RETURN_IF_ERROR(store_.copy_file(plan_->root.path / path, content));
    }
    removals_.erase(path);
    RANKCAST_RETURN_IF_ERROR(restore_supplied_file(path));
    return restored_files_.contains(path) ? Result<>() : replace_missing_override(entry);
  }

  /// The overridden `entry` is also installed at its path while the supplier's file is missing there.
  Result<> replace_missing_override(const TreeEntry& entry) {
    const std::string path = entry.get_path();
    const auto status = inspector_.get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (*status) {
      // Only the file of a replaced version is outdated. These checks avoid reading the supplier's file.
      const std::optional<ListedFile> replaced = find_supplied_file(installed_.replaced, path);
      if (!replaced || replaced->get_content().size_bytes != (*status)->size_bytes ||
          replaced->get_content() == get_listed_content(index_->files, entry) ||
          replaced->get_content() == find_supplied_file(installed_.others, path).value().get_content())
        return {};
      const auto occupant = describe_occupant(path);
      RANKCAST_RETURN_IF_ERROR(occupant);
      if (!*occupant || !is_replaced_content(**occupant)) return {};
    }
    if (!own_record_) own_record_ = VersionRecord{plan_->provenance, index_->files};
    const TreeEntry& own_entry = own_record_->files.get_entries()[index_->files.get_entry_index(entry)];
    has_new_changes_ = true;
    restored_files_.emplace(path, ListedFile{&*own_record_, &own_entry});
    return replace_published_occupant(path);
  }

  /// For a path of a replaced version that the new one lacks.
  Result<> release_path(const std::string& path, PlanAge age) {
    if (is_path_listed(installed_.others, path)) {
      if (const auto planned = removals_.find(path);
          planned != removals_.end() && planned->second.reason == RemovalReason::kObsolete)
        removals_.erase(planned);
      return restore_supplied_file(path);
    }
    // A component that has listed the path at the time of the plan can have dropped it since.
    if (age == PlanAge::kCurrent || removals_.contains(path) ||
        plan_->root.relocated_directories.contains(path))
      return {};
    const auto occupant = describe_occupant(path);
    RANKCAST_RETURN_IF_ERROR(occupant);
    if (*occupant && is_replaced_content(**occupant) && inspector_.has_exact_spelling(path) == true &&
        !file_system_->is_mount_point(plan_->root.path / path) && !is_listed_in_any_spelling(path))
      add_removal(**occupant, RemovalReason::kObsolete);
    return {};
  }

  bool is_listed_in_any_spelling(const std::string& path) {
    const auto add_paths = [this](const FileTable& files) {
      for (const TreeEntry& entry : files.get_entries())
        listed_spellings_.insert(reduce_spelling(entry.get_path()));
    };
    if (listed_spellings_.empty()) {
      add_paths(index_->files);
      for (const VersionRecord& record : installed_.others) add_paths(record.files);
    }
    return listed_spellings_.contains(reduce_spelling(path));
  }

  /// Gives `path` to the component that supplies it from now on, unless the player has changed the file.
  Result<> restore_supplied_file(const std::string& path) {
    const std::optional<ListedFile> supplied = find_supplied_file(installed_.others, path);
    const std::optional<ListedFile> replaced = find_supplied_file(installed_.replaced, path);
    if (!supplied || !replaced || supplied->get_content() == replaced->get_content() ||
        !replaced->record->provenance.overrides_version(supplied->record->provenance))
      return {};
    const auto occupant = describe_occupant(path);
    RANKCAST_RETURN_IF_ERROR(occupant);
    if (*occupant && !is_replaced_content(**occupant)) return {};
    if (!store_.has_intact_file(supplied->get_content())) {
      return make_error(ErrorCode::kConflict,
                        "cannot restore {}, because its copy in {} is lost; fetch {} first",
                        (plan_->root.path / path).string(), kOverriddenDirectoryName,
                        supplied->record->provenance.version_name);
    }
    has_new_changes_ = true;
    restored_files_.emplace(path, *supplied);
    return replace_published_occupant(path);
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
      if (!hidden_entries_.contains(&entry))
        entries.emplace(entry.get_path(), VisibleEntry{&index_->files, &entry, get_entry_plan(entry)});
    }
    for (const auto& [path, file] : restored_files_) {
      const FileTable& files = file.record->files;
      entries.emplace(path, VisibleEntry{&files, file.entry, {EntryAction::kInstall}});
      for (std::string_view parent = file.entry->directory; !parent.empty();
           parent = get_parent_path(parent)) {
        const std::optional<size_t> parent_index = files.find_entry(parent);
        const Result<bool> exists = inspector_.is_directory(parent);
        RANKCAST_RETURN_IF_ERROR(exists);
        if (parent_index) {
          entries.emplace(parent, VisibleEntry{&files,
                                               &files.get_entries()[*parent_index],
                                               {*exists ? EntryAction::kKeep : EntryAction::kInstall}});
        }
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
    if (!has_new_changes_) return {};
    const std::vector<EntryPlan> entries = plan_->entries;
    RANKCAST_RETURN_IF_ERROR(choose_locations(*file_system_, *locations_, files, *plan_));
    for (size_t index = 0; index < entries.size(); ++index) {
      if (!restored_files_.contains(files.get_entries()[index].get_path()))
        plan_->entries[index] = entries[index];
    }
    return {};
  }

  Result<> stage_restored_files(const FileTable& files) {
    for (const TreeEntry& entry : files.get_entries()) {
      if (!restored_files_.contains(entry.get_path())) continue;
      const EntryPlan& entry_plan = plan_->entries[files.get_entry_index(entry)];
      const std::filesystem::path path = locations_->get_staged_path(*plan_, entry, entry_plan);
      RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(path));
      const auto file = file_system_->open_replacement_file(path, OpenMode::kReadWriteOrCreate, {});
      RANKCAST_RETURN_IF_ERROR(file);
      if (!entry_plan.has_fixed_mode)
        RANKCAST_RETURN_IF_ERROR((*file)->set_executable(entry.type == EntryType::kExecutable));
      RANKCAST_RETURN_IF_ERROR(copy_file_data(
          *file_system_, store_.get_path(get_listed_content(files, entry)), **file, entry.range.size_bytes));
      RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(path.parent_path()));
    }
    return file_system_->sync_directory(state_->get_path());
  }

  const StateDirectory* state_;
  std::shared_ptr<FileSystem> file_system_;
  StagingLocations* locations_;
  const TreeIndex* index_;
  CommitPlan* plan_;
  InstalledVersions installed_;
  OverriddenFileStore store_;
  PathInspector inspector_;
  std::map<std::string, Removal, std::greater<>> removals_;
  std::set<const TreeEntry*> hidden_entries_;
  std::map<std::string, ListedFile> restored_files_;
  std::optional<VersionRecord> own_record_;  ///< Owns those `restored_files_` that this version lists.
  PathList listed_spellings_;
  bool has_new_changes_ = false;  ///< They need a location.
};

}  // namespace

Result<std::optional<TreeIndex>> apply_component_overlay(const StateDirectory& state,
                                                         StagingLocations& locations, const TreeIndex& index,
                                                         PlanAge age, CommitPlan& plan) {
  if (plan.is_first_installation || plan.recorded_index || plan.provenance.is_from_earlier_release ||
      (age == PlanAge::kCurrent && !plan.has_other_versions))
    return std::nullopt;
  auto installed =
      read_installed_versions(state.get_file_system(), state.get_output_path(), plan.provenance, index);
  RANKCAST_RETURN_IF_ERROR(installed);
  return ComponentOverlay(state, locations, index, plan, std::move(*installed)).apply_overlay(age);
}

}  // namespace rankcast
