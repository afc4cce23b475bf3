#include "update/state/displacement_log.hpp"

#include <set>
#include <sstream>

#include "base/whole_files.hpp"

namespace rankcast {
namespace {

/// Each path in it is relative to the state directory, and follows a null byte.
constexpr std::string_view kDisplacementLogName = "unreported";

}  // namespace

void log_displacement(const StateDirectory& state, const std::filesystem::path& path, bool is_durable) {
  FileSystem& file_system = state.get_file_system();
  const auto file = file_system.open_replacement_file(state.get_path() / kDisplacementLogName,
                                                      OpenMode::kReadWriteOrCreate, {});
  if (!file) return;
  const std::string entry = '\0' + path.lexically_relative(state.get_path()).string();
  const Result<FileStatus> status = (*file)->get_status();
  if (!status || !(*file)->write_at(status->size_bytes, as_byte_span(entry)) || !is_durable) return;
  std::ignore = (*file)->sync_data();
  if (status->size_bytes == 0) std::ignore = file_system.sync_directory(state.get_path());
}

std::vector<std::string> list_displaced_paths(FileSystem& file_system,
                                              const std::filesystem::path& output_path,
                                              std::vector<std::string> reported_paths) {
  const std::filesystem::path state_path = StateDirectory::find_path(file_system, output_path);
  const Bytes log = read_whole_file(file_system, state_path / kDisplacementLogName).value_or(Bytes());
  if (log.empty()) return reported_paths;
  std::set<std::filesystem::path> known_paths(reported_paths.begin(), reported_paths.end());
  std::istringstream stream{std::string(as_string_view(log))};
  for (std::string entry; std::getline(stream, entry, '\0');) {
    const std::filesystem::path path = (state_path / entry).lexically_normal();
    if (!entry.empty() && file_system.get_link_status(path).value_or(std::nullopt) &&
        known_paths.insert(path).second)
      reported_paths.push_back(path.string());
  }
  return reported_paths;
}

void clear_displacement_log(FileSystem& file_system, const std::filesystem::path& output_path) {
  const std::filesystem::path path =
      StateDirectory::find_path(file_system, output_path) / kDisplacementLogName;
  if (file_system.get_link_status(path).value_or(std::nullopt)) std::ignore = file_system.remove_file(path);
}

std::vector<std::string> take_displaced_paths(FileSystem& file_system,
                                              const std::filesystem::path& output_path,
                                              std::vector<std::string> reported_paths) {
  reported_paths = list_displaced_paths(file_system, output_path, std::move(reported_paths));
  clear_displacement_log(file_system, output_path);
  return reported_paths;
}

Result<std::vector<std::filesystem::path>> list_displaced_copies(FileSystem& file_system,
                                                                 const std::filesystem::path& output_path,
                                                                 const std::string& path) {
  const auto state_path = StateDirectory::find_checked_path(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(state_path);
  std::vector<std::filesystem::path> paths;
  while (true) {
    std::filesystem::path copy_path =
        *state_path / "displaced" / fmt::format("{}.{}", path, paths.size() + 1);
    const auto status = file_system.get_link_status(copy_path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status) return paths;
    paths.push_back(std::move(copy_path));
  }
}

}  // namespace rankcast
