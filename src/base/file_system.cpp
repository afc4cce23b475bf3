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

Result<std::string> FileSystem::read_text_file(const std::filesystem::path& path) {
  Bytes bytes(kMaxTextFileBytes + 1);
  const Result<size_t> size_bytes =
      open_file(path, OpenMode::kRead).and_then([&](const auto& file) { return file->read_at(0, bytes); });
  RANKCAST_RETURN_IF_ERROR(size_bytes);
  if (*size_bytes > kMaxTextFileBytes)
    return make_error(ErrorCode::kIo, "{} exceeds the limit of {} bytes", path.string(), kMaxTextFileBytes);
  return std::string(as_string_view(bytes).substr(0, *size_bytes));
}

Result<bool> FileSystem::rename_without_replacing(const std::filesystem::path& source,
                                                  const std::filesystem::path& destination) {
  const auto status = get_uncached_link_status(destination);
  RANKCAST_RETURN_IF_ERROR(status);
  if (*status) return false;
  return rename_file(source, destination).map([] { return true; });
}

Result<> FileSystem::remove_empty_directory(const std::filesystem::path& path) {
  const auto status = get_link_status(path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status || !(*status)->is_directory) return {};
  return list_directory(path).and_then(
      [&](const std::vector<std::string>& names) { return names.empty() ? remove_file(path) : Result<>(); });
}

Result<> FileSystem::run_concurrently(std::span<const Operation> operations) {
  Result<> first_result;
  for (const Operation& operation : operations) {
    if (Result<> result = operation(); first_result) first_result = std::move(result);
  }
  return first_result;
}

std::vector<Result<>> FileSystem::remove_files(std::span<const std::filesystem::path> paths) {
  std::vector<Result<>> results;
  for (const std::filesystem::path& path : paths) results.push_back(remove_file(path));
  return results;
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
