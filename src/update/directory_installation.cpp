#include "update/change_planner.hpp"
#include "update/directory_commit.hpp"
#include "update/installation.hpp"
#include "update/staging_planner.hpp"

namespace rankcast {
namespace {

class DirectoryInstallation final : public Installation {
 public:
  DirectoryInstallation(FileSystem& file_system, std::filesystem::path output_path,
                        std::string requested_name)
      : file_system_(&file_system),
        output_path_(std::move(output_path)),
        requested_name_(std::move(requested_name)) {}

  Result<LocalRoot> open_root(const std::string& name, const TreeIndex& index) override {
    index_ = &index;
    RANKCAST_RETURN_IF_ERROR(has_output());
    RANKCAST_RETURN_IF_ERROR(open_state());
    if (has_failed_sync_) RANKCAST_RETURN_IF_ERROR(locations_->remove_all_entries());
    // The previous owner of the lock, or the recovery, can have created the output.
    const Result<bool> exists = has_output();
    RANKCAST_RETURN_IF_ERROR(exists);
    const std::filesystem::path provisional_root = state_->get_provisional_root();
    RANKCAST_RETURN_IF_ERROR(remove_recursively(*file_system_, provisional_root));
    if (!*exists) RANKCAST_RETURN_IF_ERROR(remove_product_records(*state_));
    const auto marker = file_system_->get_link_status(output_path_ / kUpdateMarkerName);
    RANKCAST_RETURN_IF_ERROR(marker);
    auto products =
        read_installed_products(*file_system_, output_path_, std::array{name, requested_name_}, index);
    RANKCAST_RETURN_IF_ERROR(products);
    products_ = std::move(*products);
    auto root = *exists ? find_local_root(*file_system_, output_path_, products_, index)
                        : LocalRoot{provisional_root};
    RANKCAST_RETURN_IF_ERROR(root);
    plan_ = {.name = name,
             .product_keys = products_.keys,
             .is_first_installation = !*exists,
             .has_mixed_versions = marker->has_value(),
             .root = *root};
    return root;
  }

  Result<std::vector<LocalRange>> prepare_update(LocalTree& local) override {
    const FileTable& files = index_->files;
    local.detect_fixed_modes();
    RANKCAST_RETURN_IF_ERROR(plan_changes(*file_system_, local, std::exchange(products_, {}), plan_));
    RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(plan_.root.path));
    RANKCAST_RETURN_IF_ERROR(choose_locations(*file_system_, *locations_, files, plan_));
    auto staged_ranges = find_staged_ranges(*file_system_, *locations_, files, plan_);
    RANKCAST_RETURN_IF_ERROR(staged_ranges);
    RANKCAST_RETURN_IF_ERROR(check_free_space(*staged_ranges));
    RANKCAST_RETURN_IF_ERROR(allocate_staged_files(*file_system_, *locations_, files, plan_));
    return staged_ranges;
  }

  Result<std::shared_ptr<File>> open_staged_file(const TreeEntry& entry) override {
    return file_system_->open_replacement_file(get_staged_path(entry), OpenMode::kReadWriteOrCreate, {});
  }

  Result<> seal_staged_files() override {
    for (const TreeEntry& entry : index_->files.get_entries()) {
      if (entry.type == EntryType::kLink && is_staged(entry))
        RANKCAST_RETURN_IF_ERROR(file_system_->create_link(get_staged_path(entry), entry.link_target));
    }
    for (const TreeEntry* entry : list_staged_files()) {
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
      entry_plan.verified_times = get_file_times(**status);
    }
    return {};
  }

  Result<> sync_staged_files() override {
    const std::vector<const TreeEntry*> files = list_staged_files();
    const size_t location_count = plan_.staging_directories.size() + 1;
    Result<> result = file_system_->sync_paths(files.size() + location_count + 1, [&](size_t index) {
      // The entry of the staging directory must be durable before that of the log.
      if (index == files.size() + location_count) return state_->get_path();
      return index < files.size() ? get_staged_path(*files[index])
                                  : locations_->get_location(plan_, index - files.size()).directory;
    });
    if (!result) has_failed_sync_ = true;
    return result;
  }

