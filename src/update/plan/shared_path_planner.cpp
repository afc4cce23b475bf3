#include "update/plan/shared_path_planner.hpp"

#include "update/plan/overridden_files.hpp"
#include "update/state/displacement_log.hpp"
#include "update/state/file_stamps.hpp"

namespace rankcast {
namespace {

/// The entry that a shared path has now.
struct Occupant : LocalContent {
  EntryType type = EntryType::kFile;
};

class OccupantReader {
 public:
  OccupantReader(FileSystem& file_system, const LocalRoot& root, ContentCache& cache)
      : file_system_(&file_system), root_(&root), cache_(&cache), inspector_(file_system, root) {}

  /// `others` are the other components' entries for `path`. It does not read a file that has the stamp of
  /// `supplier`, which can be null, because the commands for that component verify it.
  Result<std::optional<Occupant>> read_occupant(const std::string& path, const RankedEntries& others,
                                                const ListedEntry* supplier) {
    const auto status = inspector_.get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status) return std::nullopt;
    const EntryType type = get_entry_type(**status);
    if (supplier != nullptr && is_file_type(type) && has_stamp(*supplier, **status))
      return Occupant{{supplier->get_content(), get_file_times(**status)}, type};
    // FUSE caches each spelling separately.
    if (is_file_type(type) && std::ranges::any_of(others, [&](const ListedEntry& other) {
          return other.entry->get_path() != path;
        })) {
      if (const auto file = file_system_->open_replacement_file(root_->path / path, OpenMode::kRead, {}))
        (*file)->evict_cached_pages();
    }
    return read_local_content(*file_system_, root_->path / path, **status, *cache_)
        .map([&](const LocalContent& content) { return std::optional(Occupant{content, type}); });
  }

 private:
  bool has_stamp(const ListedEntry& listed, const FileStatus& status) {
    if (!is_file_type(listed.entry->type) || listed.entry->range.size_bytes != status.size_bytes)
      return false;
    if (!stamps_) stamps_ = read_file_stamps(*file_system_, root_->path);
    return std::ranges::binary_search(
        stamps_->installed, compute_file_stamp(*listed.files, *listed.entry, status.modification_time_ns));
  }

  FileSystem* file_system_;
  const LocalRoot* root_;
  ContentCache* cache_;
  PathInspector inspector_;
  std::optional<FileStamps> stamps_;
};

class SharedPathPlanner {
 public:
  SharedPathPlanner(FileSystem& file_system, const InstalledVersions& installed, const FileTable& files,
                    CommitPlan& plan)
      : file_system_(&file_system),
        installed_(&installed),
        files_(&files),
        plan_(&plan),
        store_(file_system, plan.root.path),
        others_(file_system, plan.root, {installed.others}),
        replaced_(file_system, plan.root, {installed.replaced, installed.interrupted}),
        reader_(file_system, plan.root, plan.content_cache) {}

  Result<std::vector<SharedPathChange>> plan_paths() {
    for (const TreeEntry& entry : files_->get_entries())
      RANKCAST_RETURN_IF_ERROR(plan_path(entry.get_path(), &entry));
    for (const auto* records : {&installed_->replaced, &installed_->interrupted}) {
      for (const VersionRecord& record : *records) {
        for (const TreeEntry& entry : record.files.get_entries()) {
          if (const std::string path = entry.get_path(); !files_->find_entry(path))
            RANKCAST_RETURN_IF_ERROR(plan_path(path, nullptr));
        }
      }
    }
    return std::move(changes_);
  }

 private:
  /// The facts about one path.
  struct PathState {
    std::optional<ListedEntry> own;
    RankedEntries others;
    RankedEntries replaced;
    RankedEntries candidates;  ///< The entries that the path may get, from the best.
    std::optional<Occupant> occupant;

    [[nodiscard]] bool has_occupant(const ListedEntry& listed) const {
      return occupant && occupant->content == listed.get_content();
    }
  };

