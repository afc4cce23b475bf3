#include "update/plan/change_planner.hpp"

#include "update/plan/shared_path_planner.hpp"

namespace rankcast {
namespace {

constexpr const char* kMissingTargetReason = "it is a link to a moved directory, whose target is missing";

class ChangePlanner {
 public:
  ChangePlanner(FileSystem& file_system, LocalTree& local, const InstalledVersions& installed,
                CommitPlan& plan)
      : file_system_(&file_system),
        local_(&local),
        installed_(&installed),
        plan_(&plan),
        files_(&local.get_index().files),
        inspector_(file_system, plan.root),
        others_(file_system, plan.root, {installed.others}) {}

  Result<> plan_changes() {
    RANKCAST_RETURN_IF_ERROR(plan_obsolete_paths());
    RANKCAST_RETURN_IF_ERROR(invalidate_respelled_entries());
    for (size_t index = 0; index < files_->get_entries().size(); ++index)
      RANKCAST_RETURN_IF_ERROR(plan_entry(index));
    std::ranges::sort(plan_->removals, std::greater(), &Removal::path);
    return plan_shared_paths(*file_system_, *installed_, *files_, *plan_).map([this](const auto& changes) {
      plan_->copied_files = list_copied_files(changes);
      local_->set_copied_files(plan_->copied_files);
    });
  }

 private:
  /// Returns nullopt if `path` is missing. A permanently unreadable file gets a hash that matches nothing.
  Result<std::optional<Removal>> describe_entry(const std::string& path) {
    const std::optional<size_t> path_index = local_->get_index().find_path(path);
    if (path_index && is_file_type(local_->get_entry(*path_index).type)) {
      const LocalEntry& local = local_->get_entry(*path_index);
      return Removal{.path = path,
                     .content = {EntryType::kFile, local.size_bytes,
                                 combine_hashes(local_->get_piece_hashes(*path_index))},
                     .verified_times = local.get_verified_times()};
    }
    const auto status = inspector_.get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status) return std::nullopt;
    const std::optional<FileTimes> times =
        (*status)->is_regular_file ? get_stable_times(*file_system_, **status, TimeComparison::kBothTimes)
                                   : get_file_times(**status);
    const Result<EntryContent> content = read_entry_content(*file_system_, plan_->root.path / path, **status);
    if (!content && content.error().file_cause == FileErrorCause::kTransient)
      return tl::unexpected(content.error());
    return Removal{.path = path,
                   .content = content.value_or(EntryContent()),
                   .verified_times = content ? times : get_file_times(**status)};
  }

  [[nodiscard]] bool is_mount_point(const Removal& removal) const {
    return removal.content.type != EntryType::kLink &&
           file_system_->is_mount_point(plan_->root.path / removal.path);
  }

  /// Like describe_entry(), for an entry that the version drops. One read error must not make an intact file
  /// count as the user's, which no later update removes. An unreadable file is displaced.
  Result<std::optional<Removal>> describe_dropped_entry(const std::string& path, const EntryContent& listed) {
    auto removal = describe_entry(path);
    if (!removal || !*removal || (*removal)->content == listed) return removal;
    const auto status = inspector_.get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status || !(*status)->is_regular_file || (*status)->size_bytes != listed.size_bytes)
      return std::nullopt;
    const Result<EntryContent> content = read_entry_content(*file_system_, plan_->root.path / path, **status);
    if (content == listed) return Removal{.path = path, .content = listed};
    if (content) return std::nullopt;
    if (content.error().file_cause != FileErrorCause::kDamagedData &&
        content.error().file_cause != FileErrorCause::kAccessDenied)
      return tl::unexpected(content.error());
    (*removal)->reason = RemovalReason::kDisplaced;
    return removal;
  }

