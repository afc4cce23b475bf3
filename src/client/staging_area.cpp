#include "client/staging_area.hpp"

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
      state_path_(make_staging_path(output_path, ".rankcast-state")),
      data_path_(make_staging_path(output_path, ".rankcast-part")) {}

Result<StagingArea> StagingArea::open(FileSystem& file_system, const std::filesystem::path& output_path) {
  RANKCAST_RETURN_IF_ERROR(check_output_path(file_system, output_path));
  StagingArea area(file_system, output_path);
  // The first lock prevents opening a data file that its owner is about to rename. The second one excludes a
  // fetch that has locked a state file after its removal.
  RANKCAST_RETURN_IF_ERROR(area.open_state_file());
  RANKCAST_RETURN_IF_ERROR(area.open_data_file());
  std::ignore = area.open_existing_output();
  return area;
}

Result<std::shared_ptr<File>> StagingArea::open_locked_file(const std::filesystem::path& path) const {
  auto file = file_system_->open_file(path, OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(file);
  const auto is_locked = (*file)->try_lock();
  RANKCAST_RETURN_IF_ERROR(is_locked);
  if (!*is_locked) {
    return make_error(ErrorCode::kIo, "another fetch is writing {}; wait for it or choose another output",
                      output_path_.string());
  }
  return file;
}

Result<> StagingArea::open_state_file() {
  const auto file = open_locked_file(state_path_);
  RANKCAST_RETURN_IF_ERROR(file);
  state_file_ = *file;
  Bytes bytes(kMaxStagingStateBytes);
  const auto size_bytes = state_file_->read_at(0, bytes);
  RANKCAST_RETURN_IF_ERROR(size_bytes);
  const auto state = parse_staging_state(ByteSpan(bytes).first(*size_bytes));
  if (!state) {
    return make_error(ErrorCode::kIo, "cannot resume from {}: {}; upgrade rankcast or remove the file",
                      state_path_.string(), state.error().message);
  }
  initial_state_ = *state;
  return {};
}

Result<> StagingArea::open_data_file() {
  const auto file = open_locked_file(data_path_);
  RANKCAST_RETURN_IF_ERROR(file);
  data_file_ = *file;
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
  RANKCAST_RETURN_IF_ERROR(remove_if_empty());
  return file_system_->sync_directory(directory_);
}

Result<> StagingArea::save_state(const StagingState& state) const {
  const Bytes bytes = encode_staging_state(state);
  RANKCAST_RETURN_IF_ERROR(state_file_->write_at(0, bytes));
  RANKCAST_RETURN_IF_ERROR(state_file_->set_size(bytes.size()));
  RANKCAST_RETURN_IF_ERROR(state_file_->sync_data());
  return file_system_->sync_directory(directory_);
}

Result<> StagingArea::check_file_identity(File& file, const std::filesystem::path& path) const {
  const auto file_status = file.get_status();
  RANKCAST_RETURN_IF_ERROR(file_status);
  const auto path_status = file_system_->get_status(path);
  RANKCAST_RETURN_IF_ERROR(path_status);
  if (*path_status == *file_status) return {};
  return make_error(ErrorCode::kIo, "{} has been removed or replaced during the fetch", path.string());
}

Result<> StagingArea::remove_own_file(File& file, const std::filesystem::path& path) const {
  return check_file_identity(file, path) ? file_system_->remove_file(path) : Result<>{};
}

Result<> StagingArea::sync_data() const {
  Result<> result = data_file_->sync_data();
  // After a failed sync, the page cache can return bytes that are not on disk, and a second sync succeeds.
  // A resumed fetch would accept those bytes.
  if (!result) std::ignore = data_file_->set_size(0);
  return result;
}

Result<> StagingArea::commit_output(uint64_t size_bytes) const {
  if (initial_size_bytes_ > size_bytes) RANKCAST_RETURN_IF_ERROR(data_file_->set_size(size_bytes));
  RANKCAST_RETURN_IF_ERROR(sync_data());
  RANKCAST_RETURN_IF_ERROR(check_file_identity(*data_file_, data_path_));
  RANKCAST_RETURN_IF_ERROR(file_system_->rename_file(data_path_, output_path_));
  // No system call renames a descriptor, so the file can also be replaced between the check and the rename.
  if (auto result = check_file_identity(*data_file_, output_path_); !result) {
    std::ignore = file_system_->rename_file(output_path_, data_path_);
    return result;
  }
  RANKCAST_RETURN_IF_ERROR(remove_own_file(*state_file_, state_path_));
  return file_system_->sync_directory(directory_);
}

Result<> StagingArea::remove_if_empty() const {
  const auto status = data_file_->get_status();
  RANKCAST_RETURN_IF_ERROR(status);
  if (status->size_bytes > 0) return {};
  RANKCAST_RETURN_IF_ERROR(remove_own_file(*data_file_, data_path_));
  return remove_own_file(*state_file_, state_path_);
}

}  // namespace rankcast
