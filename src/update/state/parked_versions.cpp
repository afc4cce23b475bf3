#include "update/state/parked_versions.hpp"

#include "base/whole_files.hpp"
#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kParkedNamesFileName = "names";

/// Starts the names of the source and of its withdrawal.
constexpr std::string_view kStagedRecordPrefix = "staged-";

bool has_staged_log(FileSystem& file_system, const std::filesystem::path& directory) {
  return file_system.get_link_status(directory / kStagedLogName).value_or(FileStatus()).has_value();
}

Result<std::vector<std::string>> list_staged_record_names(FileSystem& file_system,
                                                          const std::filesystem::path& directory) {
  return file_system.list_directory(directory).map([](std::vector<std::string> names) {
    std::erase_if(names, [](const std::string& name) { return !name.starts_with(kStagedRecordPrefix); });
    return names;
  });
}

Result<> remove_staged_records(FileSystem& file_system, const std::filesystem::path& directory) {
  const auto names = list_staged_record_names(file_system, directory);
  RANKCAST_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) RANKCAST_RETURN_IF_ERROR(file_system.remove_file(directory / name));
  return {};
}

/// The rename of the log is the atomic step, so no version is ever staged without its own source.
Result<> move_staged_version(FileSystem& file_system, const std::filesystem::path& source,
                             const std::filesystem::path& destination) {
  RANKCAST_RETURN_IF_ERROR(remove_staged_records(file_system, destination));
  const auto names = list_staged_record_names(file_system, source);
  RANKCAST_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    RANKCAST_RETURN_IF_ERROR(read_whole_file(file_system, source / name).and_then([&](const Bytes& bytes) {
      return replace_whole_file(file_system, destination / name, bytes);
    }));
  }
  RANKCAST_RETURN_IF_ERROR(file_system.rename_file(source / kStagedLogName, destination / kStagedLogName));
  RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(destination));
  RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(source));
  return remove_staged_records(file_system, source);
}

}  // namespace

std::vector<std::filesystem::path> list_parked_directories(FileSystem& file_system,
                                                           const std::filesystem::path& state_path) {
  std::vector<std::filesystem::path> directories;
  const std::filesystem::path parent = state_path / kParkedDirectoryName;
  for (const std::string& name : file_system.list_directory(parent).value_or(std::vector<std::string>())) {
    if (has_staged_log(file_system, parent / name)) directories.push_back(parent / name);
  }
  return directories;
}

Result<PathList> read_parked_names(FileSystem& file_system, const std::filesystem::path& state_path) {
  PathList names;
  for (const std::filesystem::path& directory : list_parked_directories(file_system, state_path)) {
    const Result<Bytes> fields = read_state_file(file_system, directory / kParkedNamesFileName);
    RANKCAST_RETURN_IF_ERROR(fields);
    ByteReader reader(*fields);
    names.merge(read_string_list<PathList>(reader));
  }
  return names;
}

Result<> park_staged_version(const StateDirectory& state, const PathList& staged_names) {
  FileSystem& file_system = state.get_file_system();
  const std::vector<std::filesystem::path> used = list_parked_directories(file_system, state.get_path());
  std::filesystem::path directory;
  for (size_t number = 1; directory.empty() || std::ranges::count(used, directory) > 0; ++number)
    directory = state.get_path() / kParkedDirectoryName / std::to_string(number);
  RANKCAST_RETURN_IF_ERROR(file_system.create_directories(directory));
  RANKCAST_RETURN_IF_ERROR(
      write_state_file(file_system, directory / kParkedNamesFileName, [&](const BlockHandler& handle_block) {
        BlockWriter blocks(handle_block);
        write_string_list(blocks, staged_names);
        blocks.flush_block();
      }));
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(state.get_path() / kLogCopyName));
  RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(state.get_path()));
  return move_staged_version(file_system, state.get_path(), directory);
}

Result<> unpark_version(const StateDirectory& state, const std::filesystem::path& directory) {
  RANKCAST_RETURN_IF_ERROR(move_staged_version(state.get_file_system(), directory, state.get_path()));
  return remove_parked_version(state.get_file_system(), directory);
}

Result<> remove_parked_version(FileSystem& file_system, const std::filesystem::path& directory) {
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(directory / kStagedLogName));
  RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(directory));
  RANKCAST_RETURN_IF_ERROR(remove_recursively(file_system, directory));
  return file_system.remove_empty_directory(directory.parent_path());
}

}  // namespace rankcast
