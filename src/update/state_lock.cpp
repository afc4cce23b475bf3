#include "update/state_lock.hpp"

#include <utility>

#include "client/staging_area.hpp"

namespace rankcast {

Result<std::shared_ptr<StateLock>> StateLock::acquire(FileSystem& file_system,
                                                      const std::filesystem::path& lock_path,
                                                      const std::filesystem::path& output_path) {
  const auto file = file_system.open_replacement_file(lock_path, OpenMode::kReadWriteOrCreate, {});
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
  const Result<bool> is_claimed = lock->claim_directory();
  RANKCAST_RETURN_IF_ERROR(is_claimed);
  if (!*is_claimed) return make_busy_output_error(output_path);
  return lock;
}

// Each process lists the claims after it has created its own, so at least one of two sees the other.
Result<bool> StateLock::claim_directory() {
  const std::string token = file_system_->get_process_token();
  if (token.empty()) return true;
  const std::filesystem::path directory = lock_path_.parent_path();
  const std::string prefix = lock_path_.filename().string() + '.';
  claim_path_ = directory / fmt::format("{}{}.{}", prefix, token, fmt::ptr(this));
  // A full disk must not prevent the recovery or removal that frees space.
  if (const auto file = file_system_->open_replacement_file(claim_path_, OpenMode::kReadWriteOrCreate, {});
      !file && file.error().file_cause != FileErrorCause::kNoSpace)
    return tl::unexpected(file.error());
  const auto names = file_system_->list_directory(directory);
  RANKCAST_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (!name.starts_with(prefix) || owns_entry(name)) continue;
    if (file_system_->is_process_running(name.substr(prefix.size(), name.rfind('.') - prefix.size())))
      return false;
    std::ignore = file_system_->remove_file(directory / name);
  }
  return true;
}

void StateLock::remove_claim() {
  if (!claim_path_.empty()) std::ignore = file_system_->remove_file(std::exchange(claim_path_, {}));
}

void StateLock::remove_files() {
  if (!file_) return;
  std::ignore = file_system_->remove_file(lock_path_);
  file_.reset();
  remove_claim();
  std::ignore = file_system_->remove_empty_directory(lock_path_.parent_path());
}

}  // namespace rankcast
