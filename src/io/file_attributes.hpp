// File::copy_attributes() for the operating system.
#pragma once

#include "base/file_system.hpp"

namespace rankcast {

/// `path` names `descriptor` in errors.
Result<> copy_file_attributes(const std::filesystem::path& source, int descriptor,
                              const std::filesystem::path& path, AttributeCopyMode copy_mode);

/// Returns DirectoryTraits::inherited_attributes of an open directory.
std::string read_inherited_attributes(int descriptor);

/// See FileSystem::restrict_directory_access().
void restrict_directory_permissions(const std::filesystem::path& directory,
                                    const std::filesystem::path& reference);

}  // namespace rankcast
