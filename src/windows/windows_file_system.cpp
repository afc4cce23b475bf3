#include "windows/windows_file_system.hpp"

#include <algorithm>
#include <array>
#include <chrono>

#include "windows/windows_file.hpp"
#include "windows/windows_path.hpp"

namespace rankcast {
namespace {

using Path = std::filesystem::path;

/// A name that Windows does not accept cannot exist.
bool is_missing_path_error() {
  const DWORD error_code = ::GetLastError();
  return error_code == ERROR_FILE_NOT_FOUND || error_code == ERROR_PATH_NOT_FOUND ||
         error_code == ERROR_INVALID_NAME;
}

Result<std::optional<FileStatus>> get_path_status(const Path& path, DWORD flags) {
  if (const Handle handle = open_handle(path, FILE_READ_ATTRIBUTES, flags))
    return get_handle_status(handle.get(), path);
  if (is_missing_path_error()) return std::nullopt;
  return make_path_error("stat", path);
}

Result<std::shared_ptr<File>> open_regular_file(const Path& path, OpenMode mode, DWORD flags) {
  Handle handle = open_handle(path, is_read_only(mode) ? GENERIC_READ : GENERIC_READ | GENERIC_WRITE, flags,
                              mode == OpenMode::kReadWriteOrCreate ? OPEN_ALWAYS : OPEN_EXISTING);
  if (!handle) return make_path_error("open", path);
  const Result<FileStatus> status = get_handle_status(handle.get(), path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!status->is_regular_file)
    return make_error(ErrorCode::kIo, "cannot open {}: it is not a regular file", path.string());
  return make_windows_file(std::move(handle), path, mode, status->file_id.first);
}

/// Returns false if `destination` exists and `flags` do not allow replacing it.
Result<bool> move_entry(const Path& source, const Path& destination, DWORD flags) {
  const std::wstring source_path = to_extended_path(source);
  const std::wstring destination_path = to_extended_path(destination);
  // Access is denied while the destination, or a file in a source directory, is open.
  if (retry_while_in_use([&] { return ::MoveFileExW(source_path.c_str(), destination_path.c_str(), flags); },
                         ERROR_ACCESS_DENIED))
    return true;
  const DWORD error_code = ::GetLastError();
  if (flags == 0 && (error_code == ERROR_ALREADY_EXISTS || error_code == ERROR_FILE_EXISTS)) return false;
  return make_path_error(fmt::format("rename {} to", source.string()), destination, error_code);
}

/// A read-only attribute would deny the removal.
bool delete_file(const std::wstring& path) {
  if (::DeleteFileW(path.c_str())) return true;
  return ::GetLastError() == ERROR_ACCESS_DENIED &&
         ::SetFileAttributesW(path.c_str(), FILE_ATTRIBUTE_NORMAL) && ::DeleteFileW(path.c_str());
}

class WindowsFileSystem final : public FileSystem {
 public:
  Result<std::shared_ptr<File>> open_file(const Path& path, OpenMode mode) override {
    return open_regular_file(path, mode, 0);
  }

  Result<std::shared_ptr<File>> open_replacement_file(const Path& path, OpenMode mode,
                                                      const Path& /*destination*/) override {
    return open_regular_file(path, mode, FILE_FLAG_OPEN_REPARSE_POINT);
  }

  Result<std::optional<FileStatus>> get_status(const Path& path) override { return get_path_status(path, 0); }

  Result<std::optional<FileStatus>> get_link_status(const Path& path) override {
    return get_path_status(path, FILE_FLAG_OPEN_REPARSE_POINT);
  }

  Result<std::string> read_link(const Path& path) override {
    const auto status = get_link_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status || !(*status)->is_symbolic_link)
      return make_path_error("read the link", path, ERROR_NOT_A_REPARSE_POINT);
    return resolve_windows_path(path).map(
        [](const Path& target) { return convert_to_utf8(target.native()); });
  }

