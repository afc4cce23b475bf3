// The steps of a commit, and their inverses. Each step looks at the disk before it changes an entry, so it
// can be repeated after an interruption, and is durable when it returns. No step overwrites an entry, and
// a file is deleted only if it is staged or has known bytes. Every method blocks.
#pragma once

#include "update/commit/staging_locations.hpp"

namespace rankcast {

class OutputEditor {
 public:
  /// `file_system` is confined to the output. The other arguments must outlive the object.
  OutputEditor(std::shared_ptr<FileSystem> file_system, StagingLocations& locations, const FileTable& files,
               CommitPlan& plan)
      : file_system_(std::move(file_system)), locations_(&locations), files_(&files), plan_(&plan) {}

  /// For CommitPhase::kRemoving and CommitPhase::kRestoring.
  Result<> move_entries_to_backups();
  Result<> restore_backups();
  [[nodiscard]] Result<bool> has_backup(const Removal& removal) const;

  /// For CommitPhase::kInstalling.
  Result<> install_entries();
  Result<> uninstall_entries();

  /// Frees space for a rollback. The installed files are those of the new version only in
  /// CommitPhase::kInstalling.
  Result<> delete_new_files(bool includes_installed_files);

  /// For CommitPhase::kCommitted. A backup that can hold the user's data returns to its path, or is
  /// displaced.
  Result<> delete_backups();

 private:
  using EntryStep = Result<> (OutputEditor::*)(const TreeEntry&, EntryPlan&);
  using RemovalStep = Result<> (OutputEditor::*)(Removal&);
  enum class EntryKind : uint8_t { kDirectory, kOther };
  enum class Order : uint8_t { kParentsFirst, kParentsLast };

  /// Both end with a sync of every directory that such a step can have changed.
  Result<> run_entry_steps(EntryKind kind, Order order, EntryStep step);
  Result<> run_removal_steps(EntryKind kind, Order order, RemovalStep step);
  Result<> sync_changed_paths();
  Result<> create_missing_directories();

  Result<bool> has_content(const std::string& path, const EntryContent& content);
  Result<bool> check_backup(Removal& removal, const FileStatus& status);
  Result<> move_to_backup(Removal& removal);
  Result<> restore_backup(Removal& removal);
  Result<> delete_backup(Removal& removal);
  void delete_checked_backups();
  Result<> remove_old_directory(Removal& removal);
  Result<> restore_old_directory(Removal& removal);
  Result<> create_new_directory(const TreeEntry& entry, EntryPlan& entry_plan);
  Result<> remove_new_directory(const TreeEntry& entry, EntryPlan& entry_plan);
  Result<> install_entry(const TreeEntry& entry, EntryPlan& entry_plan);
  Result<> uninstall_entry(const TreeEntry& entry, EntryPlan& entry_plan);
  Result<> delete_staged_file(const TreeEntry& entry, EntryPlan& entry_plan);
  Result<> delete_installed_file(const TreeEntry& entry, EntryPlan& entry_plan);

  /// Both displace an entry that another program has created at `path`. One that has `content` stays.
  Result<> move_to_path(const std::filesystem::path& source, const std::string& path,
                        const EntryContent& content);
  Result<> create_directory(std::string_view path);

  Result<> displace_occupant(std::string_view path);
  Result<> set_entry_mode(const std::string& path, bool is_executable);
  [[nodiscard]] std::filesystem::path get_backup_path(const Removal& removal) const;

  std::shared_ptr<FileSystem> file_system_;
  StagingLocations* locations_;
  const FileTable* files_;
  CommitPlan* plan_;
  std::optional<PathInspector> inspector_;  ///< Each series of steps has a new one.
  std::vector<const Removal*> deletable_backups_;
  PathList changed_paths_;
  std::set<LocationIndex> changed_locations_;
};

}  // namespace rankcast