  Result<> plan_path(const std::string& path, const TreeEntry* own_entry) {
    auto others = others_.rank_entries(path);
    RANKCAST_RETURN_IF_ERROR(others);
    // Several replaced versions and spellings can lead to one path.
    if (others->empty() || !planned_entries_.insert(others->front().entry).second) return {};
    if ((own_entry != nullptr && own_entry->type == EntryType::kDirectory) ||
        plan_->root.relocated_directories.contains(path))
      return {};
    PathState state{.others = *others, .candidates = *others};
    if (own_entry != nullptr) {
      state.own = {&installed_->provenance, files_, own_entry};
      state.candidates = select_overriding_entries(*others, *state.own);
      state.candidates.push_back(*state.own);
    }
    RANKCAST_RETURN_IF_ERROR(inspect_path(path, state));
    SharedPathChange& change = changes_.emplace_back(SharedPathChange{path, own_entry});
    return state.own ? plan_listed_path(state, change) : plan_dropped_path(state, change);
  }

  Result<> inspect_path(const std::string& path, PathState& state) {
    // The scan has read a kept file, and one that a removal describes, unless that read has failed.
    if (const EntryPlan* entry_plan = state.own ? &get_entry_plan(state) : nullptr;
        entry_plan != nullptr && entry_plan->action != EntryAction::kInstall && entry_plan->verified_times) {
      plan_->content_cache[plan_->root.path / path] = {state.own->get_content(), entry_plan->verified_times};
    } else if (const Removal* removal = find_planned_removal(path);
               removal != nullptr && removal->verified_times &&
               (removal->reason != RemovalReason::kDisplaced ||
                find_content(state.others, removal->content) != nullptr)) {
      plan_->content_cache[plan_->root.path / path] = {removal->content, removal->verified_times};
    }
    const ListedEntry& first = state.candidates.front();
    const bool needs_own_check = state.own && state.own->get_content() == first.get_content();
    auto occupant = reader_.read_occupant(path, state.others, needs_own_check ? nullptr : &first);
    RANKCAST_RETURN_IF_ERROR(occupant);
    state.occupant = *occupant;
    if (state.has_occupant(first) && state.occupant->type == first.entry->type) return {};
    return replaced_.rank_entries(path).map(
        [&](RankedEntries entries) { state.replaced = std::move(entries); });
  }

  /// The path gets the best candidate that is available. The version's own is, unless its stored copy is
  /// lost.
  Result<> plan_listed_path(const PathState& state, SharedPathChange& change) {
    RANKCAST_RETURN_IF_ERROR(select_supplier(state, change));
    const bool is_staged = get_entry_plan(state).action == EntryAction::kInstall;
    const bool is_overridden = state.candidates.size() > 1 && is_file_type(state.own->entry->type);
    change.stores_staged_file = is_overridden && is_staged;
    const EntryContent content = state.own->get_content();
    if (change.supplier && is_overridden && !is_staged && state.candidates.front().get_content() != content) {
      const Result<bool> is_stored = has_stored_file(change.path, content);
      RANKCAST_RETURN_IF_ERROR(is_stored);
      if (!*is_stored && !state.has_occupant(*state.own)) change.supplier.reset();
      if (!*is_stored) change.stored_occupant = content;
    }
    if (!change.supplier)
      return make_error(ErrorCode::kIo, "{} has changed during the fetch",
                        (plan_->root.path / change.path).string());
    return plan_removal(state, change);
  }

