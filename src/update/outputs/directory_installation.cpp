#include <algorithm>

#include "base/log.hpp"
#include "update/commit/directory_commit.hpp"
#include "update/commit/partial_downloads.hpp"
#include "update/commit/staged_versions.hpp"
#include "update/commit/staging_planner.hpp"
#include "update/commit/update_planning.hpp"
#include "update/commit/version_commit.hpp"
#include "update/outputs/installation.hpp"
#include "update/preload/preload_set.hpp"

namespace rankcast {
namespace {

class DirectoryInstallation final : public Installation {
 public:
  DirectoryInstallation(FileSystem& file_system, std::filesystem::path output_path, bool defers_commit)
      : file_system_(&file_system),
        output_path_(std::move(output_path)),
        defers_commit_(defers_commit),
        was_link_(is_output_link()) {}

  void set_provenance(const Provenance& provenance,
                      const std::vector<Provenance>& identified_versions) override {
    provenance_ = provenance;
    identified_versions_ = identified_versions;
  }

  Result<LocalRoot> open_root(const std::string& name, const TreeIndex& index) override {
    index_ = &index;
    RANKCAST_RETURN_IF_ERROR(has_output());
    RANKCAST_RETURN_IF_ERROR(open_state());
    if (has_failed_sync_) RANKCAST_RETURN_IF_ERROR(remove_own_entries());
    // The previous owner of the lock, or the recovery, can have changed the output.
    RANKCAST_RETURN_IF_ERROR(has_output());
    if (!identified_versions_.empty())
      RANKCAST_RETURN_IF_ERROR(save_reconciled_records(*state_, identified_versions_));
    Result<CommitPlan> plan = begin_plan(*state_, name, provenance_, index, installed_);
    RANKCAST_RETURN_IF_ERROR(plan);
    plan_ = std::move(*plan);
    confined_file_system_ = file_system_->confine_changes(output_path_, plan_.root.relocated_directories);
    RANKCAST_RETURN_IF_ERROR(load_staged_versions());
    return plan_.root;
  }

  FileStamps read_stamps() override {
    if (plan_.has_mixed_versions) return {};
    FileStamps stamps = read_file_stamps(*file_system_, output_path_);
    // A fetch of the installed version is a repair, which must find damage that has changed no time.
    if (std::ranges::any_of(installed_.replaced, [this](const VersionRecord& record) {
          return record.provenance.table_hash == provenance_.table_hash;
        }))
      stamps.recent.clear();
    return stamps;
  }

  [[nodiscard]] bool may_have_unrecorded_version(const LocalTree& local) const override {
    return provenance_.statement && !provenance_.statement->predecessors.empty() &&
           installed_.replaced.empty() && !plan_.has_mixed_versions &&
           (has_unrecorded_files(local) || has_unrecorded_part(local));
  }

  Result<> adopt_versions(std::span<const AdoptedVersion> versions) override {
    return rankcast::adopt_versions(*state_, plan_.root, versions, index_->files, installed_);
  }

  Result<std::vector<LocalRange>> prepare_update(LocalTree& local) override {
    const FileTable& files = index_->files;
    if (defers_commit_ && !installed_.others.empty())
      RANKCAST_RETURN_IF_ERROR(invalidate_borrowed_files(local));
    RANKCAST_RETURN_IF_ERROR(plan_update(*state_, installed_, local, plan_));
    std::vector<PartialDownload> own_downloads = take_own_downloads();
    kept_version_name_ = find_kept_version(local);
    installed_ = {};
    RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(plan_.root.path));
    RANKCAST_RETURN_IF_ERROR(choose_locations(*confined_file_system_, *locations_, files, plan_));
    for (const PartialDownload& download : std::exchange(own_downloads, {})) {
      rename_partial_files(*confined_file_system_, *locations_, download, plan_, files, list_kept_names());
      std::ignore = file_system_->remove_file(download.record_path);
    }
    RANKCAST_RETURN_IF_ERROR(make_room_beside_partial_downloads());
    RANKCAST_RETURN_IF_ERROR(make_room_beside_staged_versions());
    auto staged_ranges = find_staged_ranges(*file_system_, *locations_, files, plan_, list_kept_names());
    RANKCAST_RETURN_IF_ERROR(staged_ranges);
    SpaceCounter space = count_required_space(*file_system_, *locations_, *index_, plan_, *staged_ranges);
    if (Result<> result = check_volume_space(*file_system_, space.get_volumes()); !result) {
      // With this cause, the caller erases the preload.
      subtract_preload_space(space);
      if (check_volume_space(*file_system_, space.get_volumes()))
        result.error().file_cause = FileErrorCause::kNoSpace;
      if (!staged_ranges->empty()) record_partial_download(*state_, plan_, files);
      return tl::unexpected(result.error());
    }
    record_partial_download(*state_, plan_, files);
    RANKCAST_RETURN_IF_ERROR(allocate_staged_files(*confined_file_system_, *locations_, files, plan_));
    return staged_ranges;
  }

