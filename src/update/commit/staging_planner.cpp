#include "update/commit/staging_planner.hpp"

#include "update/scan/file_system_probes.hpp"

namespace rankcast {
namespace {

/// Larger files are allocated at the start, which keeps them contiguous although they are written out of
/// order.
constexpr uint64_t kMinReservedFileBytes = uint64_t{16} << 20;

constexpr size_t kMaxUnshardedCount = 1000;

/// The entry index for each name of a staged file.
using StagedNames = std::map<std::string, size_t, std::less<>>;

StagedNames list_staged_names(const FileTable& files, const CommitPlan& plan) {
  StagedNames names;
  for (size_t index = 0; index < plan.entries.size(); ++index) {
    const TreeEntry& entry = files.get_entries()[index];
    if (plan.entries[index].action == EntryAction::kInstall && is_file_type(entry.type))
      names.emplace(get_staged_name(plan, entry), index);
  }
  return names;
}

/// Returns how much of `final_size_bytes` the staged file at `path`, of `size_bytes`, already has on its
/// disk.
uint64_t count_staged_space(FileSystem& file_system, const std::filesystem::path& path, uint64_t size_bytes,
                            uint64_t final_size_bytes) {
  if (final_size_bytes >= kMinReservedFileBytes || size_bytes >= final_size_bytes) return final_size_bytes;
  const auto file = file_system.open_replacement_file(path, OpenMode::kRead, {});
  return std::clamp<uint64_t>(file ? (*file)->get_allocated_bytes() : 0, size_bytes, final_size_bytes);
}

/// The *anchor* of a changed path is its innermost ancestor that exists throughout the commit. The new entry
/// inherits its attributes, and is on its volume.
class LocationChooser {
 public:
  LocationChooser(FileSystem& file_system, StagingLocations& locations, const FileTable& files,
                  CommitPlan& plan)
      : file_system_(&file_system), locations_(&locations), files_(&files), plan_(&plan) {}

  Result<> choose_locations() {
    collect_anchors();
    if (!plan_->is_sharded) plan_->is_sharded = needs_shards();
    const StagingLocation state_location = locations_->get_location(*plan_, 0);
    RANKCAST_RETURN_IF_ERROR(locations_->create_state_directories(state_location));
    state_traits_ = file_system_->get_directory_traits(state_location.directory);
    RANKCAST_RETURN_IF_ERROR(select_probed_anchors());
    RANKCAST_RETURN_IF_ERROR(probe_anchors());
    assign_locations();
    return {};
  }

 private:
  struct Anchor {
    bool has_nested_entries = false;  ///< A staged file or a backup moves between it and a subdirectory.
    bool has_new_files = false;
    const TreeEntry* link = nullptr;  ///< One of the new links.
    bool has_state_attributes = false;
    bool is_probed = false;
    std::vector<std::string> unusual_paths;
    LocationIndex location_index = 0;
    bool has_fixed_mode = false;
  };

  /// FAT and exFAT search a directory linearly.
  [[nodiscard]] bool needs_shards() const {
    const size_t new_count = std::ranges::count(plan_->entries, EntryAction::kInstall, &EntryPlan::action);
    return std::max(new_count, plan_->removals.size()) > kMaxUnshardedCount &&
           file_system_->get_volume_traits(locations_->get_state_location().directory.parent_path())
               .may_lack_modes;
  }

  /// The root is always probed. A subdirectory is not if its traits predict the same result.
  Result<> select_probed_anchors() {
    const DirectoryTraits root_traits = file_system_->get_directory_traits(plan_->root.path);
    std::vector<std::string> directories;
    for (auto& [path, anchor] : anchors_) {
      const DirectoryTraits traits = file_system_->get_directory_traits(plan_->root.path / path);
      anchor.has_state_attributes = traits.inherited_attributes == state_traits_.inherited_attributes;
      anchor.is_probed =
          path.empty() || !traits.has_predictable_renames || traits != root_traits || traits != state_traits_;
      if (anchor.is_probed && !path.empty()) directories.push_back(path);
    }
    return locations_->add_directories(directories);
  }

  [[nodiscard]] std::string_view find_anchor_path(std::string_view directory) const {
    std::string_view anchor_path = directory;
    for (; !directory.empty(); directory = get_parent_path(directory)) {
      const std::optional<size_t> index = files_->find_entry(directory);
      const auto removal =
          std::ranges::equal_range(plan_->removals, directory, std::greater(), &Removal::path);
      if (index ? plan_->entries[*index].action == EntryAction::kInstall
                : !removal.empty() && removal.front().reason != RemovalReason::kObsolete)
        anchor_path = get_parent_path(directory);
    }
    return anchor_path;
  }

