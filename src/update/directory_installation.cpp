#include "update/directory_editor.hpp"
#include "update/installation.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kAllocationUnitBytes = 4096;

/// Larger files are allocated at the start, which keeps them contiguous although they are written out of
/// order.
constexpr uint64_t kMinReservedFileBytes = uint64_t{16} << 20;

uint64_t round_to_allocation_units(uint64_t size_bytes) {
  return (size_bytes + kAllocationUnitBytes - 1) / kAllocationUnitBytes * kAllocationUnitBytes;
}

class DirectoryInstallation final : public Installation {
 public:
  DirectoryInstallation(FileSystem& file_system, std::filesystem::path output_path)
      : file_system_(&file_system), output_path_(std::move(output_path)) {}

  Result<std::filesystem::path> open_root() override {
    RANKCAST_RETURN_IF_ERROR(has_output());
    if (!state_) {
      auto state = StateDirectory::open(*file_system_, output_path_);
      RANKCAST_RETURN_IF_ERROR(state);
      state_ = std::move(*state);
    }
    // The previous owner of the lock can have created the output.
    return has_output().map(
        [this](bool exists) { return root_ = exists ? output_path_ : state_->get_provisional_root(); });
  }

  Result<std::vector<LocalRange>> prepare_update(const LocalTree& local) override {
    auto changes =
        state_->read_installed_paths(local.get_index().files).and_then([&](std::vector<std::string> paths) {
          return find_directory_changes(*file_system_, root_, local, std::move(paths));
        });
    RANKCAST_RETURN_IF_ERROR(changes);
    changes_ = std::move(*changes);
    std::vector<LocalRange> staged_ranges;
    for (const std::string& volume : changes_.mount_points.get_volumes()) {
      const auto ranges = prepare_volume(local.get_index().files, volume);
      RANKCAST_RETURN_IF_ERROR(ranges);
      staged_ranges.insert(staged_ranges.end(), ranges->begin(), ranges->end());
    }
    return staged_ranges;
  }

  Result<std::shared_ptr<File>> open_staged_file(const TreeEntry& entry) override {
    return file_system_->open_file(state_->get_staged_path(entry, changes_.mount_points),
                                   OpenMode::kReadWriteOrCreate);
  }