  Result<std::shared_ptr<File>> open_staged_file(const TreeEntry& entry) override {
    return confined_file_system_->open_replacement_file(get_staged_path(entry), OpenMode::kReadWriteOrCreate,
                                                        {});
  }

  [[nodiscard]] std::filesystem::path get_spool_path() const override {
    return state_->get_path() / kSpoolFileName;
  }

  Result<bool> sync_partial_files(const EntryList& entries, const EntryList& complete_entries) override {
    const bool has_times = record_staged_times(complete_entries).has_value();
    EntryList files = entries;
    // seal_staged_files() reports a removed file.
    std::erase_if(files, [this](const TreeEntry* entry) {
      return !file_system_->get_link_status(get_staged_path(*entry)).value_or(FileStatus());
    });
    const Result<> result = sync_files(files);
    // The download continues, because the next fetch then needs only the pieces that the disk lacks.
    if (!result && result.error().file_cause != FileErrorCause::kTransient) partial_sync_result_ = result;
    return has_times && result && evict_staged_pages(complete_entries);
  }

  Result<> seal_staged_files(const EntryList& entries) override {
    for (const TreeEntry& entry : index_->files.get_entries()) {
      if (entry.type == EntryType::kLink && is_staged(entry))
        RANKCAST_RETURN_IF_ERROR(
            confined_file_system_->create_link(get_staged_path(entry), entry.link_target));
    }
    RANKCAST_RETURN_IF_ERROR(record_staged_times(entries));
    if (Result<> result = sync_files(entries); !result) {
      has_failed_sync_ = result.error().file_cause != FileErrorCause::kTransient;
      return result;
    }
    RANKCAST_RETURN_IF_ERROR(evict_staged_pages(entries));
    return std::exchange(partial_sync_result_, {});
  }

  Result<> commit_update(const LocalTree& /*local*/) override {
    // The end of the fetch removes a staged single file, with its data.
    std::erase_if(superseded_versions_, [](const StagedVersion& staged) { return !staged.commit; });
    RANKCAST_RETURN_IF_ERROR(drop_staged_versions(superseded_versions_));
    RANKCAST_RETURN_IF_ERROR(adopt_new_output());
    RANKCAST_RETURN_IF_ERROR(commit_version(*state_, *locations_, *index_, plan_));
    warn_about_kept_version();
    return {};
  }

  Result<> defer_update(const TreeIndex& index, const SourceRecorder& record_source) override {
    const PathList old_names = superseded_names_;
    RANKCAST_RETURN_IF_ERROR(drop_staged_versions(superseded_versions_));
    if (!old_names.empty()) {
      RANKCAST_RETURN_IF_ERROR(
          locations_->remove_unused_entries([&](const StagingLocation& /*location*/, std::string_view name) {
            return !old_names.contains(name);
          }));
    }
    RANKCAST_RETURN_IF_ERROR(write_staged_version(*state_, plan_, index, record_source));
    remove_partial_download(*state_, plan_);  // The staged version now lists its files.
    warn_about_kept_version();
    return {};
  }

  [[nodiscard]] std::vector<std::string> get_displaced_paths() const override {
    return locations_ ? locations_->get_displaced_paths() : std::vector<std::string>();
  }

  void remove_staged_data() override {
    if (is_idle()) std::ignore = remove_own_entries();
  }

  void remove_empty_staging() override {
    if (has_failed_sync_) remove_staged_data();
    if (!is_idle()) return;
    bool has_data = false;
    const Result<> result =
        locations_->remove_unused_entries([&](const StagingLocation& location, std::string_view name) {
          const auto status = file_system_->get_link_status(location.get_path(name));
          const bool is_empty =
              status && *status && (!(*status)->is_regular_file || (*status)->size_bytes == 0);
          has_data |= !is_empty;
          return !is_empty;
        });
    if (result && !has_data && !has_spool()) {
      remove_partial_downloads(*state_);
      remove_staged_data();
    }
    state_->remove_if_empty();
  }

