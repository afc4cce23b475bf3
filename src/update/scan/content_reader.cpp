#include "update/scan/content_reader.hpp"

namespace rankcast {

Result<LocalContent> read_local_content(FileSystem& file_system, const std::filesystem::path& path,
                                        const FileStatus& status, ContentCache& cache) {
  if (const auto cached = cache.find(path); cached != cache.end() && status.is_regular_file &&
                                            cached->second.content.size_bytes == status.size_bytes &&
                                            cached->second.verified_times == get_file_times(status))
    return cached->second;
  const std::optional<FileTimes> times = get_stable_times(file_system, status, TimeComparison::kBothTimes);
  const auto is_damaged = [](const Result<EntryContent>& result) {
    return !result && result.error().file_cause == FileErrorCause::kDamagedData;
  };
  Result<EntryContent> content = read_entry_content(file_system, path, status);
  // One failed read must not make an intact file count as the user's.
  if (is_damaged(content)) content = read_entry_content(file_system, path, status);
  if (is_damaged(content) && status.is_regular_file)
    return LocalContent{{EntryType::kFile, status.size_bytes}, get_file_times(status), true};
  RANKCAST_RETURN_IF_ERROR(content);
  return cache[path] = {*content, times};
}

Result<bool> has_local_content(FileSystem& file_system, const std::filesystem::path& path,
                               const EntryContent& content, ContentCache& cache) {
  const auto status = file_system.get_link_status(path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status || ((*status)->is_regular_file && (*status)->size_bytes != content.size_bytes)) return false;
  return read_local_content(file_system, path, **status, cache).map([&](const LocalContent& local) {
    return local.content == content;
  });
}

}  // namespace rankcast
