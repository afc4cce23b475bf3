// The differences between a directory and a version.
#pragma once

#include "update/local_tree.hpp"
#include "update/state_directory.hpp"

namespace rankcast {

struct DirectoryChanges {
  std::vector<std::string> obsolete_paths;  ///< Sorted. Earlier versions have listed them.
  std::vector<const TreeEntry*> changed_entries;
  std::vector<const TreeEntry*> mode_changes;  ///< Files that differ only in their executable bits.
  MountPoints mount_points;
};

/// It blocks. Fails if a change would remove a file that no version has listed, replace a mount point, or
/// write to a read-only directory.
Result<DirectoryChanges> find_directory_changes(FileSystem& file_system, const std::filesystem::path& root,
                                                const LocalTree& local,
                                                std::vector<std::string> installed_paths);

}  // namespace rankcast
