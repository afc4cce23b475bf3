#include "windows/windows_file.hpp"

#include "windows/windows_path.hpp"
// It needs windows.h.
#include <winioctl.h>

namespace rankcast {
namespace {

constexpr size_t kMaxTransferBytes = size_t{16} << 20;
constexpr size_t kLoadedBlockBytes = size_t{256} << 10;
constexpr uint64_t kMaxAllocatedGapBytes = uint64_t{16} << 20;

/// A lock blocks reads and writes of its range, so it is beyond any data.
constexpr uint64_t kLockOffset = uint64_t{1} << 62;

OVERLAPPED make_position(uint64_t offset) {
  OVERLAPPED position{};
  position.Offset = static_cast<DWORD>(offset);
  position.OffsetHigh = static_cast<DWORD>(offset >> 32);
  return position;
}

/// Wraps around for a time after the year 2262, which a user can set.
int64_t to_unix_nanoseconds(LARGE_INTEGER time) {
  return static_cast<int64_t>((static_cast<uint64_t>(time.QuadPart) - kUnixEpochTicks) * 100);
}

class WindowsFile final : public File {
 public:
  WindowsFile(Handle handle, std::filesystem::path path, OpenMode mode, uint64_t volume_id)
      : handle_(std::move(handle)), path_(std::move(path)), mode_(mode), volume_id_(volume_id) {}

  Result<size_t> read_at(uint64_t offset, MutableByteSpan destination) override {
    size_t total_bytes = 0;
    while (total_bytes < destination.size()) {
      OVERLAPPED position = make_position(offset + total_bytes);
      DWORD size_bytes = 0;
      if (!::ReadFile(handle_.get(), &destination[total_bytes],
                      std::min(destination.size() - total_bytes, kMaxTransferBytes), &size_bytes,
                      &position) &&
          ::GetLastError() != ERROR_HANDLE_EOF) {
        return make_path_error("read", path_);
      }
      if (size_bytes == 0) break;
      total_bytes += size_bytes;
    }
    return total_bytes;
  }

  /// Windows has such a hint only for mapped files.
  void load_range(uint64_t offset, uint64_t size_bytes) override {
    Bytes buffer(std::min<uint64_t>(size_bytes, kLoadedBlockBytes));
    for (const uint64_t end = offset + size_bytes; offset < end; offset += buffer.size()) {
      if (read_at(offset, buffer) != buffer.size()) return;
    }
  }

  Result<> write_at(uint64_t offset, ByteSpan source) override {
    allow_hole_before(offset);
    for (DWORD size_bytes = 0; !source.empty(); source = source.subspan(size_bytes), offset += size_bytes) {
      OVERLAPPED position = make_position(offset);
      if (!::WriteFile(handle_.get(), source.data(), std::min(source.size(), kMaxTransferBytes), &size_bytes,
                       &position))
        return make_path_error("write", path_);
    }
    return {};
  }

  Result<> set_size(uint64_t size_bytes) override {
    if (!set_size_field(FileEndOfFileInfo, size_bytes)) return make_path_error("resize", path_);
    return {};
  }

  Result<FileStatus> get_status() override {
    Result<FileStatus> status = get_handle_status(handle_.get(), path_);
    if (status) status->file_id.first = volume_id_;  // Wine loses it when the file is renamed.
    return status;
  }

  Result<> sync_data() override {
    // A flush needs write access. A read-only file or a running program denies that, and has no writer.
    const Handle writable_handle = is_read_only(mode_) ? try_open_handle(path_, GENERIC_WRITE) : nullptr;
    if (is_read_only(mode_) && !writable_handle) return {};
    if (!::FlushFileBuffers((writable_handle ? writable_handle : handle_).get()))
      return make_path_error("sync", path_);
    return {};
  }

  void start_writeback(uint64_t /*offset*/, uint64_t /*size_bytes*/) override {}