  Result<> commit_update(const LocalTree& /*local*/) override {
    return DirectoryCommit(*state_, *locations_, *index_, plan_).commit_plan();
  }

  Result<> defer_update(const TreeIndex& index) override {
    return CommitLog(*file_system_, state_->get_path()).write_plan(CommitPhase::kStaged, plan_, index);
  }

  [[nodiscard]] std::vector<std::string> get_displaced_paths() const override {
    return locations_ ? locations_->get_displaced_paths() : std::vector<std::string>();
  }

  void remove_staged_data() override {
    if (is_idle()) std::ignore = locations_->remove_all_entries();
  }

  void remove_empty_staging() override {
    if (!is_idle()) return;
    if (has_failed_sync_) remove_staged_data();
    bool has_data = false;
    const Result<> result =
        locations_->remove_unused_entries([&](const StagingLocation& location, std::string_view name) {
          const auto status = file_system_->get_link_status(location.get_path(name));
          const bool is_empty =
              status && *status && (!(*status)->is_regular_file || (*status)->size_bytes == 0);
          has_data |= !is_empty;
          return !is_empty;
        });
    if (result && !has_data) remove_staged_data();
    state_->remove_if_empty();
  }

 private:
  [[nodiscard]] Result<bool> has_output() const {
    const auto status = file_system_->get_status(output_path_);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status || (*status)->is_directory) return status->has_value();
    return make_error(ErrorCode::kIo, "cannot write {}: the release is a directory, but the output is not",
                      output_path_.string());
  }

  /// Locks the state directory, and leaves it without a commit log.
  Result<> open_state() {
    if (!state_) {
      auto state = StateDirectory::open(*file_system_, output_path_);
      RANKCAST_RETURN_IF_ERROR(state);
      locations_.emplace(state_.emplace(std::move(*state)));
    }
    if (const auto action = recover_directory(*state_, *locations_); !action) {
      if (action.error().code != ErrorCode::kConflict) return tl::unexpected(action.error());
      // From here on, only the marker shows that the output is not whole.
      RANKCAST_RETURN_IF_ERROR(create_update_marker(*file_system_, output_path_));
    }
    return CommitLog(*file_system_, state_->get_path()).remove_plan();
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
    return locations_->get_location(plan_, entry_plan.location_index).get_path(get_staged_name(entry));
  }

  [[nodiscard]] std::vector<const TreeEntry*> list_staged_files() const {
    std::vector<const TreeEntry*> entries;
    for (const TreeEntry& entry : index_->files.get_entries()) {
      if (is_file_type(entry.type) && is_staged(entry)) entries.push_back(&entry);
    }
    return entries;
  }

  Result<> check_free_space(std::span<const LocalRange> staged_ranges) {
    const auto volumes =
        compute_required_space(*file_system_, *locations_, index_->files, plan_, staged_ranges);
    RANKCAST_RETURN_IF_ERROR(volumes);
    for (const auto& [directory, required_bytes] : *volumes) {
      const uint64_t free_bytes = file_system_->get_free_space(directory).value_or(required_bytes);
      if (free_bytes >= required_bytes) continue;
      return make_error(ErrorCode::kIo,
                        "cannot reserve {} bytes in {}: No space left on device ({} more bytes must be free)",
                        required_bytes, directory.string(), required_bytes - free_bytes);
    }
    return {};
  }

  FileSystem* file_system_;
  std::filesystem::path output_path_;
  std::string requested_name_;
  std::optional<StateDirectory> state_;
  std::optional<StagingLocations> locations_;
  const TreeIndex* index_ = nullptr;
  InstalledProducts products_;
  CommitPlan plan_;

  /// The page cache can then return bytes that are not on disk, which a resumed fetch would accept.
  bool has_failed_sync_ = false;
};

}  // namespace

std::unique_ptr<Installation> make_directory_installation(FileSystem& file_system,
                                                          std::filesystem::path output_path,
                                                          std::string requested_name) {
  return std::make_unique<DirectoryInstallation>(file_system, std::move(output_path),
                                                 std::move(requested_name));
}

}  // namespace rankcast