 private:
  [[nodiscard]] bool is_output_link() const {
    return file_system_->get_link_status(output_path_)
        .value_or(std::nullopt)
        .value_or(FileStatus())
        .is_symbolic_link;
  }

  [[nodiscard]] Result<bool> has_output() const {
    // Other commands resolve the link, and so use the lock and the records beside its target.
    if (!was_link_ && is_output_link())
      return make_error(ErrorCode::kIo, "cannot write {}: it has become a link during the fetch",
                        output_path_.string());
    return has_output_directory(*file_system_, output_path_);
  }

  /// Turns a first installation into an update, if the output has been created since the plan.
  Result<> adopt_new_output() {
    if (!plan_.is_first_installation) return {};
    const auto status = file_system_->get_link_status(output_path_);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!status->value_or(FileStatus()).is_directory ||
        StateDirectory::find_path(*file_system_, output_path_) != state_->get_path())
      return {};
    return plan_staged_update(*state_, *locations_, *index_, plan_, index_->files)
        .map([this](CommitPlan plan) { plan_ = std::move(plan); });
  }

  /// Locks the state directory, and leaves it without a commit log.
  Result<> open_state() {
    if (!state_) {
      auto state = StateDirectory::open(*file_system_, output_path_);
      RANKCAST_RETURN_IF_ERROR(state);
      locations_.emplace(state_.emplace(std::move(*state)));
    }
    const CommitLog log(*file_system_, state_->get_path());
    if (const auto action = recover_directory(*state_, *locations_); !action) {
      if (action.error().code != ErrorCode::kConflict) return tl::unexpected(action.error());
      // From here on, only the marker shows that the output is not whole.
      RANKCAST_RETURN_IF_ERROR(create_update_marker(*file_system_, output_path_));
      const auto stored_phase = log.find_phase();
      RANKCAST_RETURN_IF_ERROR(stored_phase);
      const CommitPhase phase = stored_phase->value_or(CommitPhase::kRestoring);
      const auto stored_commit = read_stored_commit(*state_, phase);
      RANKCAST_RETURN_IF_ERROR(stored_commit);
      if (const std::optional<StoredCommit>& commit = *stored_commit) {
        RANKCAST_RETURN_IF_ERROR(write_mixed_version(
            *state_, commit->plan.provenance, phase == CommitPhase::kInstalling ? &commit->index : nullptr));
        remove_published_backups(*file_system_, *locations_, commit->plan);
      }
    }
    return log.remove_plan();
  }

  /// Returns whether no commit can install `staged` any more.
  [[nodiscard]] Result<bool> is_staged_version_void(const StagedVersion& staged) const {
    if (staged.directory.kind == StagedKind::kDirectory && !staged.commit) {
      log_message(LogLevel::kWarning, "{} is damaged, so its version is no longer staged",
                  (staged.directory.path / kStagedPlanName).string());
      return true;
    }
    if (staged.commit) {
      const CommitPlan& plan = staged.commit->plan;
      if (plan_.is_first_installation && !plan.is_first_installation) return true;
      // The name has been published again, so the staged build is withdrawn.
      if (plan.name == plan_.name &&
          !std::ranges::equal(staged.get_index().files.get_piece_hashes(), index_->files.get_piece_hashes()))
        return true;
    }
    return read_staged_publication(*file_system_, staged.directory).map(&StagedPublication::is_withdrawn);
  }

  /// Nothing tells whether a version without a statement is of another component. Any installation therefore
  /// supersedes it, but only a version that replaces it may be staged in its place.
  Result<> load_staged_versions() {
    auto versions = remove_staged_versions(
        *state_, std::bind_front(&DirectoryInstallation::is_staged_version_void, this));
    RANKCAST_RETURN_IF_ERROR(versions);
    superseded_versions_.clear();
    other_staged_versions_.clear();
    for (StagedVersion& staged : *versions) {
      const CommitPlan* plan = staged.commit ? &staged.commit->plan : nullptr;
      const bool is_other =
          plan != nullptr && !supersedes_pending_version(plan_.provenance, plan->provenance);
      if (is_other && defers_commit_ && !plan->provenance.statement && plan->has_changes()) {
        return make_error(
            ErrorCode::kIo,
            "{} is staged for {}, and nothing states that {} replaces it; commit or discard it first",
            plan->name, output_path_.string(), plan_.name);
      }
      (is_other && plan->provenance.statement ? other_staged_versions_ : superseded_versions_)
          .push_back(std::move(staged));
    }
    superseded_names_ = list_all_entry_names(superseded_versions_);
    return {};
  }

