#include "update/state/staged_directories.hpp"

#include <algorithm>

namespace rankcast {
namespace {

constexpr std::string_view kParkedDirectoryName = "parked";
constexpr std::string_view kDueMarkerName = "staged-due";

bool is_staged_record_name(const std::string& name) {
  return name == kStagedPlanName || name.starts_with("staged-");
}

StagedKind get_staged_kind(const std::vector<std::string>& names) {
  if (std::ranges::count(names, kStagedPlanName) > 0) return StagedKind::kDirectory;
  return std::ranges::count(names, kStagedFileRecordName) > 0 ? StagedKind::kFile : StagedKind::kIncomplete;
}

StagedDirectory describe_staged_directory(const std::filesystem::path& path,
                                          const std::vector<std::string>& names) {
  const StagedKind kind = get_staged_kind(names);
  return {path, kind, kind == StagedKind::kDirectory && std::ranges::count(names, kDueMarkerName) > 0};
}

}  // namespace

Result<std::vector<StagedDirectory>> list_staged_directories(FileSystem& file_system,
                                                             const std::filesystem::path& state_path) {
  const auto names = list_optional_directory(file_system, state_path);
  RANKCAST_RETURN_IF_ERROR(names);
  std::vector<StagedDirectory> directories;
  if (std::ranges::any_of(*names, is_staged_record_name))
    directories.push_back(describe_staged_directory(state_path, *names));
  if (std::ranges::count(*names, kParkedDirectoryName) == 0) return directories;
  const auto numbers = list_optional_directory(file_system, state_path / kParkedDirectoryName);
  RANKCAST_RETURN_IF_ERROR(numbers);
  for (const std::string& number : *numbers) {
    const std::filesystem::path path = state_path / kParkedDirectoryName / number;
    const auto record_names = list_optional_directory(file_system, path);
    RANKCAST_RETURN_IF_ERROR(record_names);
    directories.push_back(describe_staged_directory(path, *record_names));
  }
  return directories;
}

Result<std::filesystem::path> create_staged_directory(const StateDirectory& state) {
  FileSystem& file_system = state.get_file_system();
  const auto used = list_staged_directories(file_system, state.get_path());
  RANKCAST_RETURN_IF_ERROR(used);
  std::filesystem::path path = state.get_path();
  for (size_t number = 1; std::ranges::count(*used, path, &StagedDirectory::path) > 0; ++number)
    path = state.get_path() / kParkedDirectoryName / std::to_string(number);
  if (path == state.get_path()) return path;
  RANKCAST_RETURN_IF_ERROR(file_system.create_directories(path));
  // The write of a record syncs only its directory and the parent of that.
  return file_system.sync_directory(state.get_path()).map([&] { return path; });
}

Result<> mark_due(FileSystem& file_system, const StagedDirectory& directory) {
  RANKCAST_RETURN_IF_ERROR(
      file_system.open_replacement_file(directory.path / kDueMarkerName, OpenMode::kReadWriteOrCreate, {}));
  return file_system.sync_directory(directory.path);
}

Result<bool> has_due_version(FileSystem& file_system, const std::filesystem::path& output_path) {
  const auto status = file_system.get_status(output_path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!status->value_or(FileStatus()).is_directory) return false;
  return StateDirectory::find_checked_path(file_system, output_path)
      .and_then(std::bind_front(list_staged_directories, std::ref(file_system)))
      .map(
          [](const auto& directories) { return std::ranges::any_of(directories, &StagedDirectory::is_due); });
}

Result<> remove_staged_directory(const StateDirectory& state, const std::filesystem::path& directory) {
  FileSystem& file_system = state.get_file_system();
  const auto names = list_optional_directory(file_system, directory);
  RANKCAST_RETURN_IF_ERROR(names);
  if (get_staged_kind(*names) != StagedKind::kIncomplete) {
    for (const std::string_view name : {kStagedFileRecordName, kStagedPlanName})
      RANKCAST_RETURN_IF_ERROR(file_system.remove_file(directory / name));
    // Without its source, the record would be committed unchecked.
    RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(directory));
  }
  if (directory != state.get_path()) {
    RANKCAST_RETURN_IF_ERROR(remove_recursively(file_system, directory));
    return file_system.remove_empty_directory(directory.parent_path());
  }
  for (const std::string& name : *names) {
    if (is_staged_record_name(name)) RANKCAST_RETURN_IF_ERROR(file_system.remove_file(directory / name));
  }
  return {};
}

Result<> remove_all_staged_directories(const StateDirectory& state) {
  const auto directories = list_staged_directories(state.get_file_system(), state.get_path());
  RANKCAST_RETURN_IF_ERROR(directories);
  for (const StagedDirectory& directory : *directories)
    RANKCAST_RETURN_IF_ERROR(remove_staged_directory(state, directory.path));
  return remove_recursively(state.get_file_system(), state.get_path() / kParkedDirectoryName);
}

}  // namespace rankcast
