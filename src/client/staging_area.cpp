#include "client/staging_area.hpp"

#include <algorithm>
#include <utility>

#include "base/identifiers.hpp"

namespace rankcast {
namespace {

constexpr size_t kMaxFileNameBytes = 254;
constexpr std::string_view kSharedSuffix = ".rankcast-part";
constexpr std::string_view kRestoredSuffix = ".rankcast-old";
constexpr size_t kFetchIdDigits = 16;

/// Bounds the time for which a cancellation waits.
constexpr size_t kCopiedBytesPerCall = size_t{1} << 20;

std::filesystem::path make_private_path(const std::filesystem::path& output_path, uint64_t fetch_id) {
  return make_staging_path(output_path, fmt::format("{}-{:0{}x}", kSharedSuffix, fetch_id, kFetchIdDigits));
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

std::filesystem::path make_staging_path(const std::filesystem::path& output_path, std::string_view suffix) {
  std::string stem = output_path.filename().string();
  if (stem.size() + suffix.size() > kMaxFileNameBytes) stem = format_hex(compute_sha256(as_byte_span(stem)));
  return output_path.parent_path() / stem.append(suffix);
}

tl::unexpected<Error> make_busy_output_error(const std::filesystem::path& output_path) {
  return make_error(ErrorCode::kIo, "another fetch is writing {}; wait for it or choose another output",
                    output_path.string());
}

Result<bool> has_file_hash(File& file, uint64_t size_bytes, const Digest& expected_hash) {
  Sha256 hash;
  Bytes block;
  for (uint64_t offset = 0; offset < size_bytes; offset += block.size()) {
    block.resize(std::min<uint64_t>(kCopiedBytesPerCall, size_bytes - offset));
    const Result<size_t> read_bytes = file.read_at(offset, block);
    RANKCAST_RETURN_IF_ERROR(read_bytes);
    hash.add_bytes(ByteSpan(block).first(*read_bytes));
  }
  return hash.finish_digest() == expected_hash;
}

StagingArea::StagingArea(FileSystem& file_system, const std::filesystem::path& output_path)
    : file_system_(&file_system),
      output_path_(output_path),
      directory_(output_path.has_parent_path() ? output_path.parent_path() : "."),
      data_path_(make_staging_path(output_path, kSharedSuffix)) {}

Result<StagingArea> StagingArea::open(FileSystem& file_system, const std::filesystem::path& output_path,
                                      uint64_t fetch_id) {
  RANKCAST_RETURN_IF_ERROR(check_output_path(file_system, output_path));
  StagingArea area(file_system, output_path);
  // FUSE has a separate lock for each spelling of a path, and the formats of Windows ignore case.
  if (file_system.get_volume_traits(area.directory_).may_lack_modes) {
    auto claim = ProcessClaim::acquire(file_system, output_path, output_path);
    RANKCAST_RETURN_IF_ERROR(claim);
    area.claim_ = std::move(*claim);
  }
  const Result<bool> is_locked = area.open_shared_file();
  RANKCAST_RETURN_IF_ERROR(is_locked);
  // Staging format 1 has a second file, which a resumed fetch does not need.
  std::ignore =
      file_system.remove_file(std::filesystem::path(area.data_path_).replace_extension("rankcast-state"));
  if (!*is_locked) RANKCAST_RETURN_IF_ERROR(area.open_private_file(fetch_id));
  RANKCAST_RETURN_IF_ERROR(area.data_file_->copy_attributes(output_path, AttributeCopyMode::kWritable));
  const auto status = area.data_file_->get_status();
  RANKCAST_RETURN_IF_ERROR(status);
  area.initial_size_bytes_ = status->size_bytes;
  // Another process can have received the error of a write by an earlier fetch.
  area.data_file_->evict_cached_pages();
  std::ignore = area.open_existing_output();
  return area;
}

std::vector<std::filesystem::path> StagingArea::list_data_paths(FileSystem& file_system,
                                                                const std::filesystem::path& output_path) {
  StagingArea area(file_system, output_path);
  area.is_private_ = true;
  area.data_path_ = make_private_path(output_path, 0);
  return area.list_other_data_files();
}

bool StagingArea::has_data_file(FileSystem& file_system, const std::filesystem::path& output_path) {
  return std::ranges::any_of(list_data_paths(file_system, output_path),
                             [&](const std::filesystem::path& path) {
                               return file_system.get_link_status(path).value_or(FileStatus()).has_value();
                             });
}

Result<> StagingArea::remove_unlocked_data_files(FileSystem& file_system,
                                                 const std::filesystem::path& output_path) {
  for (const std::filesystem::path& path : list_data_paths(file_system, output_path)) {
    const auto file = file_system.open_replacement_file(path, OpenMode::kReadWrite, {});
    if (file && (*file)->try_lock().value_or(true)) RANKCAST_RETURN_IF_ERROR(file_system.remove_file(path));
  }
  return {};
}

Result<bool> StagingArea::open_shared_file() {
  RANKCAST_RETURN_IF_ERROR(open_data_file());
  const Result<bool> is_locked = data_file_->try_lock();
  if (!is_locked) return false;
  // The previous owner can have renamed the file to the output between the two calls above.
  if (!*is_locked || !check_data_file_identity(data_path_)) {
    return make_busy_output_error(output_path_);
  }
  // A FUSE file system can grant every lock.
  const auto second_file = file_system_->open_file(data_path_, OpenMode::kReadWrite);
  return !second_file || !(*second_file)->try_lock().value_or(false);
}

Result<> StagingArea::open_private_file(uint64_t fetch_id) {
  std::ignore = remove_if_empty();
  is_private_ = true;
  data_path_ = make_private_path(output_path_, fetch_id);
  uint64_t max_size_bytes = 0;
  for (const std::filesystem::path& path : list_other_data_files()) {
    const auto file = file_system_->open_replacement_file(path, OpenMode::kRead, output_path_);
    const uint64_t size_bytes = file ? (*file)->get_status().value_or(FileStatus{}).size_bytes : 0;
    if (size_bytes <= max_size_bytes) continue;
    max_size_bytes = size_bytes;
    previous_path_ = path;
    previous_file_ = *file;
  }
  return open_data_file();
}

Result<> StagingArea::open_data_file() {
  const auto open_file = [this](OpenMode mode) {
    return file_system_->open_replacement_file(data_path_, mode, output_path_);
  };
  auto file = open_file(OpenMode::kReadWriteOrCreate);
  if (!file) {
    // An interrupted commit can leave the file with the mode of a read-only output.
    if (const auto read_only_file = open_file(OpenMode::kRead);
        read_only_file && (*read_only_file)->try_lock().value_or(false)) {
      std::ignore = (*read_only_file)->copy_attributes(output_path_, AttributeCopyMode::kWritable);
    }
    file = open_file(OpenMode::kReadWriteOrCreate);
  }
  RANKCAST_RETURN_IF_ERROR(file);
  data_file_ = *file;
  return {};
}

std::vector<std::filesystem::path> StagingArea::list_other_data_files() const {
  if (!is_private_) return {};
  std::vector paths{make_staging_path(output_path_, kSharedSuffix)};
  const std::string own_name = data_path_.filename().string();
  const std::string prefix = own_name.substr(0, own_name.size() - kFetchIdDigits);
  for (const std::string& name :
       file_system_->list_directory(directory_).value_or(std::vector<std::string>())) {
    if (name != own_name && name.size() == own_name.size() && name.starts_with(prefix))
      paths.push_back(directory_ / name);
  }
  return paths;
}

void StagingArea::remove_other_data_files() const {
  for (const std::filesystem::path& path : list_other_data_files())
    std::ignore = file_system_->remove_file(path);
}

Result<> StagingArea::open_existing_output() {
  const auto file = file_system_->open_file(output_path_, OpenMode::kRead);
  RANKCAST_RETURN_IF_ERROR(file);
  const auto status = (*file)->get_status();
  RANKCAST_RETURN_IF_ERROR(status);
  existing_output_ = *file;
  existing_output_status_ = *status;
  has_stable_output_times_ = get_stable_times(*file_system_, *status, TimeComparison::kBothTimes).has_value();
  return {};
}

void StagingArea::refresh_existing_output() {
  const auto status = file_system_->get_status(output_path_);
  if (!status || *status == existing_output_status_) return;
  existing_output_.reset();
  existing_output_status_ = {};
  if (*status && (*status)->is_regular_file) std::ignore = open_existing_output();
}

Result<> StagingArea::keep_existing_output(const Digest& content_hash) const {
  Result<bool> has_content = true;
  if (existing_output_) {
    if (Result<> result = existing_output_->sync_data(); !result) {
      existing_output_->evict_cached_pages();  // The next fetch must compare what the disk holds.
      return result;
    }
    if (!has_stable_output_times_)
      has_content = has_file_hash(*existing_output_, get_existing_size(), content_hash);
  }
  RANKCAST_RETURN_IF_ERROR(has_content);
  const auto status = file_system_->get_status(output_path_);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*has_content || *status != existing_output_status_) {
    return make_error(ErrorCode::kIo, "{} has changed during the fetch", output_path_.string());
  }
  RANKCAST_RETURN_IF_ERROR(remove_staged_data());
  return file_system_->sync_directory(directory_);
}

bool StagingArea::copy_previous_range() {
  Bytes buffer(kCopiedBytesPerCall);
  buffer.resize(previous_file_->read_at(copied_bytes_, buffer).value_or(0));
  const uint64_t offset = std::exchange(copied_bytes_, copied_bytes_ + buffer.size());
  return data_file_->write_at(offset, buffer) && buffer.size() == kCopiedBytesPerCall;
}

Result<std::optional<uint64_t>> StagingArea::prepare_data_file(uint64_t size_bytes) {
  if (previous_file_) {
    if (copy_previous_range()) return std::nullopt;
    previous_file_.reset();
    std::ignore = file_system_->remove_file(previous_path_);
  }
  RANKCAST_RETURN_IF_ERROR(data_file_->reserve_space(size_bytes));
  return data_file_->get_status().map(
      [](const FileStatus& status) { return std::optional(status.size_bytes); });
}

Result<> StagingArea::check_data_file_identity(const std::filesystem::path& path) const {
  const auto file_status = data_file_->get_status();
  RANKCAST_RETURN_IF_ERROR(file_status);
  const auto path_status = file_system_->get_status(path);
  RANKCAST_RETURN_IF_ERROR(path_status);
  if (*path_status == *file_status) return {};
  return make_error(ErrorCode::kIo, "{} has been removed or replaced, by another fetch or program",
                    path.string());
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

Result<> StagingArea::seal_data_file(uint64_t size_bytes) {
  sealed_status_.reset();
  // At the right size, this only releases the space that was reserved for a larger content.
  if (auto result = data_file_->set_size(size_bytes); !result) {
    const auto status = data_file_->get_status();
    if (!status || status->size_bytes != size_bytes) return result;
  }
  RANKCAST_RETURN_IF_ERROR(sync_data_file());
  data_file_->backdate_modification_time();
  const auto status = data_file_->get_status();
  RANKCAST_RETURN_IF_ERROR(status);
  if (status->size_bytes != size_bytes) return make_damage_error();
  sealed_status_ = *status;
  return {};
}

tl::unexpected<Error> StagingArea::make_damage_error() const {
  return make_error(ErrorCode::kIo, "{} has changed during the fetch, or the disk has lost a write",
                    data_path_.string());
}

Result<bool> StagingArea::is_seal_intact(TimeComparison comparison) const {
  return data_file_->get_status().map([&](const FileStatus& status) {
    return sealed_status_ && status.size_bytes == sealed_status_->size_bytes &&
           has_file_times(status, get_file_times(*sealed_status_), comparison);
  });
}

Result<> StagingArea::verify_data_file(uint64_t size_bytes, const Digest& content_hash,
                                       TimeComparison comparison) {
  Result<bool> is_intact = is_seal_intact(comparison);
  if (is_intact == false) {
    RANKCAST_RETURN_IF_ERROR(seal_data_file(size_bytes));
    is_intact = has_file_hash(*data_file_, size_bytes, content_hash);
    if (is_intact == true) is_intact = is_seal_intact(comparison);
  }
  RANKCAST_RETURN_IF_ERROR(is_intact);
  return *is_intact ? Result<>() : make_damage_error();
}

Result<> StagingArea::commit_output(uint64_t size_bytes, const Digest& content_hash) {
  const auto verify_bytes = std::bind_front(&StagingArea::verify_data_file, this, size_bytes, content_hash);
  RANKCAST_RETURN_IF_ERROR(verify_bytes(TimeComparison::kBothTimes));
  RANKCAST_RETURN_IF_ERROR(data_file_->copy_attributes(output_path_, AttributeCopyMode::kExact));
  RANKCAST_RETURN_IF_ERROR(verify_bytes(TimeComparison::kModificationTime));
  RANKCAST_RETURN_IF_ERROR(check_data_file_identity(data_path_));
  if (Result<> result = file_system_->rename_file(data_path_, output_path_); !result) {
    // An SMB server refuses to replace an open file.
    if (!std::exchange(existing_output_, nullptr)) return result;
    return commit_output(size_bytes, content_hash);
  }
  // No system call renames a descriptor, so another fetch can take the shared path between the check and the
  // rename. Another program can also write in that interval.
  Result<> result = is_private_ ? Result<>() : check_data_file_identity(output_path_);
  if (result) result = verify_bytes(TimeComparison::kModificationTime);
  if (!result) {
    if (file_system_->rename_file(output_path_, data_path_) && existing_output_) restore_existing_output();
    return result;
  }
  existing_output_.reset();
  remove_other_data_files();
  return file_system_->sync_directory(directory_);
}

// The replaced file is still open, but no system call gives it a name again.
void StagingArea::restore_existing_output() {
  const std::filesystem::path path = make_staging_path(output_path_, kRestoredSuffix);
  const auto write_copy = [&](const std::shared_ptr<File>& file) -> Result<> {
    Bytes buffer(kCopiedBytesPerCall);
    for (uint64_t offset = 0;; offset += buffer.size()) {
      const Result<size_t> size_bytes = existing_output_->read_at(offset, buffer);
      RANKCAST_RETURN_IF_ERROR(size_bytes);
      RANKCAST_RETURN_IF_ERROR(file->write_at(offset, ByteSpan(buffer).first(*size_bytes)));
      if (*size_bytes < buffer.size()) break;
    }
    RANKCAST_RETURN_IF_ERROR(file->sync_data());
    return file->copy_attributes(data_path_, AttributeCopyMode::kExact);
  };
  std::ignore = file_system_->remove_file(path);
  if (file_system_->open_replacement_file(path, OpenMode::kReadWriteOrCreate, data_path_)
          .and_then(write_copy))
    std::ignore = file_system_->rename_without_replacing(path, output_path_);
  std::ignore = file_system_->remove_file(path);
  std::ignore = file_system_->sync_directory(directory_);
}

Result<> StagingArea::remove_staged_data() const {
  remove_other_data_files();
  return remove_data_file();
}

Result<> StagingArea::remove_if_empty() const {
  const auto status = data_file_->get_status();
  RANKCAST_RETURN_IF_ERROR(status);
  return status->size_bytes == 0 ? remove_data_file() : Result<>{};
}

}  // namespace rankcast