  /// Empties `versions`. Their files remain for the next sweep.
  Result<> drop_staged_versions(std::vector<StagedVersion>& versions) {
    for (; !versions.empty(); versions.pop_back())
      RANKCAST_RETURN_IF_ERROR(remove_staged_directory(*state_, versions.back().directory.path));
    superseded_names_ = list_all_entry_names(superseded_versions_);
    return {};
  }

  /// A file can be staged in an ancestor of its `path`, which it must not keep from being removed.
  [[nodiscard]] bool is_under_removal(std::string_view path) const {
    while (!(path = get_parent_path(path)).empty()) {
      if (std::ranges::binary_search(plan_.removals, path, std::greater(), &Removal::path)) return true;
    }
    return false;
  }

  /// Returns the partial downloads of this component, and sets `other_download_names_`.
  std::vector<PartialDownload> take_own_downloads() {
    std::vector<PartialDownload> downloads = read_partial_downloads(*state_);
    other_download_names_.clear();
    std::erase_if(downloads, [this](const PartialDownload& download) {
      if (supersedes_pending_version(plan_.provenance, download.provenance)) return false;
      for (const auto& [path, name] : download.files) {
        if (!is_under_removal(path)) other_download_names_.insert(name);
      }
      return true;
    });
    if (other_download_names_.empty()) return downloads;
    for (const std::string& name : list_staged_entry_names(index_->files, plan_))
      other_download_names_.erase(name);
    return downloads;
  }

  /// Returns the staged names that this fetch neither uses nor removes.
  [[nodiscard]] PathList list_kept_names() const {
    PathList names = superseded_names_;
    names.insert(other_download_names_.begin(), other_download_names_.end());
    return names;
  }

  [[nodiscard]] bool has_spool() const {
    return file_system_->get_link_status(get_spool_path()).value_or(std::nullopt).has_value();
  }

  /// The downloads of other components stay unless this one needs their space, and then so does the spool.
  Result<> make_room_beside_partial_downloads() {
    const auto has_space = [this] {
      return find_staged_ranges(*file_system_, *locations_, index_->files, plan_, list_kept_names())
          .map([this](const std::vector<LocalRange>& ranges) {
            SpaceCounter space = count_required_space(*file_system_, *locations_, *index_, plan_, ranges);
            return check_volume_space(*file_system_, space.get_volumes()).has_value();
          });
    };
    if (!other_download_names_.empty() && has_space() == false) {
      other_download_names_.clear();
      remove_partial_downloads(*state_);
    }
    return has_spool() && has_space() == false ? file_system_->remove_file(get_spool_path()) : Result<>();
  }

  /// A staged version stays until this one is complete, unless this one needs its files or their space. Only
  /// an installation takes the space of other components, because a commit would then omit them.
  Result<> make_room_beside_staged_versions() {
    if (superseded_versions_.empty() && other_staged_versions_.empty()) return {};
    const FileTable& files = index_->files;
    const auto resumable_ranges =
        find_staged_ranges(*file_system_, *locations_, files, plan_, list_kept_names());
    RANKCAST_RETURN_IF_ERROR(resumable_ranges);
    SpaceCounter space = count_required_space(*file_system_, *locations_, *index_, plan_, *resumable_ranges);
    const bool shares_files =
        std::ranges::any_of(list_staged_entry_names(files, plan_),
                            [this](const std::string& name) { return superseded_names_.contains(name); });
    if (!shares_files && check_volume_space(*file_system_, space.get_volumes())) return {};
    for (const StagedVersion& staged : superseded_versions_) subtract_staged_space(space, staged);
    // The caller erases the preload if the update fits only without it.
    subtract_preload_space(space);
    std::vector<StagedVersion> evicted_versions;
    Result<> result = check_volume_space(*file_system_, space.get_volumes());
    for (; !result && !defers_commit_ && !other_staged_versions_.empty(); other_staged_versions_.pop_back()) {
      subtract_staged_space(space, evicted_versions.emplace_back(std::move(other_staged_versions_.back())));
      result = check_volume_space(*file_system_, space.get_volumes());
    }
    RANKCAST_RETURN_IF_ERROR(result);
    for (const StagedVersion& staged : evicted_versions) {
      log_message(LogLevel::kWarning, "{} is no longer staged, because {} needs its disk space",
                  staged.commit->plan.name, plan_.name);
    }
    RANKCAST_RETURN_IF_ERROR(drop_staged_versions(evicted_versions));
    return drop_staged_versions(superseded_versions_);
  }

