#include "base/file_system.hpp"

#include <algorithm>

namespace rankcast {

Result<> File::erase_range(uint64_t offset, size_t size_bytes) {
  Bytes bytes(size_bytes);
  const Result<size_t> read_bytes = read_at(offset, bytes);
  RANKCAST_RETURN_IF_ERROR(read_bytes);
  if (std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0; })) return {};
  return write_at(offset, Bytes(*read_bytes));
}

Result<> FileSystem::sync_paths(size_t path_count, const PathGetter& get_path) {
  for (size_t index = 0; index < path_count; ++index) {
    const std::filesystem::path path = get_path(index);
    const auto status = get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (*status && (*status)->is_directory) {
      RANKCAST_RETURN_IF_ERROR(sync_directory(path));
    } else {
      RANKCAST_RETURN_IF_ERROR(
          open_file(path, OpenMode::kRead).and_then([](const auto& file) { return file->sync_data(); }));
    }
  }
  return {};
}

}  // namespace rankcast