  /// Only an entry of a replaced version, or the lack of any, makes way for another component's.
  Result<> plan_dropped_path(const PathState& state, SharedPathChange& change) {
    if (!state.occupant) return claim_missing_path(change.path) ? select_supplier(state, change) : Result<>();
    if (const ListedEntry* remaining = find_remaining_supplier(state)) {
      keep_occupant(state, *remaining, change);
      if (change.method == SupplyMethod::kKeep) change.supplier.reset();
      return plan_removal(state, change);
    }
    if (!state.occupant->is_unreadable && find_content(state.replaced, state.occupant->content) == nullptr)
      return {};
    if (state.occupant->type != EntryType::kDirectory)
      RANKCAST_RETURN_IF_ERROR(select_supplier(state, change));
    const auto is_supplier = [&](const ListedEntry& listed) {
      return !state.candidates.front().overrides_entry(listed);
    };
    if (std::ranges::none_of(state.replaced, is_supplier)) {
      // The file has stood in for a missing one.
      if (!change.supplier && !state.occupant->is_unreadable)
        change.removal = make_removal(state, change.path, RemovalReason::kObsolete);
    } else if (!change.supplier || !is_supplier(*change.supplier)) {
      return make_loss_error(state, change.path);
    }
    return plan_removal(state, change);
  }

  /// Returns the other component's entry that a dropped path has and keeps, or null.
  static const ListedEntry* find_remaining_supplier(const PathState& state) {
    const ListedEntry& first = state.candidates.front();
    if (state.has_occupant(first)) return &first;
    const ListedEntry* remaining = find_content(state.others, state.occupant->content);
    // The file of a version without a rank can equal the one that has overridden `first`.
    const bool is_override = std::ranges::any_of(state.replaced, [&](const ListedEntry& replaced) {
      return replaced.overrides_entry(first) && state.has_occupant(replaced);
    });
    return remaining == nullptr || first.overrides_entry(*remaining) || is_override ? nullptr : remaining;
  }

  [[nodiscard]] tl::unexpected<Error> make_loss_error(const PathState& state, const std::string& path) const {
    const ListedEntry& first = state.candidates.front();
    const bool was_stored = std::ranges::any_of(
        state.replaced, [&](const ListedEntry& replaced) { return replaced.overrides_entry(first); });
    return make_error(
        ErrorCode::kConflict, "cannot restore {}, because {}; fetch {} first",
        (plan_->root.path / path).string(),
        was_stored ? fmt::format("its copy in {} is lost", kOverriddenDirectoryName) : "it was displaced",
        format_version_names(*first.provenance));
  }

  /// Returns false if the commit can install another spelling of `path`, which no existing entry reveals.
  bool claim_missing_path(const std::string& path) {
    if (claimed_paths_.empty()) {
      for (const TreeEntry& entry : files_->get_entries())
        claimed_paths_.insert(convert_to_lower_case(entry.get_path()));
    }
    return claimed_paths_.insert(convert_to_lower_case(path)).second;
  }

  Result<> select_supplier(const PathState& state, SharedPathChange& change) {
    for (const ListedEntry& candidate : state.candidates) {
      if (candidate.entry->type == EntryType::kDirectory) continue;
      const bool is_own = state.own && state.candidates.size() == 1;
      if (is_own &&
          (get_entry_plan(state).action == EntryAction::kInstall ||
           (state.has_occupant(candidate) && (get_entry_plan(state).action == EntryAction::kChangeMode ||
                                              state.occupant->type == candidate.entry->type)))) {
        change.supplier = candidate;
        change.method = SupplyMethod::kPlanned;
        return {};
      }
      if (state.has_occupant(candidate)) {
        keep_occupant(state, candidate, change);
        return {};
      }
      const auto source_path = find_source(state, candidate);
      RANKCAST_RETURN_IF_ERROR(source_path);
      if (!*source_path) continue;
      change.supplier = candidate;
      change.method = SupplyMethod::kRestore;
      change.source_path = **source_path;
      return {};
    }
    return {};
  }

