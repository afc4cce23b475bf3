// Reads and replaces files that fit in memory. Both block.
#pragma once

#include "base/file_system.hpp"

namespace rankcast {

/// A missing file reads as empty.
Result<Bytes> read_whole_file(FileSystem& file_system, const std::filesystem::path& path);

/// Replaces or creates the file atomically and durably, by way of `path` with the suffix ".new".
Result<> replace_whole_file(FileSystem& file_system, const std::filesystem::path& path, ByteSpan contents);

}  // namespace rankcast