  Result<> add_obsolete_paths(const VersionRecord& record) {
    const FileTable& installed_files = record.files;
    for (const TreeEntry& entry : installed_files.get_entries()) {
      const std::string path = entry.get_path();
      if (files_->find_entry(path)) continue;
      if (plan_->root.relocated_directories.contains(path)) {
        // The new record would forget its files.
        if (inspector_.get_status(path) == std::nullopt) return make_refusal(path, kMissingTargetReason);
        continue;
      }
      const auto other_entries = others_.rank_entries(path);
      RANKCAST_RETURN_IF_ERROR(other_entries);
      if (!other_entries->empty()) continue;  // See plan_shared_paths().
      auto removal = describe_dropped_entry(path, get_listed_content(installed_files, entry));
      RANKCAST_RETURN_IF_ERROR(removal);
      if (!*removal || is_mount_point(**removal)) continue;
      if (record.provenance.may_share_files && entry.type != EntryType::kDirectory)
        (*removal)->reason = RemovalReason::kDisplaced;
      plan_->removals.push_back(std::move(**removal));
    }
    return {};
  }

  /// Returns whether `path` is or is in a path where the installed and the new version both have a file.
  [[nodiscard]] bool is_under_own_file(std::string_view path) const {
    const auto has_file = [&](const FileTable& files) {
      const std::optional<size_t> index = files.find_entry(path);
      return index && files.get_entries()[*index].type != EntryType::kDirectory;
    };
    for (; !path.empty(); path = get_parent_path(path)) {
      if (has_file(*files_))
        return std::ranges::any_of(installed_->replaced, has_file, &VersionRecord::files);
    }
    return false;
  }

  /// Another component has displaced a file of this one with a directory. The file now displaces its entries.
  Result<> add_overriding_paths(const FileTable& other_files) {
    for (const TreeEntry& entry : other_files.get_entries()) {
      const std::string path = entry.get_path();
      if (!is_under_own_file(entry.directory) || plan_->root.relocated_directories.contains(path)) continue;
      auto removal = describe_entry(path);
      RANKCAST_RETURN_IF_ERROR(removal);
      if (!*removal || (*removal)->content != get_listed_content(other_files, entry) ||
          is_mount_point(**removal))
        continue;
      if (entry.type != EntryType::kDirectory) (*removal)->reason = RemovalReason::kDisplaced;
      plan_->removals.push_back(std::move(**removal));
    }
    return {};
  }

  Result<> plan_obsolete_paths() {
    for (const auto* records : {&installed_->replaced, &installed_->interrupted}) {
      for (const VersionRecord& record : *records) RANKCAST_RETURN_IF_ERROR(add_obsolete_paths(record));
    }
    for (const VersionRecord& record : installed_->others) {
      if (!installed_->replaced.empty()) RANKCAST_RETURN_IF_ERROR(add_overriding_paths(record.files));
    }
    std::ranges::sort(plan_->removals, {}, &Removal::path);
    plan_->removals.erase(std::ranges::unique(plan_->removals, {}, &Removal::path).begin(),
                          plan_->removals.end());
    obsolete_count_ = plan_->removals.size();
    for (const Removal& removal : plan_->removals) {
      if (removal.reason == RemovalReason::kObsolete) obsolete_contents_.insert(removal.content);
    }
    return {};
  }

  /// On a file system that ignores case, an obsolete path can name a kept entry. Both then have the same
  /// size, and the directories list at most one of the two spellings. Their bytes can seem to differ, because
  /// FUSE caches each spelling separately.
  Result<> invalidate_respelled_entries() {
    std::map<std::pair<EntryType, uint64_t>, bool> has_respelled_path;
    for (const Removal& removal : plan_->removals) {
      const Result<bool> is_exact = inspector_.has_exact_spelling(removal.path);
      RANKCAST_RETURN_IF_ERROR(is_exact);
      if (!*is_exact && removal.content.type == EntryType::kDirectory)
        respelled_directory_times_.push_back(*removal.verified_times);
      has_respelled_path[{removal.content.type, removal.content.size_bytes}] |= !*is_exact;
    }
    if (has_respelled_path.empty()) return {};
    std::set<std::string_view> parents;  // Their entries keep them from being removed, or create them again.
    for (const TreeEntry& entry : files_->get_entries()) parents.insert(entry.directory);
    for (const TreeEntry& entry : files_->get_entries()) {
      const size_t index = files_->get_entry_index(entry);
      const auto obsolete = has_respelled_path.find({get_content_type(entry.type), entry.range.size_bytes});
      if (obsolete == has_respelled_path.end() || !local_->get_entry(index).has_same_content) continue;
      const std::string path = entry.get_path();
      if (parents.contains(path) || plan_->root.relocated_directories.contains(path)) continue;
      const Result<bool> is_exact = inspector_.has_exact_spelling(path);
      RANKCAST_RETURN_IF_ERROR(is_exact);
      if (obsolete->second || !*is_exact) local_->invalidate_entry(index);
    }
    return {};
  }

