#include "update/directory_changes.hpp"

#include <map>

namespace rankcast {
namespace {

/// Fails unless everything under `directory` is in `obsolete_paths`.
Result<> check_removable(FileSystem& file_system, const std::filesystem::path& root,
                         const std::string& directory, const std::vector<std::string>& obsolete_paths) {
  const auto names = file_system.list_directory(root / directory);
  RANKCAST_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    const std::string path = fmt::format("{}/{}", directory, name);
    if (!std::ranges::binary_search(obsolete_paths, path)) {
      return make_error(
          ErrorCode::kIo,
          "the release replaces a directory with a file or link, but {} is in it and belongs to "
          "no release; move it away",
          (root / path).string());
    }
    if (const auto status = file_system.get_link_status(root / path).value_or(std::nullopt);
        status && status->is_directory) {
      RANKCAST_RETURN_IF_ERROR(check_removable(file_system, root, path, obsolete_paths));
    }
  }
  return {};
}

/// Compares paths with the names in their directories. They can differ on a file system that ignores case.
class SpellingChecker {
 public:
  SpellingChecker(FileSystem& file_system, std::filesystem::path root)
      : file_system_(&file_system), root_(std::move(root)) {}

  /// `path` must exist.
  Result<bool> is_spelled_exactly(std::string_view path) {
    if (path.empty()) return true;
    const std::string_view parent = get_parent_path(path);
    if (!listings_.contains(parent)) listings_.emplace(parent, file_system_->list_directory(root_ / parent));
    const auto& names = listings_.find(parent)->second;
    RANKCAST_RETURN_IF_ERROR(names);
    if (!std::ranges::binary_search(*names, path.substr(path.rfind('/') + 1))) return false;
    return is_spelled_exactly(parent);
  }

 private:
  FileSystem* file_system_;
  std::filesystem::path root_;
  std::map<std::string, Result<std::vector<std::string>>, std::less<>> listings_;
};

class ChangeFinder {
 public:
  ChangeFinder(FileSystem& file_system, std::filesystem::path root, const LocalTree& local)
      : file_system_(&file_system),
        root_(std::move(root)),
        local_(&local),
        files_(&local.get_index().files) {}

  void compare_entries() {
    for (const TreeEntry& entry : files_->get_entries()) {
      const LocalEntry& local_entry = get_local_entry(entry);
      if (!local_entry.has_same_content) {
        changes.changed_entries.push_back(&entry);
      } else if (local_entry.type != entry.type) {
        changes.mode_changes.push_back(&entry);
      } else if (entry.type == EntryType::kDirectory && is_mount_point(entry.get_path(), entry.type)) {
        changes.mount_points.add_path(entry.get_path());
      }
    }
  }

  Result<> find_obsolete_paths(std::vector<std::string> paths) {
    const TreeIndex& index = local_->get_index();
    for (size_t path_index = files_->get_entries().size(); path_index < index.get_path_count();
         ++path_index) {
      if (local_->get_entry(path_index).has_same_content)
        paths.push_back(index.get_path_entry(path_index).get_path());
    }
    std::erase_if(paths, [&](const std::string& path) { return files_->find_entry(path).has_value(); });
    std::ranges::sort(paths);
    paths.erase(std::ranges::unique(paths).begin(), paths.end());
    PathsByInode paths_by_inode;
    PathInspector inspector(*file_system_, root_);
    for (const std::string& path : paths) {
      const auto status = inspector.get_status(path);
      RANKCAST_RETURN_IF_ERROR(status);
      if (!*status) continue;
      paths_by_inode[(*status)->file_id.second].push_back(path);
      changed_directories_.emplace(get_parent_path(path));
      if (is_mount_point(path, get_entry_type(**status))) changes.mount_points.add_path(path);
    }
    const auto kept_paths = find_respelled_paths(paths_by_inode);
    RANKCAST_RETURN_IF_ERROR(kept_paths);
    std::ranges::copy_if(paths, std::back_inserter(changes.obsolete_paths),
                         [&](const std::string& path) { return !kept_paths->contains(path); });
    return {};
  }

