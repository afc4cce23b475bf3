// An open file of Windows.
#pragma once

#include "base/file_system.hpp"
#include "windows/win32.hpp"

namespace rankcast {

/// Symbolic links, junctions and mounted volumes count as links. No file counts as executable.
Result<FileStatus> get_handle_status(HANDLE handle, const std::filesystem::path& path);

std::shared_ptr<File> make_windows_file(Handle handle, const std::filesystem::path& path, OpenMode mode,
                                        uint64_t volume_id);

}  // namespace rankcast