  Anchor& get_anchor(std::string_view directory) {
    if (last_anchor_ == nullptr || directory != last_directory_) {
      last_directory_ = directory;
      last_anchor_ = &*anchors_.try_emplace(std::string(find_anchor_path(directory))).first;
    }
    return last_anchor_->second;
  }

  Anchor& add_change(std::string_view directory, EntryType type) {
    Anchor& anchor = get_anchor(directory);
    anchor.has_nested_entries |= type != EntryType::kDirectory && directory != last_anchor_->first;
    return anchor;
  }

  void collect_anchors() {
    if (plan_->has_changes()) get_anchor("");  // It gets the update marker.
    for (const TreeEntry& entry : files_->get_entries()) {
      if (plan_->entries[files_->get_entry_index(entry)].action != EntryAction::kInstall) continue;
      Anchor& anchor = add_change(entry.directory, entry.type);
      anchor.has_new_files |= is_file_type(entry.type);
      if (entry.type == EntryType::kLink) anchor.link = &entry;
      if (needs_name_probe(entry.name)) anchor.unusual_paths.push_back(entry.get_path());
    }
    for (const Removal& removal : plan_->removals)
      add_change(get_parent_path(removal.path), removal.content.type);
  }

  Result<> probe_anchors() {
    for (auto& [path, anchor] : anchors_) {
      const std::filesystem::path directory = remove_trailing_separator(plan_->root.path / path);
      if (!file_system_->is_directory_writable(directory))
        return make_error(ErrorCode::kIo, "cannot update {}: the directory is not writable",
                          directory.string());
      RANKCAST_RETURN_IF_ERROR(choose_location(path, get_output_location(directory), anchor));
      const StagingLocation location = anchor.location_index == 0 ? locations_->get_state_probe_location()
                                                                  : get_output_location(directory);
      if (anchor.link != nullptr) RANKCAST_RETURN_IF_ERROR(probe_link(*file_system_, location, *anchor.link));
      if (!anchor.unusual_paths.empty())
        RANKCAST_RETURN_IF_ERROR(probe_names(*file_system_, location, anchor.unusual_paths));
      if (!anchor.has_new_files) continue;
      if (!has_modes_.contains(anchor.location_index)) {
        const Result<bool> has_modes = probe_file_modes(*file_system_, location);
        RANKCAST_RETURN_IF_ERROR(has_modes);
        has_modes_[anchor.location_index] = *has_modes;
      }
      anchor.has_fixed_mode = !has_modes_[anchor.location_index];
    }
    return {};
  }

  Result<> choose_location(const std::string& path, const StagingLocation& location, Anchor& anchor) {
    // A first installation ends with a rename out of the state directory.
    if (plan_->is_first_installation)
      return probe_rename(*file_system_, locations_->get_state_probe_location(), location);
    if (anchor.is_probed) {
      if (anchor.has_state_attributes &&
          probe_rename(*file_system_, locations_->get_state_probe_location(), location))
        return {};
    } else if (anchors_.begin()->second.location_index == 0) {
      return {};
    }
    if (!anchor.is_probed) RANKCAST_RETURN_IF_ERROR(locations_->add_directories({&path, 1}));
    plan_->staging_directories.push_back(path);
    anchor.location_index = plan_->staging_directories.size();
    // State format 1 has this staging directory in each mount point.
    if (!files_->find_entry(path + "/.rankcast-staging"))
      std::ignore = remove_recursively(*file_system_, location.directory / ".rankcast-staging");
    return anchor.has_nested_entries ? probe_rename_to_subdirectory(*file_system_, location)
                                     : probe_rename(*file_system_, location, location);
  }

  void assign_locations() {
    for (const TreeEntry& entry : files_->get_entries()) {
      EntryPlan& entry_plan = plan_->entries[files_->get_entry_index(entry)];
      if (entry_plan.action != EntryAction::kInstall) continue;
      const Anchor& anchor = get_anchor(entry.directory);
      entry_plan.location_index = anchor.location_index;
      entry_plan.has_fixed_mode = anchor.has_fixed_mode;
    }
    for (Removal& removal : plan_->removals)
      removal.location_index = get_anchor(get_parent_path(removal.path)).location_index;
  }

