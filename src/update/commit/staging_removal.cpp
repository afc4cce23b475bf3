#include "update/commit/staging_removal.hpp"

#include "client/staging_area.hpp"
#include "update/commit/directory_commit.hpp"
#include "update/commit/partial_downloads.hpp"
#include "update/commit/staged_commit.hpp"
#include "update/preload/preload_set.hpp"

namespace rankcast {
namespace {

Result<> remove_staged_file(FileSystem& file_system, const std::filesystem::path& output_path,
                            uint64_t fetch_id) {
  const auto is_directory = [&](const std::filesystem::path& path) {
    return file_system.get_status(path).value_or(std::nullopt).value_or(FileStatus()).is_directory;
  };
  if (is_directory(output_path)) {
    std::ignore =
        StagingArea::remove_unlocked_data_files(file_system, output_path);  // The parent can be read-only.
    return {};
  }
  // On a full disk, StagingArea::open() cannot create a file.
  if (!is_directory(output_path.parent_path()) || !StagingArea::has_data_file(file_system, output_path))
    return {};
  return StagingArea::open(file_system, output_path, fetch_id)
      .and_then([](const StagingArea& area) { return area.remove_staged_data(); })
      .and_then([&] { return file_system.sync_directory(output_path.parent_path()); });
}

Result<> remove_preload(FileSystem& file_system, const std::filesystem::path& state_path) {
  RANKCAST_RETURN_IF_ERROR(remove_recursively(file_system, state_path / kPreloadDirectoryName));
  return file_system.sync_directory(state_path);
}

Result<> remove_selected_versions(const StateDirectory& state, const PublicationFilter& is_removed) {
  if (!is_removed) return remove_all_staged_directories(state);
  const auto directories = list_staged_directories(state.get_file_system(), state.get_path());
  RANKCAST_RETURN_IF_ERROR(directories);
  for (const StagedDirectory& directory : *directories) {
    const auto publication = read_staged_publication(state.get_file_system(), directory);
    RANKCAST_RETURN_IF_ERROR(publication);
    if (is_removed(*publication)) RANKCAST_RETURN_IF_ERROR(remove_staged_directory(state, directory.path));
  }
  return {};
}

Result<> remove_staged_entries(const StateDirectory& state, RemovalScope scope,
                               const PublicationFilter& is_removed) {
  FileSystem& file_system = state.get_file_system();
  StagingLocations locations(state);
  // The recovery can need its space.
  if (scope == RemovalScope::kStagedVersionAndPreload)
    RANKCAST_RETURN_IF_ERROR(remove_preload(file_system, state.get_path()));
  const CommitLog log(file_system, state.get_path());
  const Result<RecoveryAction> action = recover_directory(state, locations);
  // Without an unfinished log, no recovery needs the staged files of an output that only a fetch can repair.
  if (!action && (action.error().code != ErrorCode::kConflict || log.find_phase() != std::nullopt))
    return tl::unexpected(action.error());
  // If that fails, the discard is the way to keep the components as they are.
  if (action && scope == RemovalScope::kStagedVersionAndPreload)
    std::ignore = commit_due_versions(state, locations);
  RANKCAST_RETURN_IF_ERROR(remove_selected_versions(state, is_removed));
  if (scope == RemovalScope::kStagingRecords) return {};
  if (scope == RemovalScope::kStagedVersion) return remove_unlisted_entries(state, locations);
  RANKCAST_RETURN_IF_ERROR(locations.remove_all_entries());
  return action.map([](RecoveryAction /*action*/) {});
}

Result<> clear_state_directory(FileSystem& file_system, const std::filesystem::path& output_path,
                               const std::filesystem::path& state_path, RemovalScope scope,
                               const PublicationFilter& is_removed, StateLock* preload_lock = nullptr) {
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
  Result<> result = remove_staged_entries(*state, scope, is_removed);
  if (preload_lock != nullptr) preload_lock->remove_files();
  state->remove_if_empty();
  return result;
}

}  // namespace

Result<> remove_partial_fetch(FileSystem& file_system, const std::filesystem::path& output_path,
                              uint64_t fetch_id, RemovalScope scope, const PublicationFilter& is_removed) {
  if (scope == RemovalScope::kStagedVersionAndPreload)
    RANKCAST_RETURN_IF_ERROR(StateDirectory::remove_wait_locks(file_system, output_path));
  const auto preload_lock = scope != RemovalScope::kStagedVersionAndPreload
                                ? nullptr
                                : StateDirectory::lock_existing_preload(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(preload_lock);
  const auto state_path = StateDirectory::find_checked_path(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(state_path);
  Result<> result;
  if (scope != RemovalScope::kStagingRecords) result = remove_staged_file(file_system, output_path, fetch_id);
  result = result.and_then([&] {
    return clear_state_directory(file_system, output_path, *state_path, scope, is_removed,
                                 preload_lock->get());
  });
  if (*preload_lock) (*preload_lock)->remove_files();
  if (!result || state_path->parent_path() != output_path) return result;
  // The state directory has moved into the output. The former one need not be writable.
  std::ignore = clear_state_directory(file_system, output_path,
                                      make_staging_path(output_path, kReservedPathPrefix), scope, is_removed);
  return {};
}

Result<> write_with_preload_space(FileSystem& file_system, const std::filesystem::path& output_path,
                                  const std::function<Result<>()>& write_file) {
  constexpr uint64_t kStepBytes = 1 << 20;
  constexpr int kMaxStepCount = 8;
  Result<> result = write_file();
  const auto lacks_space = [&] { return !result && result.error().file_cause == FileErrorCause::kNoSpace; };
  if (!lacks_space()) return result;
  const auto lock = StateDirectory::lock_preload_files(file_system, output_path);
  if (!lock) return result;
  PreloadSet preloads(file_system, output_path);
  preloads.open_existing_stores();
  preloads.close_files();
  for (int count = 0; count < kMaxStepCount && lacks_space() && preloads.shrink_largest_file(kStepBytes);
       ++count)
    result = write_file();
  if (*lock) (*lock)->remove_files();
  return result;
}

}  // namespace rankcast
