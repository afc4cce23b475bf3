#include "client/staging_area.hpp"

#include <utility>

#include "base/identifiers.hpp"

namespace rankcast {
namespace {

/// Leaves space for the suffixes within the usual file name limit of 255 bytes.
constexpr size_t kMaxStemBytes = 240;

std::filesystem::path make_staging_path(const std::filesystem::path& output_path, const char* suffix) {
  std::string stem = output_path.filename().string();
  if (stem.size() > kMaxStemBytes) stem = format_hex(compute_sha256(as_byte_span(stem)));
  return output_path.parent_path() / (stem + suffix);
}

/// Refuses a directory, and a device or pipe, which the final rename would replace.
Result<> check_output_path(FileSystem& file_system, const std::filesystem::path& output_path) {
  const auto status = file_system.get_status(output_path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!output_path.has_filename() || (*status && !(*status)->is_regular_file)) {
    return make_error(ErrorCode::kIo, "cannot write {}: the output must be a regular file",
                      output_path.string());
  }
  return {};
}

}  // namespace

StagingArea::StagingArea(FileSystem& file_system, const std::filesystem::path& output_path)
    : file_system_(&file_system),
      output_path_(output_path),
      directory_(output_path.has_parent_path() ? output_path.parent_path() : "."),
      data_path_(make_staging_path(output_path, ".rankcast-part")) {}

Result<StagingArea> StagingArea::open(FileSystem& file_system, const std::filesystem::path& output_path) {
  RANKCAST_RETURN_IF_ERROR(check_output_path(file_system, output_path));
  StagingArea area(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(area.open_data_file());
  // Staging format 1 has a second file, which a resumed fetch does not need.
  std::ignore = file_system.remove_file(make_staging_path(output_path, ".rankcast-state"));
  std::ignore = area.open_existing_output();
  return area;
}

Result<> StagingArea::open_data_file() {
  const auto file = file_system_->open_file(data_path_, OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(file);
  data_file_ = *file;
  const auto is_locked = data_file_->try_lock();
  RANKCAST_RETURN_IF_ERROR(is_locked);
  // The previous owner can have renamed the file to the output between the two calls above.
  if (!*is_locked || !check_data_file_identity(data_path_)) {
    return make_error(ErrorCode::kIo, "another fetch is writing {}; wait for it or choose another output",
                      output_path_.string());
  }
  const auto status = data_file_->get_status();
  RANKCAST_RETURN_IF_ERROR(status);
  initial_size_bytes_ = status->size_bytes;
  return {};
}

Result<> StagingArea::open_existing_output() {
  const auto file = file_system_->open_file(output_path_, OpenMode::kRead);
  RANKCAST_RETURN_IF_ERROR(file);
  const auto status = (*file)->get_status();
  RANKCAST_RETURN_IF_ERROR(status);
  existing_output_ = *file;
  existing_output_status_ = *status;
  return {};
}

Result<> StagingArea::keep_existing_output() const {
  RANKCAST_RETURN_IF_ERROR(existing_output_->sync_data());
  const auto status = file_system_->get_status(output_path_);
  RANKCAST_RETURN_IF_ERROR(status);
  if (*status != existing_output_status_) {
    return make_error(ErrorCode::kIo, "{} has changed during the fetch", output_path_.string());
  }
  RANKCAST_RETURN_IF_ERROR(remove_data_file());
  return file_system_->sync_directory(directory_);
}

Result<uint64_t> StagingArea::prepare_data_file(uint64_t /*size_bytes*/) {
  return data_file_->get_status().map([](const FileStatus& status) { return status.size_bytes; });
}

Result<> StagingArea::check_data_file_identity(const std::filesystem::path& path) const {
  const auto file_status = data_file_->get_status();
  RANKCAST_RETURN_IF_ERROR(file_status);
  const auto path_status = file_system_->get_status(path);
  RANKCAST_RETURN_IF_ERROR(path_status);
  if (*path_status == *file_status) return {};
  return make_error(ErrorCode::kIo, "{} has been removed or replaced during the fetch", path.string());
}

Result<> StagingArea::remove_data_file() const {
  return check_data_file_identity(data_path_) ? file_system_->remove_file(data_path_) : Result<>{};
}

Result<> StagingArea::sync_data() {
  RANKCAST_RETURN_IF_ERROR(sync_data_file());
  return std::exchange(is_directory_synced_, true) ? Result<>{} : file_system_->sync_directory(directory_);
}

Result<> StagingArea::sync_data_file() const {
  Result<> result = data_file_->sync_data();
  // After a failed sync, the page cache can return bytes that are not on disk, and a second sync succeeds.
  // A resumed fetch would accept those bytes.
  if (!result) std::ignore = data_file_->set_size(0);
  return result;
}

Result<> StagingArea::commit_output(uint64_t size_bytes) const {
  const auto status = data_file_->get_status();
  RANKCAST_RETURN_IF_ERROR(status);
  if (status->size_bytes > size_bytes) RANKCAST_RETURN_IF_ERROR(data_file_->set_size(size_bytes));
  RANKCAST_RETURN_IF_ERROR(sync_data_file());
  RANKCAST_RETURN_IF_ERROR(check_data_file_identity(data_path_));
  RANKCAST_RETURN_IF_ERROR(file_system_->rename_file(data_path_, output_path_));
  // No system call renames a descriptor, so the file can also be replaced between the check and the rename.
  if (auto result = check_data_file_identity(output_path_); !result) {
    std::ignore = file_system_->rename_file(output_path_, data_path_);
    return result;
  }
  return file_system_->sync_directory(directory_);
}

Result<> StagingArea::remove_if_empty() const {
  const auto status = data_file_->get_status();
  RANKCAST_RETURN_IF_ERROR(status);
  return status->size_bytes == 0 ? remove_data_file() : Result<>{};
}

}  // namespace rankcast