  Result<> commit_update(const LocalTree& local) override {
    const FileTable& files = local.get_index().files;
    for (const std::string& volume : changes_.mount_points.get_volumes())
      RANKCAST_RETURN_IF_ERROR(sync_staged_files(volume));
    RANKCAST_RETURN_IF_ERROR(local.check_kept_entries());
    RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(root_));
    // After an interruption, a fetch of any version can remove the files of both.
    RANKCAST_RETURN_IF_ERROR(state_->write_installed_paths(files, changes_.obsolete_paths));
    RANKCAST_RETURN_IF_ERROR(apply_directory_changes(*file_system_, root_, *state_, files, changes_));
    if (root_ != output_path_) {
      RANKCAST_RETURN_IF_ERROR(file_system_->rename_file(root_, output_path_));
      RANKCAST_RETURN_IF_ERROR(file_system_->sync_directory(output_path_.parent_path()));
    }
    state_->remove_staged_data(changes_.mount_points);
    state_->write_installed_index(local.get_index());
    if (changes_.obsolete_paths.empty()) return {};
    return state_->write_installed_paths(files, {});
  }

  void remove_staged_data() override {
    if (state_) state_->remove_staged_data(changes_.mount_points);
    remove_empty_staging();
  }

  void remove_empty_staging() override {
    if (state_) state_->remove_if_empty(changes_.mount_points);
  }

 private:
  using EntryList = std::vector<const TreeEntry*>;

  [[nodiscard]] Result<bool> has_output() const {
    const auto status = file_system_->get_status(output_path_);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status || (*status)->is_directory) return status->has_value();
    return make_error(ErrorCode::kIo, "cannot write {}: the release is a directory, but the output is not",
                      output_path_.string());
  }

  [[nodiscard]] EntryList list_changed_entries(std::string_view volume) const {
    EntryList entries;
    for (const TreeEntry* entry : changes_.changed_entries) {
      if (changes_.mount_points.find_volume(entry->directory) == volume) entries.push_back(entry);
    }
    return entries;
  }

  Result<std::vector<LocalRange>> prepare_volume(const FileTable& files, std::string_view volume) {
    const EntryList entries = list_changed_entries(volume);
    if (entries.empty()) return {};
    const std::filesystem::path directory = state_->get_staging_directory(volume);
    auto staged_ranges = clean_staging_directory(files, directory, entries);
    RANKCAST_RETURN_IF_ERROR(staged_ranges);
    RANKCAST_RETURN_IF_ERROR(reserve_space(files, volume, entries, *staged_ranges));
    return staged_ranges;
  }

  /// Removes the staged files of other versions, and returns the ranges of the others.
  Result<std::vector<LocalRange>> clean_staging_directory(const FileTable& files,
                                                          const std::filesystem::path& directory,
                                                          const EntryList& entries) {
    if (file_system_->read_link(directory)) RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(directory));
    RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory));
    const auto names = file_system_->list_directory(directory);
    RANKCAST_RETURN_IF_ERROR(names);
    std::vector<bool> is_used(names->size());
    std::vector<LocalRange> ranges;
    for (const TreeEntry* entry : entries) {
      const auto matches = std::ranges::equal_range(*names, StateDirectory::get_staged_name(*entry));
      if (matches.empty()) continue;
      const auto status = file_system_->get_link_status(directory / matches.front()).value_or(std::nullopt);
      if (!status || !status->is_regular_file || status->size_bytes > entry->range.size_bytes) continue;
      is_used[matches.begin() - names->begin()] = true;
      ranges.push_back({files.get_entry_index(*entry), {0, status->size_bytes}});
    }
    for (size_t index = 0; index < names->size(); ++index) {
      if (!is_used[index]) RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(directory / (*names)[index]));
    }
    return ranges;
  }

  Result<> reserve_space(const FileTable& files, std::string_view volume, const EntryList& entries,
                         std::span<const LocalRange> staged_ranges) {
    uint64_t required_bytes = 0;
    for (const TreeEntry* entry : entries) {
      required_bytes += round_to_allocation_units(is_file_type(entry->type) ? entry->range.size_bytes : 1);
    }
    for (const auto& [entry_index, range] : staged_ranges) {
      const uint64_t size_bytes = files.get_entries()[entry_index].range.size_bytes;
      required_bytes -=
          round_to_allocation_units(size_bytes >= kMinReservedFileBytes ? size_bytes : range.size_bytes);
    }
    if (const auto free_bytes = file_system_->get_free_space(state_->get_staging_directory(volume));
        free_bytes && *free_bytes < required_bytes) {
      return make_error(
          ErrorCode::kIo,
          "cannot reserve {} bytes for {}: No space left on device ({} more bytes must be free)",
          required_bytes, (output_path_ / volume).string(), required_bytes - *free_bytes);
    }
    for (const TreeEntry* entry : entries) {
      if (entry->range.size_bytes < kMinReservedFileBytes) continue;
      RANKCAST_RETURN_IF_ERROR(open_staged_file(*entry).and_then(
          [&](const auto& file) { return file->reserve_space(entry->range.size_bytes); }));
    }
    return {};
  }

  Result<> sync_staged_files(std::string_view volume) {
    EntryList files = list_changed_entries(volume);
    std::erase_if(files, [](const TreeEntry* entry) { return !is_file_type(entry->type); });
    if (files.empty()) return {};
    for (const TreeEntry* entry : files) {
      if (entry->type == EntryType::kFile && entry->range.size_bytes > 0) continue;
      const auto file = open_staged_file(*entry);
      RANKCAST_RETURN_IF_ERROR(file);
      if (entry->type == EntryType::kExecutable) RANKCAST_RETURN_IF_ERROR((*file)->set_executable(true));
    }
    Result<> result = file_system_->sync_paths(files.size() + 1, [&](size_t index) {
      return index < files.size() ? state_->get_staged_path(*files[index], changes_.mount_points)
                                  : state_->get_staging_directory(volume);
    });
    // The page cache can now return bytes that are not on disk, which a resumed fetch would accept.
    if (!result) state_->remove_staged_data(changes_.mount_points);
    return result;
  }

  FileSystem* file_system_;
  std::filesystem::path output_path_;
  std::filesystem::path root_;  ///< The output, or the provisional root if that does not exist.
  std::optional<StateDirectory> state_;
  DirectoryChanges changes_;
};

}  // namespace

std::unique_ptr<Installation> make_directory_installation(FileSystem& file_system,
                                                          std::filesystem::path output_path) {
  return std::make_unique<DirectoryInstallation>(file_system, std::move(output_path));
}

}  // namespace rankcast