  void subtract_staged_space(SpaceCounter& space, const StagedVersion& staged) const {
    if (!staged.commit) return;
    const auto& [plan, index] = *staged.commit;
    for (const TreeEntry& entry : index.files.get_entries()) {
      const EntryPlan& entry_plan = plan.entries[index.files.get_entry_index(entry)];
      if (entry_plan.action != EntryAction::kInstall) continue;
      space.subtract_file(entry_plan.location_index == 0
                              ? locations_->get_state_location().directory
                              : output_path_ / plan.staging_directories[entry_plan.location_index - 1],
                          entry.range.size_bytes);
    }
  }

  void subtract_preload_space(SpaceCounter& space) const {
    PreloadSet preloads(*file_system_, output_path_);
    preloads.open_existing_stores();
    space.subtract_file(state_->get_path(), preloads.count_stored_bytes());
  }

  Result<> remove_own_entries() { return remove_plan_entries(*state_, *locations_, plan_); }

  /// A staged version gets its own copy of each file that only another component has, because that one can
  /// change before the commit.
  Result<> invalidate_borrowed_files(LocalTree& local) const {
    SharedPaths others(*file_system_, plan_.root, {installed_.others});
    const FileTable& files = index_->files;
    for (const TreeEntry& entry : files.get_entries()) {
      const size_t index = files.get_entry_index(entry);
      if (entry.type == EntryType::kDirectory || !local.get_entry(index).has_same_content) continue;
      const std::string path = entry.get_path();
      const auto has_file = [&](const VersionRecord& record) {
        return lists_content(record, path, get_listed_content(files, entry));
      };
      const auto other_entries = others.rank_entries(path);
      RANKCAST_RETURN_IF_ERROR(other_entries);
      if (!other_entries->empty() && std::ranges::none_of(installed_.replaced, has_file))
        local.invalidate_entry(index);
    }
    return {};
  }

  /// Returns whether a file that no record lists is in the version's way, or at a path that it has retired.
  [[nodiscard]] bool has_unrecorded_files(const LocalTree& local) const {
    for (size_t path_index = 0; path_index < index_->get_path_count(); ++path_index) {
      const LocalEntry& entry = local.get_entry(path_index);
      const bool is_retired = path_index >= index_->files.get_entries().size();
      if (is_file_type(entry.type) && entry.has_same_content == is_retired &&
          !is_path_listed(installed_.others, index_->get_path_entry(path_index).get_path()))
        return true;
    }
    return false;
  }

  /// Returns whether the output has some of the version's files without a record, and lacks others. The index
  /// no longer shows the other files of a distant version.
  [[nodiscard]] bool has_unrecorded_part(const LocalTree& local) const {
    bool has_file = false;
    bool lacks_file = false;
    for (const TreeEntry& entry : index_->files.get_entries()) {
      if (!is_file_type(entry.type) || is_path_listed(installed_.others, entry.get_path())) continue;
      (local.get_entry(index_->files.get_entry_index(entry)).has_same_content ? has_file : lacks_file) = true;
    }
    return has_file && lacks_file;
  }

  /// Returns the name of an installed version that can be of the same component, although nothing states it.
  /// The name is empty if it is unknown.
  [[nodiscard]] std::optional<std::string> find_kept_version(const LocalTree& local) const {
    if (!installed_.replaced.empty()) return std::nullopt;
    for (const VersionRecord& record : installed_.others) {
      if (!provenance_.statement || !record.provenance.statement) return record.provenance.get_display_name();
    }
    return has_unrecorded_files(local) ? std::optional("") : std::nullopt;
  }

