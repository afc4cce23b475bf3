#include "update/staging_removal.hpp"

#include "client/staging_area.hpp"
#include "update/directory_commit.hpp"
#include "update/staged_commit.hpp"

namespace rankcast {
namespace {

Result<> remove_staged_file(FileSystem& file_system, const std::filesystem::path& output_path,
                            uint64_t fetch_id) {
  const auto is_directory = [&](const std::filesystem::path& path) {
    return file_system.get_status(path).value_or(std::nullopt).value_or(FileStatus()).is_directory;
  };
  if (is_directory(output_path) || !is_directory(output_path.parent_path())) return {};
  return StagingArea::open(file_system, output_path, fetch_id).and_then([](const StagingArea& area) {
    return area.remove_staged_data();
  });
}

Result<> remove_staged_entries(const StateDirectory& state, RemovalScope scope) {
  FileSystem& file_system = state.get_file_system();
  StagingLocations locations(state);
  RANKCAST_RETURN_IF_ERROR(recover_directory(state, locations));
  RANKCAST_RETURN_IF_ERROR(CommitLog(file_system, state.get_path()).remove_plan());
  RANKCAST_RETURN_IF_ERROR(remove_staging_records(state));
  RANKCAST_RETURN_IF_ERROR(locations.remove_all_entries());
  if (scope == RemovalScope::kStagedVersion) return {};
  return remove_recursively(file_system,
                            StateDirectory::get_preload_directory(file_system, state.get_output_path()));
}

}  // namespace

Result<> remove_partial_fetch(FileSystem& file_system, const std::filesystem::path& output_path,
                              uint64_t fetch_id, RemovalScope scope) {
  RANKCAST_RETURN_IF_ERROR(remove_staged_file(file_system, output_path, fetch_id));
  const auto status = file_system.get_status(StateDirectory::find_path(file_system, output_path));
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status) return {};
  const Result<StateDirectory> state = StateDirectory::open(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(state);
  Result<> result = remove_staged_entries(*state, scope);
  state->remove_if_empty();
  return result;
}

}  // namespace rankcast