  FileSystem* file_system_;
  StagingLocations* locations_;
  const FileTable* files_;
  CommitPlan* plan_;
  DirectoryTraits state_traits_;
  std::map<std::string, Anchor> anchors_;
  std::map<LocationIndex, bool> has_modes_;
  std::string_view last_directory_;
  std::pair<const std::string, Anchor>* last_anchor_ = nullptr;
};

}  // namespace

Result<> choose_locations(FileSystem& file_system, StagingLocations& locations, const FileTable& files,
                          CommitPlan& plan) {
  return LocationChooser(file_system, locations, files, plan).choose_locations();
}

PathList list_staged_entry_names(const FileTable& files, const CommitPlan& plan) {
  PathList names;
  for (const TreeEntry& entry : files.get_entries()) {
    if (plan.entries[files.get_entry_index(entry)].action == EntryAction::kInstall &&
        entry.type != EntryType::kDirectory)
      names.insert(get_staged_name(plan, entry));
  }
  return names;
}

Result<std::vector<LocalRange>> find_staged_ranges(FileSystem& file_system, StagingLocations& locations,
                                                   const FileTable& files, const CommitPlan& plan,
                                                   const PathList& kept_names) {
  std::optional<StagedNames> entry_indexes;  // Most fetches find no temporary entry, and so need none.
  std::vector<LocalRange> ranges;
  const auto adopt_file = [&](const StagingLocation& location, std::string_view name) {
    if (kept_names.contains(name)) return true;
    if (!entry_indexes) entry_indexes = list_staged_names(files, plan);
    const auto match = entry_indexes->find(name);
    if (match == entry_indexes->end()) return false;
    const size_t index = match->second;
    const auto status = file_system.get_link_status(location.get_path(name)).value_or(std::nullopt);
    if (locations.get_location(plan, plan.entries[index].location_index).get_path(name) !=
            location.get_path(name) ||
        !status || !status->is_regular_file || status->link_count > 1 ||
        status->size_bytes > files.get_entries()[index].range.size_bytes) {
      return false;
    }
    ranges.push_back({index, {0, status->size_bytes}});
    return true;
  };
  RANKCAST_RETURN_IF_ERROR(locations.remove_unused_entries(adopt_file));
  return ranges;
}

SpaceCounter count_required_space(FileSystem& file_system, const StagingLocations& locations,
                                  const TreeIndex& tree_index, const CommitPlan& plan,
                                  std::span<const LocalRange> staged_ranges) {
  const FileTable& files = tree_index.files;
  std::vector<std::filesystem::path> directories;
  for (LocationIndex index = 0; index <= plan.staging_directories.size(); ++index)
    directories.push_back(locations.get_location(plan, index).directory);
  SpaceCounter counter(file_system);
  for (const TreeEntry& entry : files.get_entries()) {
    const EntryPlan& entry_plan = plan.entries[files.get_entry_index(entry)];
    if (entry_plan.action == EntryAction::kInstall)
      counter.add_entry(directories[entry_plan.location_index], entry);
  }
  counter.add_copied_files(plan.root.path, plan.copied_files);
  if (!counter.get_volumes().empty()) counter.add_commit_state(directories.front(), tree_index);
  for (const auto& [entry_index, range] : staged_ranges) {
    const TreeEntry& entry = files.get_entries()[entry_index];
    const EntryPlan& entry_plan = plan.entries[entry_index];
    counter.subtract_file(directories[entry_plan.location_index],
                          count_staged_space(file_system, locations.get_staged_path(plan, entry, entry_plan),
                                             range.size_bytes, entry.range.size_bytes));
  }
  return counter;
}

Result<> allocate_staged_files(FileSystem& file_system, const StagingLocations& locations,
                               const FileTable& files, const CommitPlan& plan) {
  for (const TreeEntry& entry : files.get_entries()) {
    const EntryPlan& entry_plan = plan.entries[files.get_entry_index(entry)];
    const uint64_t size_bytes = entry.range.size_bytes;
    if (entry_plan.action != EntryAction::kInstall || !is_file_type(entry.type) ||
        (size_bytes > 0 && size_bytes < kMinReservedFileBytes)) {
      continue;
    }
    const std::filesystem::path path = locations.get_staged_path(plan, entry, entry_plan);
    RANKCAST_RETURN_IF_ERROR(
        file_system.open_replacement_file(path, OpenMode::kReadWriteOrCreate, {})
            .and_then([&](const auto& file) { return file->reserve_space(size_bytes); }));
  }
  return {};
}

}  // namespace rankcast
