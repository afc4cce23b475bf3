// The differences between a directory and a version, and their application. Every function blocks.
#pragma once

#include "update/local_tree.hpp"
#include "update/state_directory.hpp"

namespace rankcast {

struct DirectoryChanges {
  std::vector<std::string> obsolete_paths;  ///< Sorted. Earlier versions have listed them.
  std::vector<const TreeEntry*> changed_entries;
  std::vector<const TreeEntry*> mode_changes;  ///< Files that differ only in their executable bits.
};

/// Fails if the version cannot be installed without removing a file that no version has listed.
Result<DirectoryChanges> find_directory_changes(FileSystem& file_system, const std::filesystem::path& root,
                                                const LocalTree& local,
                                                std::vector<std::string> installed_paths);

/// Moves the staged files, which must be durable, into `root`. The update marker exists from before the first
/// change until all changes are durable.
Result<> apply_directory_changes(FileSystem& file_system, const std::filesystem::path& root,
                                 const StateDirectory& state, const FileTable& files,
                                 const DirectoryChanges& changes);

}  // namespace rankcast