  /// A file that has the mode of another version's equal file is replaced by its copy.
  void keep_occupant(const PathState& state, const ListedEntry& supplier, SharedPathChange& change) const {
    const auto has_current_mode = [&](const ListedEntry& listed) {
      return listed.entry->type == state.occupant->type && state.has_occupant(listed);
    };
    const std::filesystem::path path = plan_->root.path / change.path;
    change.supplier = supplier;
    change.verified_times = state.occupant->verified_times;
    if (!has_current_mode(supplier) &&
        (std::ranges::any_of(state.others, has_current_mode) ||
         std::ranges::any_of(state.replaced, has_current_mode) ||
         (state.own && has_current_mode(*state.own))) &&
        !file_system_->get_volume_traits(path.parent_path()).may_lack_modes) {
      change.method = SupplyMethod::kRestore;
      change.source_path = path;
    }
  }

  /// Returns the path of an intact copy of `listed`, which is empty for a link, or nullopt if there is none.
  Result<std::optional<std::filesystem::path>> find_source(const PathState& state,
                                                           const ListedEntry& listed) {
    const EntryContent content = listed.get_content();
    if (content.type == EntryType::kLink) return std::filesystem::path();
    const std::string path = listed.entry->get_path();
    const Result<bool> is_stored = state.own && get_entry_plan(state).action == EntryAction::kInstall &&
                                           state.own->get_content() == content
                                       ? true
                                       : has_stored_file(path, content);
    RANKCAST_RETURN_IF_ERROR(is_stored);
    if (*is_stored) return store_.get_path(content);
    // The displaced files are the user's. An update reads one only because nothing else lets it proceed.
    if (plan_->is_uninstall) return std::nullopt;
    const auto displaced_paths = list_displaced_copies(*file_system_, plan_->root.path, path);
    RANKCAST_RETURN_IF_ERROR(displaced_paths);
    for (const std::filesystem::path& displaced_path : *displaced_paths) {
      const Result<bool> is_intact =
          has_local_content(*file_system_, displaced_path, content, plan_->content_cache);
      RANKCAST_RETURN_IF_ERROR(is_intact);
      if (*is_intact) return displaced_path;
    }
    return std::nullopt;
  }

  Result<bool> has_stored_file(const std::string& path, const EntryContent& content) {
    const std::filesystem::path stored_path = store_.get_path(content);
    const std::optional<size_t> index = files_->find_entry(path);
    const auto scanned = plan_->root.overridden_files.find(path);
    if (index && scanned != plan_->root.overridden_files.end() &&
        plan_->root.path / scanned->second == stored_path &&
        plan_->entries[*index].action == EntryAction::kKeep &&
        get_listed_content(*files_, files_->get_entries()[*index]) == content)
      return store_.has_file(content);  // The scan has read it.
    return has_local_content(*file_system_, stored_path, content, plan_->content_cache);
  }

  /// The occupant of a path that gets another entry is stored, deleted or displaced.
  Result<> plan_removal(const PathState& state, SharedPathChange& change) {
    if (!state.occupant || !change.supplier || change.method == SupplyMethod::kKeep ||
        (change.method == SupplyMethod::kPlanned && get_entry_plan(state).action != EntryAction::kInstall))
      return {};
    const std::filesystem::path path = plan_->root.path / change.path;
    const Removal* planned = find_planned_removal(change.path);
    if (state.occupant->type == EntryType::kDirectory) {
      // Only plan_changes() proves that a directory may go.
      if (planned != nullptr) change.removal = *planned;
      if (planned != nullptr || change.method == SupplyMethod::kPlanned) return {};
      return make_error(ErrorCode::kIo, "cannot update {}: it has become a directory", path.string());
    }
    if (state.occupant->type != EntryType::kLink && file_system_->is_mount_point(path))
      return make_error(ErrorCode::kIo, "cannot update {}: it is a mount point", path.string());
    const EntryContent& content = state.occupant->content;
    const bool is_own = state.own && state.has_occupant(*state.own);
    const bool is_supplied = state.has_occupant(*change.supplier);
    const ListedEntry* remaining = find_content(state.others, content);
    const bool is_overridden = remaining != nullptr && (change.supplier->overrides_entry(*remaining) ||
                                                        state.others.front().overrides_entry(*remaining));
    const bool is_published = is_own || is_supplied || is_overridden ||
                              (remaining == nullptr && find_content(state.replaced, content) != nullptr);
    change.removal =
        make_removal(state, change.path, is_published ? RemovalReason::kReplaced : RemovalReason::kDisplaced);
    if (is_overridden && !is_own && !is_supplied && content.type == EntryType::kFile) {
      const Result<bool> is_stored = has_stored_file(change.path, content);
      RANKCAST_RETURN_IF_ERROR(is_stored);
      if (!*is_stored) change.stored_occupant = content;
    }
    return {};
  }