  Result<> plan_entry(size_t index) {
    const TreeEntry& entry = files_->get_entries()[index];
    const LocalEntry& local = local_->get_entry(index);
    const auto& overridden_files = plan_->root.overridden_files;
    if (const auto copy =
            overridden_files.empty() ? overridden_files.end() : overridden_files.find(entry.get_path());
        copy != overridden_files.end()) {
      // See plan_shared_paths().
      const bool is_present = local.has_same_content && copy->second == copy->first;
      plan_->entries.push_back({.action = local.has_same_content || entry.type == EntryType::kLink
                                              ? EntryAction::kKeep
                                              : EntryAction::kInstall,
                                .verified_times = is_present ? local.get_verified_times() : std::nullopt});
      return {};
    }
    const bool has_wrong_mode = local.type != entry.type && !local.has_fixed_mode;
    if (has_wrong_mode && !local.can_change_mode) local_->invalidate_entry(index);
    if (local.has_same_content) {
      plan_->entries.push_back({.action = has_wrong_mode ? EntryAction::kChangeMode : EntryAction::kKeep,
                                .has_fixed_mode = local.has_fixed_mode,
                                .verified_times = local.get_verified_times()});
      return {};
    }
    plan_->entries.push_back({EntryAction::kInstall});
    const std::string path = entry.get_path();
    if (plan_->root.relocated_directories.contains(path)) {
      return make_refusal(path, local.type ? "it is a link to a moved directory, which the version replaces"
                                           : kMissingTargetReason);
    }
    if (!local.type) return {};
    auto removal = describe_entry(path);
    RANKCAST_RETURN_IF_ERROR(removal);
    if (!*removal) return {};
    (*removal)->reason = is_published(**removal) ? RemovalReason::kReplaced : RemovalReason::kDisplaced;
    (*removal)->is_foreign = is_foreign(**removal);
    if (local.type == EntryType::kDirectory && entry.type != EntryType::kDirectory) {
      const Result<bool> is_exact = inspector_.has_exact_spelling(path);
      RANKCAST_RETURN_IF_ERROR(is_exact);
      if (!*is_exact || std::ranges::count(respelled_directory_times_, local.times) > 0) {
        return replace_respelled_directory(path, local.times);
      }
    }
    RANKCAST_RETURN_IF_ERROR(check_replacement(entry, **removal));
    plan_->removals.push_back(std::move(**removal));
    return {};
  }

  /// A file replaces an obsolete directory with another spelling, which therefore must not hold backups. Only
  /// its times and its entries identify that directory.
  Result<> replace_respelled_directory(const std::string& path, const FileTimes& times) {
    const auto names = file_system_->list_directory(plan_->root.path / path);
    RANKCAST_RETURN_IF_ERROR(names);
    std::optional<Result<>> result;
    for (Removal& removal : plan_->removals) {
      if (removal.content.type != EntryType::kDirectory || removal.verified_times != times) continue;
      removal.reason = RemovalReason::kReplaced;
      if ((!result || !*result) && file_system_->list_directory(plan_->root.path / removal.path) == *names)
        result = check_directory_obsolete(removal.path);
    }
    return result ? *result : check_directory_obsolete(path);
  }

  /// A damaged copy does not count, because it is indistinguishable from one that the user has edited.
  [[nodiscard]] bool is_published(const Removal& removal) const {
    const auto is_listed = [&](const FileTable& table) {
      const std::optional<size_t> index = table.find_entry(removal.path);
      return index && removal.content == get_listed_content(table, table.get_entries()[*index]);
    };
    return is_listed(*files_) ||
           std::ranges::any_of(installed_->replaced, is_listed, &VersionRecord::files) ||
           std::ranges::any_of(installed_->interrupted, is_listed, &VersionRecord::files) ||
           obsolete_contents_.contains(removal.content);
  }