  Result<> reserve_space(uint64_t size_bytes) override {
    const Result<FileStatus> status = get_status();
    RANKCAST_RETURN_IF_ERROR(status);
    // An allocation below the size would truncate the file.
    if (size_bytes <= status->size_bytes || set_size_field(FileAllocationInfo, size_bytes)) return {};
    const DWORD error_code = ::GetLastError();
    if (error_code != ERROR_DISK_FULL && error_code != ERROR_FILE_TOO_LARGE) return {};
    return make_path_error(fmt::format("reserve {} bytes for", size_bytes), path_, error_code);
  }

  Result<> set_executable(bool /*is_executable*/) override { return {}; }

  Result<bool> try_lock() override {
    OVERLAPPED position = make_position(kLockOffset);
    if (::LockFileEx(handle_.get(), LOCKFILE_EXCLUSIVE_LOCK | LOCKFILE_FAIL_IMMEDIATELY, 0, 1, 0, &position))
      return true;
    if (::GetLastError() == ERROR_LOCK_VIOLATION) return false;
    return make_path_error("lock", path_);
  }

 private:
  /// NTFS would allocate and clear the gap. A preload writes a few parts of a large content.
  void allow_hole_before(uint64_t offset) {
    LARGE_INTEGER size{};
    if (!::GetFileSizeEx(handle_.get(), &size) || offset <= size.QuadPart + kMaxAllocatedGapBytes) return;
    DWORD result_bytes = 0;
    ::DeviceIoControl(handle_.get(), FSCTL_SET_SPARSE, nullptr, 0, nullptr, 0, &result_bytes, nullptr);
  }

  /// The structure of `information_class` has a single LARGE_INTEGER.
  bool set_size_field(FILE_INFO_BY_HANDLE_CLASS information_class, uint64_t size_bytes) {
    return ::SetFileInformationByHandle(handle_.get(), information_class, &size_bytes, sizeof size_bytes);
  }

  Handle handle_;
  std::filesystem::path path_;
  OpenMode mode_;
  uint64_t volume_id_;
};

}  // namespace

Result<FileStatus> get_handle_status(HANDLE handle, const std::filesystem::path& path) {
  BY_HANDLE_FILE_INFORMATION file{};
  FILE_BASIC_INFO times{};
  FILE_ATTRIBUTE_TAG_INFO tag{};
  if (!::GetFileInformationByHandle(handle, &file) ||
      !::GetFileInformationByHandleEx(handle, FileBasicInfo, &times, sizeof times) ||
      ((file.dwFileAttributes & FILE_ATTRIBUTE_REPARSE_POINT) != 0 &&
       !::GetFileInformationByHandleEx(handle, FileAttributeTagInfo, &tag, sizeof tag))) {
    return make_path_error("stat", path);
  }
  // Other reparse points, such as compressed and cloud files, have their own contents.
  const bool is_link = IsReparseTagNameSurrogate(tag.ReparseTag) != 0;
  const bool is_directory = (file.dwFileAttributes & FILE_ATTRIBUTE_DIRECTORY) != 0;
  return FileStatus{
      .size_bytes = (uint64_t{file.nFileSizeHigh} << 32) | file.nFileSizeLow,
      .change_time_ns = to_unix_nanoseconds(times.ChangeTime),
      .is_regular_file = !is_link && !is_directory,
      .is_directory = !is_link && is_directory,
      .is_symbolic_link = is_link,
      .file_id = {file.dwVolumeSerialNumber, (uint64_t{file.nFileIndexHigh} << 32) | file.nFileIndexLow},
      .link_count = file.nNumberOfLinks,
      .modification_time_ns = to_unix_nanoseconds(times.LastWriteTime)};
}

std::shared_ptr<File> make_windows_file(Handle handle, const std::filesystem::path& path, OpenMode mode,
                                        uint64_t volume_id) {
  return std::make_shared<WindowsFile>(std::move(handle), path, mode, volume_id);
}

}  // namespace rankcast
