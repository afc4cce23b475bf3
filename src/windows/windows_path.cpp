#include "windows/windows_path.hpp"

#include <algorithm>
#include <array>
#include <cwctype>

namespace rankcast {
namespace {

constexpr std::wstring_view kExtendedPrefix = LR"(\\?\)";
constexpr std::wstring_view kExtendedUncPrefix = LR"(\\?\UNC\)";

std::wstring remove_extended_prefix(std::wstring path) {
  if (path.starts_with(kExtendedUncPrefix)) return path.replace(0, kExtendedUncPrefix.size(), LR"(\\)");
  return path.erase(0, path.starts_with(kExtendedPrefix) && path.find(L':') == kExtendedPrefix.size() + 1
                           ? kExtendedPrefix.size()
                           : 0);
}

bool is_device_name(const std::wstring& name) {
  std::wstring stem = name.substr(0, name.find(L'.'));
  stem.erase(stem.find_last_not_of(L' ') + 1);
  std::ranges::transform(stem, stem.begin(), std::towupper);
  if (stem.size() == 4 && std::wcschr(L"123456789\u00B9\u00B2\u00B3", stem[3]) != nullptr) stem[3] = L'1';
  constexpr std::array kDevices{L"AUX", L"COM1", L"CON", L"CONIN$", L"CONOUT$", L"LPT1", L"NUL", L"PRN"};
  return std::ranges::count(kDevices, stem) > 0;
}

bool is_literal_name(const std::filesystem::path& component) {
  const std::wstring& name = component.native();
  if (name == L"." || name == L"..") return true;
  const auto is_reserved = [](wchar_t character) {
    return character < L' ' || std::wcschr(L"\"*:<>?|", character) != nullptr;
  };
  return std::ranges::none_of(name, is_reserved) && !name.ends_with(L'.') && !name.ends_with(L' ') &&
         !is_device_name(name);
}

/// `fill_buffer` returns the length of the text, the required capacity, or 0 on an error.
std::wstring query_text(const auto& fill_buffer) {
  std::wstring text(MAX_PATH, L'\0');
  while (true) {
    const size_t capacity = text.size();
    text.resize(fill_buffer(text.data(), static_cast<DWORD>(capacity)));
    if (text.size() < capacity) return text;
  }
}

/// Returns an empty string on an error.
std::wstring get_full_path(const std::filesystem::path& path) {
  const std::filesystem::path plain_path = path.empty() ? L"." : remove_extended_prefix(path.native());
  if (!std::ranges::all_of(plain_path.relative_path(), is_literal_name)) {
    ::SetLastError(ERROR_INVALID_NAME);
    return {};
  }
  return query_text([&](wchar_t* buffer, DWORD capacity) {
    return ::GetFullPathNameW(plain_path.c_str(), capacity, buffer, nullptr);
  });
}

FileErrorCause classify_windows_error(DWORD error_code) {
  switch (error_code) {
    case ERROR_SHARING_VIOLATION:
    case ERROR_LOCK_VIOLATION:
    case ERROR_TOO_MANY_OPEN_FILES:
    case ERROR_NOT_ENOUGH_MEMORY:
    case ERROR_OUTOFMEMORY:
    case ERROR_NO_SYSTEM_RESOURCES:
      return FileErrorCause::kTransient;
    case ERROR_CRC:
    case ERROR_FILE_CORRUPT:
    case ERROR_IO_DEVICE:
    case ERROR_READ_FAULT:
      return FileErrorCause::kDamagedData;
    case ERROR_ACCESS_DENIED:
      return FileErrorCause::kAccessDenied;
    case ERROR_DISK_FULL:
    case ERROR_HANDLE_DISK_FULL:
      return FileErrorCause::kNoSpace;
    default:
      return FileErrorCause::kOther;
  }
}

}  // namespace

std::wstring to_extended_path(const std::filesystem::path& path) {
  std::wstring full_path = get_full_path(path);
  if (full_path.empty()) return {};
  if (full_path.ends_with(L'\\') && !full_path.ends_with(L":\\")) full_path.pop_back();
  return full_path.starts_with(LR"(\\)") ? full_path.replace(0, 2, kExtendedUncPrefix)
                                         : full_path.insert(0, kExtendedPrefix);
}

Handle try_open_handle(const std::filesystem::path& path, DWORD access, DWORD flags, DWORD disposition) {
  const std::wstring extended_path = to_extended_path(path);
  if (extended_path.empty()) return nullptr;
  HANDLE handle =
      ::CreateFileW(extended_path.c_str(), access, FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE,
                    nullptr, disposition, flags | FILE_FLAG_BACKUP_SEMANTICS, nullptr);
  return Handle(handle == INVALID_HANDLE_VALUE ? nullptr : handle);
}

Handle open_handle(const std::filesystem::path& path, DWORD access, DWORD flags, DWORD disposition) {
  Handle handle;
  retry_while_in_use([&] {
    handle = try_open_handle(path, access, flags, disposition);
    return handle != nullptr;
  });
  return handle;
}

Result<std::filesystem::path> resolve_windows_path(const std::filesystem::path& path) {
  const std::filesystem::path full_path = get_full_path(path);
  if (full_path.empty()) return make_path_error("write", path);
  if (const Handle handle = open_handle(full_path, 0)) {
    const std::wstring final_path = query_text([&](wchar_t* buffer, DWORD capacity) {
      return ::GetFinalPathNameByHandleW(handle.get(), buffer, capacity, VOLUME_NAME_DOS);
    });
    // Some drivers of virtual disks do not support the call.
    return final_path.empty() ? full_path.native() : remove_extended_prefix(final_path);
  }
  const DWORD error_code = ::GetLastError();
  if (!full_path.has_relative_path() ||
      (error_code != ERROR_FILE_NOT_FOUND && error_code != ERROR_PATH_NOT_FOUND))
    return make_path_error("write", path);
  return resolve_windows_path(full_path.parent_path()).map([&](const auto& parent) {
    return parent / full_path.filename();
  });
}

tl::unexpected<Error> make_path_error(std::string_view operation, const std::filesystem::path& path,
                                      DWORD error_code) {
  auto error = make_error(ErrorCode::kIo, "cannot {} {}: {}", operation, convert_to_utf8(path.native()),
                          describe_windows_error(error_code));
  error.value().file_cause = classify_windows_error(error_code);
  return error;
}

}  // namespace rankcast