  [[nodiscard]] static Removal make_removal(const PathState& state, const std::string& path,
                                            RemovalReason reason) {
    return {.path = path,
            .reason = reason,
            .content = state.occupant->content,
            .verified_times = state.occupant->verified_times};
  }

  [[nodiscard]] const Removal* find_planned_removal(const std::string& path) const {
    const auto removals = std::ranges::equal_range(plan_->removals, path, std::greater(), &Removal::path);
    return removals.empty() ? nullptr : &removals.front();
  }

  [[nodiscard]] const EntryPlan& get_entry_plan(const PathState& state) const {
    return plan_->entries[files_->get_entry_index(*state.own->entry)];
  }

  FileSystem* file_system_;
  const InstalledVersions* installed_;
  const FileTable* files_;
  CommitPlan* plan_;
  OverriddenFileStore store_;
  SharedPaths others_;
  SharedPaths replaced_;
  OccupantReader reader_;
  std::set<const TreeEntry*> planned_entries_;  ///< The first other entry of each planned path.
  PathList claimed_paths_;                      ///< In lower case.
  std::vector<SharedPathChange> changes_;
};

}  // namespace

Result<std::vector<SharedPathChange>> plan_shared_paths(FileSystem& file_system,
                                                        const InstalledVersions& installed,
                                                        const FileTable& files, CommitPlan& plan) {
  if (installed.others.empty()) return std::vector<SharedPathChange>();
  return SharedPathPlanner(file_system, installed, files, plan).plan_paths();
}

std::vector<CopiedFile> list_copied_files(std::span<const SharedPathChange> changes) {
  std::vector<CopiedFile> files;
  std::set<EntryContent> stored_contents;
  for (const SharedPathChange& change : changes) {
    const std::string directory(get_parent_path(change.path));
    if (change.stores_staged_file)
      files.push_back({.size_bytes = change.own_entry->range.size_bytes, .moved_from = directory});
    if (change.stored_occupant && stored_contents.insert(*change.stored_occupant).second)
      files.push_back({.size_bytes = change.stored_occupant->size_bytes});
    if (change.method == SupplyMethod::kRestore)
      files.push_back({directory, change.supplier->entry->range.size_bytes});
  }
  return files;
}

Result<std::map<std::string, std::optional<EntryType>>> find_unsupplied_paths(
    FileSystem& file_system, const LocalRoot& root, const InstalledVersions& installed,
    const FileTable& files) {
  std::map<std::string, std::optional<EntryType>> paths;
  SharedPaths others(file_system, root, {installed.others});
  ContentCache cache;
  OccupantReader reader(file_system, root, cache);
  for (const auto& [path, local_path] : root.overridden_files) {
    const ListedEntry own{&installed.provenance, &files,
                          &files.get_entries()[files.find_entry(path).value()]};
    auto entries = others.list_overriding_entries(own);
    RANKCAST_RETURN_IF_ERROR(entries);
    entries->push_back(own);
    const auto occupant = reader.read_occupant(path, *entries, &entries->front());
    RANKCAST_RETURN_IF_ERROR(occupant);
    if (!*occupant) {
      paths[path] = std::nullopt;
    } else if (find_content(*entries, (*occupant)->content) == nullptr) {
      paths[path] = (*occupant)->type;
    }
  }
  return paths;
}

}  // namespace rankcast