  /// Finds what would otherwise stop the update after its first change.
  Result<> check_changes() {
    for (const TreeEntry* entry : changes.changed_entries) {
      const std::optional<EntryType> local_type = get_local_entry(*entry).type;
      if (local_type && is_mount_point(entry->get_path(), *local_type))
        return make_refusal(entry->get_path(), "it is a mount point, and the release replaces it");
      if (local_type == EntryType::kDirectory)
        RANKCAST_RETURN_IF_ERROR(
            check_removable(*file_system_, root_, entry->get_path(), changes.obsolete_paths));
      changed_directories_.emplace(entry->directory);
    }
    for (const TreeEntry* entry : changes.mode_changes) changed_directories_.emplace(entry->directory);
    for (const std::string& volume : changes.mount_points.get_volumes()) {
      if (files_->find_entry(fmt::format("{}/{}", volume, kVolumeStagingName)))
        return make_refusal(volume,
                            "it is a mount point, and the release uses the name of its staging directory");
    }
    return check_directories_writable();
  }

  DirectoryChanges changes;

 private:
  using PathsByInode = std::map<uint64_t, std::vector<std::string_view>>;

  [[nodiscard]] const LocalEntry& get_local_entry(const TreeEntry& entry) const {
    return local_->get_entry(files_->get_entry_index(entry));
  }

  [[nodiscard]] bool is_mount_point(const std::string& path, EntryType local_type) const {
    return local_type != EntryType::kLink && file_system_->is_mount_point(root_ / path);
  }

  [[nodiscard]] tl::unexpected<Error> make_refusal(const std::string& path, std::string_view reason) const {
    return make_error(ErrorCode::kIo, "cannot update {}: {}", (root_ / path).string(), reason);
  }

  /// Returns the old paths that name a kept entry on a file system that ignores case. A hard link has the
  /// inode of the kept entry too, but the directories then list both paths.
  [[nodiscard]] Result<std::set<std::string_view>> find_respelled_paths(const PathsByInode& old_paths) const {
    SpellingChecker checker(*file_system_, root_);
    std::map<uint64_t, bool> has_respelled_entry;
    for (const TreeEntry& entry : files_->get_entries()) {
      const LocalEntry& local_entry = get_local_entry(entry);
      if (!local_entry.has_same_content || !old_paths.contains(local_entry.inode_number)) continue;
      const Result<bool> is_exact = checker.is_spelled_exactly(entry.get_path());
      RANKCAST_RETURN_IF_ERROR(is_exact);
      has_respelled_entry[local_entry.inode_number] |= !*is_exact;
    }
    std::set<std::string_view> respelled_paths;
    for (const auto& [inode_number, is_entry_respelled] : has_respelled_entry) {
      for (const std::string_view path : old_paths.at(inode_number)) {
        const Result<bool> is_exact = checker.is_spelled_exactly(path);
        RANKCAST_RETURN_IF_ERROR(is_exact);
        if (is_entry_respelled || !*is_exact) respelled_paths.insert(path);
      }
    }
    return respelled_paths;
  }

  [[nodiscard]] Result<> check_directories_writable() const {
    PathInspector inspector(*file_system_, root_);
    for (const std::string& directory : changed_directories_) {
      if (file_system_->is_directory_writable(root_ / directory)) continue;
      const auto status = inspector.get_status(directory);
      RANKCAST_RETURN_IF_ERROR(status);
      if (*status && (*status)->is_directory) return make_refusal(directory, "the directory is not writable");
    }
    return {};
  }

  FileSystem* file_system_;
  std::filesystem::path root_;
  const LocalTree* local_;
  const FileTable* files_;
  std::set<std::string> changed_directories_;
};

}  // namespace

Result<DirectoryChanges> find_directory_changes(FileSystem& file_system, const std::filesystem::path& root,
                                                const LocalTree& local,
                                                std::vector<std::string> installed_paths) {
  ChangeFinder finder(file_system, root, local);
  finder.compare_entries();
  RANKCAST_RETURN_IF_ERROR(finder.find_obsolete_paths(std::move(installed_paths)));
  RANKCAST_RETURN_IF_ERROR(finder.check_changes());
  return std::move(finder.changes);
}

}  // namespace rankcast
