// The temporary entries of an update: staged files, and the backups of what they replace. They are in the
// state directory or, where a rename from there fails or loses inherited attributes, beside their
// destinations. Every method that is not a getter blocks.
#pragma once

#include "update/plan/commit_plan.hpp"

namespace rankcast {

/// It depends only on the component and on the entry's path, size and type, so a later fetch finds the file.
ShortHash compute_staged_name_hash(const CommitPlan& plan, const TreeEntry& entry);
std::string get_staged_name(const CommitPlan& plan, const TreeEntry& entry);

/// An entry whose name starts with it has been in the output, and can be the user's.
inline constexpr std::string_view kBackupPrefix = "old-";

std::string get_backup_name(std::string_view path);

class StagingLocations {
 public:
  using NameFilter = std::function<bool(const StagingLocation&, std::string_view name)>;

  /// `state` must outlive the object.
  explicit StagingLocations(const StateDirectory& state) : state_(&state) {}

  [[nodiscard]] StagingLocation get_state_location() const { return {state_->get_path() / "staging"}; }

  /// A program that empties the staging directory must not destroy both versions.
  [[nodiscard]] StagingLocation get_state_backup_location() const { return {state_->get_path() / "backup"}; }

  [[nodiscard]] StagingLocation get_backup_location(const CommitPlan& plan, LocationIndex index) const;

  /// Creates the directories of a location in the state directory, in place of any links.
  [[nodiscard]] Result<> create_state_directories(const StagingLocation& location) const;

  /// The probes for the state directory are beside its staged files, not among them.
  [[nodiscard]] StagingLocation get_state_probe_location() const {
    return get_output_location(state_->get_path());
  }
  [[nodiscard]] StagingLocation get_location(const CommitPlan& plan, LocationIndex index) const;
  [[nodiscard]] std::filesystem::path get_staged_path(const CommitPlan& plan, const TreeEntry& entry,
                                                      const EntryPlan& entry_plan) const {
    return get_location(plan, entry_plan.location_index).get_path(get_staged_name(plan, entry));
  }

  /// Durably lists subdirectories of the output before they get temporary entries.
  [[nodiscard]] Result<> add_directories(std::span<const std::string> directories) const;

  /// Removes the temporary entries, except those that `is_used` selects and those of staged versions.
  /// Backups are displaced instead, so there must be no unfinished commit.
  Result<> remove_unused_entries(const NameFilter& is_used);

  /// Also removes the provisional root, the staging and backup directories, the list, the spool, and the
  /// records of partial downloads.
  Result<> remove_all_entries();

  /// Moves `source`, which belongs at `path` in the output, to a new name that no update deletes. The rename
  /// uses `file_system`, which can be confined.
  Result<> displace_entry(FileSystem& file_system, const std::filesystem::path& source,
                          std::string_view path);

  /// Prepares `directory` for the entry at `path` in the output, whose ancestors can exclude other users.
  void restrict_access(const std::filesystem::path& directory, std::string_view path) const;

  /// Returns the new paths of the displaced entries.
  [[nodiscard]] const std::vector<std::string>& get_displaced_paths() const { return displaced_paths_; }

 private:
  /// The result also has the root.
  [[nodiscard]] Result<PathList> read_directory_list() const;
  /// Returns the existing shards of `location`, and then itself, each as a location without shards.
  [[nodiscard]] Result<std::vector<StagingLocation>> list_state_parts(const StagingLocation& location) const;
  Result<> sweep_location(const StagingLocation& location, const NameFilter& is_used);
  /// Creates the durable counterpart of the output's `directory`, with no more access than that has.
  Result<> create_displaced_directory(std::string_view directory);
  Result<> rename_to_unused_path(FileSystem& file_system, const std::filesystem::path& source,
                                 const std::filesystem::path& stem, std::string_view separator);

  const StateDirectory* state_;
  std::vector<std::string> displaced_paths_;
  std::set<std::filesystem::path> durable_directories_;
};

}  // namespace rankcast
