// Identifies the version at an output without reading a directory's files.
#pragma once

#include "update/reader/remote_tree.hpp"

namespace rankcast {

/// It is only a hint, because the files of a directory can have changed since their installation.
using IdentityHandler = std::function<void(const std::optional<VersionIdentity>&)>;

/// Of several products in a directory, it selects the one to which `target` belongs.
void identify_installed_version(DiskTasks& tasks, const RemoteTree& target, FileSystem& file_system,
                                const std::filesystem::path& output_path, IdentityHandler handler);

}  // namespace rankcast