  /// Windows grants them only to administrators and developers, and needs the type of the target.
  Result<> create_link(const Path& path, const std::string& /*target*/) override {
    return make_path_error("create the link", path, ERROR_NOT_SUPPORTED);
  }

  bool is_mount_point(const Path& path) override {
    const auto status = get_status(path).value_or(std::nullopt);
    const auto parent_status = get_status(path.parent_path()).value_or(std::nullopt);
    return status && (!path.has_relative_path() || !parent_status ||
                      parent_status->file_id.first != status->file_id.first);
  }

  bool is_directory_writable(const Path& directory) override {
    return open_handle(directory, FILE_ADD_SUBDIRECTORY) != nullptr;
  }

  DirectoryTraits get_directory_traits(const Path& directory) override {
    const Handle handle = open_handle(directory, READ_CONTROL | FILE_READ_ATTRIBUTES);
    DWORD size_bytes = 0;
    ::GetKernelObjectSecurity(handle.get(), DACL_SECURITY_INFORMATION, nullptr, 0, &size_bytes);
    std::string access_list(size_bytes, '\0');
    ::GetKernelObjectSecurity(handle.get(), DACL_SECURITY_INFORMATION, access_list.data(), size_bytes,
                              &size_bytes);
    BY_HANDLE_FILE_INFORMATION file{};
    ::GetFileInformationByHandle(handle.get(), &file);
    std::array<wchar_t, MAX_PATH + 1> format_name{};
    ::GetVolumeInformationByHandleW(handle.get(), nullptr, 0, nullptr, nullptr, nullptr, format_name.data(),
                                    format_name.size());
    return {fmt::format("{} {} {}", file.dwVolumeSerialNumber,
                        file.dwFileAttributes & (FILE_ATTRIBUTE_COMPRESSED | FILE_ATTRIBUTE_ENCRYPTED),
                        access_list),
            std::wstring_view(format_name.data()) == L"NTFS"};
  }

  VolumeTraits get_volume_traits(const Path& directory) override {
    VolumeTraits traits{.may_lack_modes = true};
    std::array<wchar_t, MAX_PATH + 1> volume_path{};
    DWORD sector_count = 0;
    DWORD sector_bytes = 0;
    DWORD cluster_count = 0;
    if (::GetVolumePathNameW(to_extended_path(directory).c_str(), volume_path.data(), volume_path.size()) &&
        ::GetDiskFreeSpaceW(volume_path.data(), &sector_count, &sector_bytes, &cluster_count, &cluster_count))
      traits.allocation_unit_bytes =
          std::max(traits.allocation_unit_bytes, uint64_t{sector_count} * sector_bytes);
    return traits;
  }

  std::optional<int64_t> get_clock_time_ns() override {
    return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  }

  std::optional<uint64_t> get_free_space(const Path& directory) override {
    ULARGE_INTEGER free_bytes{};
    // The root of a network share needs the trailing separator.
    if (!::GetDiskFreeSpaceExW((Path(to_extended_path(directory)) / "").c_str(), &free_bytes, nullptr,
                               nullptr))
      return std::nullopt;
    return free_bytes.QuadPart;
  }

  Result<std::vector<std::string>> list_directory(const Path& path) override {
    const Path directory = to_extended_path(path);
    if (directory.empty()) return make_path_error("list directory", path);
    const Path pattern = directory / "*";
    WIN32_FIND_DATAW entry{};
    HANDLE handle = ::FindFirstFileW(pattern.c_str(), &entry);
    std::vector<std::string> names;
    // The root of an empty volume has no first entry.
    if (handle == INVALID_HANDLE_VALUE && ::GetLastError() == ERROR_FILE_NOT_FOUND) return names;
    if (handle == INVALID_HANDLE_VALUE) return make_path_error("list directory", path);
    const std::unique_ptr<void, BOOL (*)(HANDLE)> search(handle, ::FindClose);
    do {
      const std::wstring_view name = entry.cFileName;
      if (name != L"." && name != L"..") names.push_back(convert_to_utf8(name));
    } while (::FindNextFileW(handle, &entry));
    if (::GetLastError() != ERROR_NO_MORE_FILES) return make_path_error("list directory", path);
    std::ranges::sort(names);
    return names;
  }

