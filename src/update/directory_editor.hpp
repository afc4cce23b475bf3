// Applies the changes of an update to a directory. It blocks.
#pragma once

#include "update/directory_changes.hpp"

namespace rankcast {

/// Moves the staged files, which must be durable, into `root`. The update marker exists from before the first
/// change until all changes are durable.
Result<> apply_directory_changes(FileSystem& file_system, const std::filesystem::path& root,
                                 const StateDirectory& state, const FileTable& files,
                                 const DirectoryChanges& changes);

}  // namespace rankcast
