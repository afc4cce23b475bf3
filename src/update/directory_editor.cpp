#include "update/directory_editor.hpp"

#include <map>
#include <utility>

namespace rankcast {
namespace {

/// Changes the entries of a directory tree, and remembers what it has to sync.
class DirectoryEditor {
 public:
  DirectoryEditor(FileSystem& file_system, std::filesystem::path root, const MountPoints& mount_points)
      : file_system_(&file_system), root_(std::move(root)), mount_points_(&mount_points) {}

  /// Keeps a mount point, and a directory that is not empty afterwards.
  Result<> remove_paths(const std::vector<std::string>& sorted_paths) {
    PathInspector inspector(*file_system_, root_);
    for (size_t count = sorted_paths.size(); count > 0; --count) {
      const std::string& path = sorted_paths[count - 1];
      const auto status = inspector.get_status(path);
      RANKCAST_RETURN_IF_ERROR(status);
      if (!*status || mount_points_->get_volumes().contains(path)) continue;
      if ((*status)->is_directory) {
        const auto names = file_system_->list_directory(root_ / path);
        RANKCAST_RETURN_IF_ERROR(names);
        if (!names->empty()) continue;
      }
      RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(root_ / path));
      add_dirty_path(get_parent_path(path));
    }
    return {};
  }

  /// The parent of `entry` must be a directory.
  Result<> replace_entry(const TreeEntry& entry, const StateDirectory& state) {
    const std::filesystem::path path = root_ / entry.get_path();
    add_dirty_path(entry.directory);
    if (is_file_type(entry.type) &&
        file_system_->rename_file(state.get_staged_path(entry, *mount_points_), path))
      return {};
    const auto status = file_system_->get_link_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    const bool is_directory = *status && (*status)->is_directory;
    if (entry.type == EntryType::kDirectory && is_directory) return {};
    if (is_directory || !is_file_type(entry.type)) RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(path));
    if (entry.type == EntryType::kDirectory) return file_system_->create_directories(path);
    if (entry.type == EntryType::kLink) return file_system_->create_link(path, entry.link_target);
    return file_system_->rename_file(state.get_staged_path(entry, *mount_points_), path);
  }

  Result<> change_mode(const TreeEntry& entry) {
    add_dirty_path(entry.get_path());
    const auto file = file_system_->open_replacement_file(root_ / entry.get_path(), OpenMode::kRead, {});
    RANKCAST_RETURN_IF_ERROR(file);
    return (*file)->set_executable(entry.type == EntryType::kExecutable);
  }

  /// Fails if the parent of `entry` is not a directory under the root. Another program can have replaced it
  /// with a link, and so can a link whose path differs only in case.
  Result<> check_parent(const TreeEntry& entry) {
    const std::string_view parent = entry.directory;
    if (std::exchange(checked_parent_, parent) == parent || parent.empty()) return {};
    const auto status = PathInspector(*file_system_, root_).get_status(parent);
    RANKCAST_RETURN_IF_ERROR(status);
    if (*status && (*status)->is_directory) return {};
    return make_error(ErrorCode::kIo, "{} has changed during the fetch", (root_ / parent).string());
  }

  void add_dirty_path(std::string_view path) { dirty_paths_.emplace(path); }

  Result<> sync_dirty_paths() {
    PathInspector inspector(*file_system_, root_);
    std::map<std::string_view, std::vector<std::string_view>> volume_paths{{"", {""}}};
    dirty_paths_.erase("");
    for (const std::string_view path : dirty_paths_) {
      const auto status = inspector.get_status(path);
      RANKCAST_RETURN_IF_ERROR(status);
      if (*status && !(*status)->is_symbolic_link)
        volume_paths[mount_points_->find_volume(path)].push_back(path);
    }
    for (const auto& [volume, paths] : volume_paths) {
      RANKCAST_RETURN_IF_ERROR(
          file_system_->sync_paths(paths.size(), [&](size_t index) { return root_ / paths[index]; }));
    }
    return {};
  }

 private:
  FileSystem* file_system_;
  std::filesystem::path root_;
  const MountPoints* mount_points_;
  std::string_view checked_parent_;
  std::set<std::string> dirty_paths_;
};

}  // namespace

Result<> apply_directory_changes(FileSystem& file_system, const std::filesystem::path& root,
                                 const StateDirectory& state, const FileTable& files,
                                 const DirectoryChanges& changes) {
  const std::filesystem::path marker_path = root / kUpdateMarkerName;
  const auto marker = file_system.get_link_status(marker_path);
  RANKCAST_RETURN_IF_ERROR(marker);
  DirectoryEditor editor(file_system, root, changes.mount_points);
  if (*marker) {
    // A killed fetch can have left changes anywhere that are not durable.
    for (const std::string& path : changes.obsolete_paths) editor.add_dirty_path(get_parent_path(path));
    for (const TreeEntry& entry : files.get_entries()) editor.add_dirty_path(entry.get_path());
  } else if (changes.obsolete_paths.empty() && changes.changed_entries.empty() &&
             changes.mode_changes.empty()) {
    return file_system.sync_directory(root);
  } else {
    RANKCAST_RETURN_IF_ERROR(file_system.open_file(marker_path, OpenMode::kReadWriteOrCreate));
  }
  RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(root));

  RANKCAST_RETURN_IF_ERROR(editor.remove_paths(changes.obsolete_paths));
  for (const TreeEntry* entry : changes.changed_entries) {
    RANKCAST_RETURN_IF_ERROR(editor.check_parent(*entry));
    RANKCAST_RETURN_IF_ERROR(editor.replace_entry(*entry, state));
  }
  for (const TreeEntry* entry : changes.mode_changes) {
    RANKCAST_RETURN_IF_ERROR(editor.check_parent(*entry));
    RANKCAST_RETURN_IF_ERROR(editor.change_mode(*entry));
  }
  RANKCAST_RETURN_IF_ERROR(editor.sync_dirty_paths());
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(marker_path));
  return file_system.sync_directory(root);
}

}  // namespace rankcast