  void warn_about_kept_version() const {
    if (!kept_version_name_) return;
    log_message(
        LogLevel::kWarning,
        "the other files of {} stay in {}, because nothing states that {} replaces it; its publisher can "
        "state that with --component and --adopt",
        kept_version_name_->empty() ? "an earlier installation" : *kept_version_name_, output_path_.string(),
        plan_.name);
  }

  /// Also sets the executable bits, which changes the times.
  Result<> record_staged_times(const EntryList& entries) {
    for (const TreeEntry* entry : entries) {
      EntryPlan& entry_plan = plan_.entries[index_->files.get_entry_index(*entry)];
      const std::filesystem::path path = get_staged_path(*entry);
      auto status = file_system_->get_link_status(path);
      if (status && *status && !entry_plan.has_fixed_mode && get_entry_type(**status) != entry->type) {
        RANKCAST_RETURN_IF_ERROR(open_staged_file(*entry).and_then(
            [&](const auto& file) { return file->set_executable(entry->type == EntryType::kExecutable); }));
        status = file_system_->get_link_status(path);
      }
      RANKCAST_RETURN_IF_ERROR(status);
      if (!*status)
        return make_error(ErrorCode::kIo, "the staged copy of {} has been removed", entry->get_path());
      entry_plan.verified_times =
          get_stable_times(*file_system_, **status, TimeComparison::kModificationTime);
    }
    return {};
  }

  /// No descriptor has been open since the first write, so another process can have received a write error.
  Result<> evict_staged_pages(const EntryList& entries) {
    for (const TreeEntry* entry : entries)
      RANKCAST_RETURN_IF_ERROR(
          open_staged_file(*entry).map([](const auto& file) { file->evict_cached_pages(); }));
    return {};
  }

  Result<> sync_files(std::span<const TreeEntry* const> files) {
    std::vector<std::filesystem::path> directories;
    for (LocationIndex index = 0; index <= plan_.staging_directories.size(); ++index)
      std::ranges::move(locations_->get_location(plan_, index).list_directories(),
                        std::back_inserter(directories));
    // The entry of the staging directory must be durable before that of the log.
    directories.push_back(state_->get_path());
    return file_system_->sync_paths(files.size() + directories.size(), [&](size_t index) {
      return index < files.size() ? get_staged_path(*files[index]) : directories[index - files.size()];
    });
  }

  /// Returns whether this fetch has the lock, and no commit needs the temporary entries.
  [[nodiscard]] bool is_idle() const {
    return state_ &&
           !CommitLog(*file_system_, state_->get_path()).find_phase().value_or(CommitPhase::kRemoving);
  }

  [[nodiscard]] bool is_staged(const TreeEntry& entry) const {
    return plan_.entries[index_->files.get_entry_index(entry)].action == EntryAction::kInstall;
  }

  [[nodiscard]] std::filesystem::path get_staged_path(const TreeEntry& entry) const {
    const EntryPlan& entry_plan = plan_.entries[index_->files.get_entry_index(entry)];
    return locations_->get_staged_path(plan_, entry, entry_plan);
  }

  FileSystem* file_system_;
  std::shared_ptr<FileSystem> confined_file_system_;  ///< For the temporary entries in the output.
  std::filesystem::path output_path_;
  bool defers_commit_;
  bool was_link_;
  Provenance provenance_;
  std::vector<Provenance> identified_versions_;
  std::optional<StateDirectory> state_;
  std::optional<StagingLocations> locations_;
  const TreeIndex* index_ = nullptr;
  InstalledVersions installed_;
  CommitPlan plan_;
  std::optional<std::string> kept_version_name_;  ///< See find_kept_version().

  std::vector<StagedVersion> superseded_versions_;  ///< The staged ones whose position this version takes.
  std::vector<StagedVersion> other_staged_versions_;
  PathList superseded_names_;      ///< Of the files of `superseded_versions_`.
  PathList other_download_names_;  ///< Of the files that unfinished fetches of other components have staged.

  /// The page cache can then return bytes that are not on disk, which a resumed fetch would accept.
  bool has_failed_sync_ = false;
  Result<> partial_sync_result_;
};

}  // namespace

std::unique_ptr<Installation> make_directory_installation(FileSystem& file_system,
                                                          std::filesystem::path output_path,
                                                          bool defers_commit) {
  return std::make_unique<DirectoryInstallation>(file_system, std::move(output_path), defers_commit);
}

}  // namespace rankcast