  Result<> create_directories(const Path& path) override {
    const auto is_directory = [&] {
      return get_status(path).value_or(std::nullopt).value_or(FileStatus()).is_directory;
    };
    if (is_directory()) return {};
    if (path.has_relative_path()) RANKCAST_RETURN_IF_ERROR(create_directories(path.parent_path()));
    const std::wstring extended_path = to_extended_path(path);
    if (!extended_path.empty() && ::CreateDirectoryW(extended_path.c_str(), nullptr)) return {};
    const DWORD error_code = ::GetLastError();
    return is_directory() ? Result<>() : make_path_error("create directory", path, error_code);
  }

  Result<> rename_file(const Path& source, const Path& destination) override {
    return move_entry(source, destination, MOVEFILE_REPLACE_EXISTING).map([](bool /*is_moved*/) {});
  }

  Result<bool> rename_without_replacing(const Path& source, const Path& destination) override {
    return move_entry(source, destination, 0);
  }

  Result<> remove_empty_directory(const Path& path) override {
    // RemoveDirectory() would also remove a junction.
    const auto status = get_link_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status || !(*status)->is_directory || ::RemoveDirectoryW(to_extended_path(path).c_str())) return {};
    // The working directory of a process is in use.
    if (::GetLastError() == ERROR_DIR_NOT_EMPTY || ::GetLastError() == ERROR_SHARING_VIOLATION) return {};
    return make_path_error("remove", path);
  }

  Result<> remove_file(const Path& path) override {
    const std::wstring extended_path = to_extended_path(path);
    const DWORD attributes = ::GetFileAttributesW(extended_path.c_str());
    const auto remove = [&]() -> bool {
      return (attributes & FILE_ATTRIBUTE_DIRECTORY) != 0 ? ::RemoveDirectoryW(extended_path.c_str())
                                                          : delete_file(extended_path);
    };
    if ((attributes != INVALID_FILE_ATTRIBUTES && retry_while_in_use(remove)) || is_missing_path_error())
      return {};
    return make_path_error("remove", path);
  }

  Result<> sync_directory(const Path& path) override {
    const Handle handle = open_handle(path, FILE_ADD_FILE);
    if (handle && ::FlushFileBuffers(handle.get())) return {};
    // As on Linux, a client accepts a directory that it may not or cannot sync.
    const DWORD error_code = ::GetLastError();
    if (error_code == ERROR_ACCESS_DENIED || error_code == ERROR_INVALID_FUNCTION ||
        error_code == ERROR_NOT_SUPPORTED)
      return {};
    return make_path_error("sync directory", path);
  }

  Result<> sync_shared_paths(size_t path_count, const PathGetter& get_path) override {
    return FileSystem::sync_paths(path_count, get_path);
  }

  /// The default implementation would skip a file that another program has open without sharing writes.
  Result<> sync_paths(size_t path_count, const PathGetter& get_path) override {
    for (size_t index = 0; index < path_count; ++index) {
      const Path path = get_path(index);
      const auto status = get_status(path);
      RANKCAST_RETURN_IF_ERROR(status);
      RANKCAST_RETURN_IF_ERROR(*status && (*status)->is_directory
                                   ? sync_directory(path)
                                   : open_file(path, OpenMode::kReadWrite).and_then([](const auto& file) {
                                       return file->sync_data();
                                     }));
    }
    return {};
  }
};

}  // namespace

std::unique_ptr<FileSystem> make_windows_file_system() { return std::make_unique<WindowsFileSystem>(); }

}  // namespace rankcast
