// Identifies the version at an output without reading a directory's files.
#pragma once

#include "client/disk_tasks.hpp"
#include "tree/preload_plan.hpp"

namespace rankcast {

/// It is only a hint, because the files of a directory can have changed since their installation.
using IdentityHandler = std::function<void(const std::optional<VersionIdentity>&)>;

void identify_installed_version(DiskTasks& tasks, FileSystem& file_system,
                                const std::filesystem::path& output_path, IdentityHandler handler);

}  // namespace rankcast