  /// A file system that ignores case can have an installed file under another spelling.
  [[nodiscard]] bool is_foreign(const Removal& removal) {
    return removal.reason == RemovalReason::kDisplaced && !installed_->replaced.empty() &&
           !is_path_listed(installed_->replaced, removal.path) &&
           !is_path_listed(installed_->others, removal.path) &&
           inspector_.has_exact_spelling(removal.path) == true;
  }

  Result<> check_replacement(const TreeEntry& entry, const Removal& removal) {
    const bool is_directory = removal.content.type == EntryType::kDirectory;
    if (is_directory && entry.type == EntryType::kDirectory) return {};
    if (is_mount_point(removal))
      return make_refusal(removal.path, "it is a mount point, and the release replaces it");
    const auto other_entries = others_.rank_entries(removal.path);
    RANKCAST_RETURN_IF_ERROR(other_entries);
    const bool is_of_other_version = find_content(*other_entries, removal.content) != nullptr;
    if (is_directory) {
      RANKCAST_RETURN_IF_ERROR(check_directory_obsolete(removal.path));
      return is_of_other_version && !is_under_own_file(removal.path)
                 ? make_refusal(removal.path,
                                "it is a directory of another component, and the release replaces it")
                 : Result<>();
    }
    if (entry.type == EntryType::kDirectory && removal.reason == RemovalReason::kDisplaced &&
        !is_of_other_version && !installed_->format1_links.contains(removal.path) &&
        file_system_->get_status(plan_->root.path / removal.path)
            .value_or(std::nullopt)
            .value_or(FileStatus())
            .is_directory) {
      return make_refusal(removal.path,
                          "it is a link to a directory, and no installed version has listed it");
    }
    return {};
  }

  /// They are in ascending order.
  [[nodiscard]] std::span<const Removal> list_obsolete_paths() const {
    return std::span(plan_->removals).first(obsolete_count_);
  }

  /// It counts the entries, because the directory can list an obsolete one in another spelling.
  Result<> check_directory_obsolete(const std::string& directory) {
    auto names = file_system_->list_directory(plan_->root.path / directory);
    RANKCAST_RETURN_IF_ERROR(names);
    // An interrupted fetch can have staged files here.
    std::erase_if(*names, [](const std::string& name) { return name.starts_with(kReservedPathPrefix); });
    const std::string prefix = directory + '/';
    const std::span<const Removal> obsolete_paths = list_obsolete_paths();
    std::set<std::string> obsolete_names;
    for (auto removal = std::ranges::lower_bound(obsolete_paths, prefix, {}, &Removal::path);
         removal != obsolete_paths.end() && removal->path.starts_with(prefix); ++removal) {
      if (get_parent_path(removal->path) != directory) continue;
      obsolete_names.insert(removal->path.substr(prefix.size()));
      if (removal->content.type == EntryType::kDirectory)
        RANKCAST_RETURN_IF_ERROR(check_directory_obsolete(removal->path));
    }
    if (names->size() <= obsolete_names.size()) return {};
    const auto name = std::ranges::find_if(
        *names, [&](const std::string& other) { return !obsolete_names.contains(other); });
    return make_error(
        ErrorCode::kIo,
        "the release replaces a directory with a file or link, but {} is in it and belongs to "
        "{}; move it away",
        (plan_->root.path / directory / *name).string(),
        is_path_listed(installed_->others, prefix + *name) ? "another component" : "no release");
  }

  [[nodiscard]] tl::unexpected<Error> make_refusal(const std::string& path, std::string_view reason) const {
    return make_error(ErrorCode::kIo, "cannot update {}: {}", (plan_->root.path / path).string(), reason);
  }

  FileSystem* file_system_;
  LocalTree* local_;
  const InstalledVersions* installed_;
  CommitPlan* plan_;
  const FileTable* files_;
  PathInspector inspector_;
  SharedPaths others_;
  size_t obsolete_count_ = 0;
  std::set<EntryContent> obsolete_contents_;

  std::vector<FileTimes>
      respelled_directory_times_;  ///< Of the obsolete ones that are listed in another spelling.
};

}  // namespace

Result<> plan_changes(FileSystem& file_system, LocalTree& local, const InstalledVersions& installed,
                      CommitPlan& plan) {
  return ChangePlanner(file_system, local, installed, plan).plan_changes();
}

}  // namespace rankcast
