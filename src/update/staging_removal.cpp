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
  // On a full disk, StagingArea::open() cannot create a file.
  if (is_directory(output_path) || !is_directory(output_path.parent_path()) ||
      !StagingArea::has_data_file(file_system, output_path))
    return {};
  return StagingArea::open(file_system, output_path, fetch_id)
      .and_then([](const StagingArea& area) { return area.remove_staged_data(); })
      .and_then([&] { return file_system.sync_directory(output_path.parent_path()); });
}

Result<> remove_preload(FileSystem& file_system, const std::filesystem::path& state_path) {
  RANKCAST_RETURN_IF_ERROR(remove_recursively(file_system, state_path / kPreloadDirectoryName));
  return file_system.sync_directory(state_path);
}

Result<> remove_staged_entries(const StateDirectory& state, RemovalScope scope) {
  FileSystem& file_system = state.get_file_system();
  StagingLocations locations(state);
  // The recovery can need its space.
  if (scope == RemovalScope::kStagedVersionAndPreload)
    RANKCAST_RETURN_IF_ERROR(remove_preload(file_system, state.get_path()));
  RANKCAST_RETURN_IF_ERROR(recover_directory(state, locations));
  RANKCAST_RETURN_IF_ERROR(CommitLog(file_system, state.get_path()).remove_plan());
  RANKCAST_RETURN_IF_ERROR(remove_staging_records(state));
  return scope == RemovalScope::kStagingRecords ? Result<>() : locations.remove_all_entries();
}

Result<> clear_state_directory(FileSystem& file_system, const std::filesystem::path& output_path,
                               const std::filesystem::path& state_path, RemovalScope scope,
                               StateLock* preload_lock = nullptr) {
  const auto status = file_system.get_status(state_path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status) return {};
  Result<StateDirectory> state = StateDirectory::open_path(file_system, output_path, state_path);
  // No command holds a lock whose file does not exist.
  if (!state && state.error().file_cause == FileErrorCause::kNoSpace &&
      scope == RemovalScope::kStagedVersionAndPreload) {
    RANKCAST_RETURN_IF_ERROR(remove_preload(file_system, state_path));
    state = StateDirectory::open_path(file_system, output_path, state_path);
  }
  RANKCAST_RETURN_IF_ERROR(state);
  Result<> result = remove_staged_entries(*state, scope);
  if (preload_lock != nullptr) preload_lock->remove_files();
  state->remove_if_empty();
  return result;
}

/// Returns nullptr if the output has no preload, or if the disk is too full for the file of the lock.
Result<std::shared_ptr<StateLock>> lock_existing_preload(FileSystem& file_system,
                                                         const std::filesystem::path& output_path) {
  if (!file_system.get_link_status(StateDirectory::get_preload_directory(file_system, output_path))
           .value_or(std::nullopt))
    return nullptr;
  auto lock = StateDirectory::lock_preload(file_system, output_path);
  if (!lock && lock.error().file_cause == FileErrorCause::kNoSpace) return nullptr;
  return lock;
}

}  // namespace

Result<> remove_partial_fetch(FileSystem& file_system, const std::filesystem::path& output_path,
                              uint64_t fetch_id, RemovalScope scope) {
  const auto preload_lock = scope != RemovalScope::kStagedVersionAndPreload
                                ? nullptr
                                : lock_existing_preload(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(preload_lock);
  const std::filesystem::path state_path = StateDirectory::find_path(file_system, output_path);
  Result<> result;
  if (scope != RemovalScope::kStagingRecords) result = remove_staged_file(file_system, output_path, fetch_id);
  result = result.and_then([&] {
    return clear_state_directory(file_system, output_path, state_path, scope, preload_lock->get());
  });
  if (*preload_lock) (*preload_lock)->remove_files();
  if (!result || state_path.parent_path() != output_path) return result;
  // The state directory has moved into the output. The former one need not be writable.
  std::ignore = clear_state_directory(file_system, output_path,
                                      make_staging_path(output_path, kReservedPathPrefix), scope);
  return {};
}

}  // namespace rankcast
