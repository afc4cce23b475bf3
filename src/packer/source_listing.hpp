// Lists the entries of a directory that is to be published, and checks their paths.
#pragma once

#include "tree/file_table.hpp"

namespace rankcast {

/// The result has no hashes. It follows no symbolic link under `root`.
Result<FileTable> list_source_directory(FileSystem& file_system, const std::filesystem::path& root);

}  // namespace rankcast
