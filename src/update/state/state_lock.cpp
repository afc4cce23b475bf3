#include "update/state/state_lock.hpp"

#include <utility>

#include "client/staging_area.hpp"

namespace rankcast {

Result<std::shared_ptr<StateLock>> StateLock::acquire(FileSystem& file_system,
                                                      const std::filesystem::path& lock_path,
                                                      const std::filesystem::path& output_path) {
  auto file = file_system.open_replacement_file(lock_path, OpenMode::kReadWriteOrCreate, {});
  // Root can have created the file in this user's directory.
  if (!file && file.error().file_cause == FileErrorCause::kAccessDenied &&
      file_system.is_directory_writable(lock_path.parent_path()))
    file = file_system.open_replacement_file(lock_path, OpenMode::kRead, {});
  RANKCAST_RETURN_IF_ERROR(file);
  const Result<bool> is_locked = (*file)->try_lock();
  // The previous owner can have removed the file before it was locked here.
  if (is_locked == false || file_system.get_status(lock_path).value_or(std::nullopt) !=
                                (*file)->get_status().value_or(FileStatus())) {
    return make_busy_output_error(output_path);
  }
  auto lock = std::make_shared<StateLock>(file_system, lock_path, *file);
  // FUSE can grant every lock, and has a separate one for each spelling of a path.
  if (is_locked && file_system.get_directory_traits(lock_path.parent_path()).has_predictable_renames)
    return lock;
  auto claim = ProcessClaim::acquire(file_system, lock_path, output_path);
  RANKCAST_RETURN_IF_ERROR(claim);
  lock->claim_ = std::move(*claim);
  return lock;
}

void StateLock::remove_files() {
  if (!file_) return;
  std::ignore = file_system_->remove_file(lock_path_);
  file_.reset();
  claim_.reset();
  std::ignore = file_system_->remove_empty_directory(lock_path_.parent_path());
}

}  // namespace rankcast
