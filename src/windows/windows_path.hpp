// Converts paths to the form in which Windows takes each name literally and has no limit of 260 characters.
#pragma once

#include <filesystem>

#include "base/result.hpp"
#include "windows/win32.hpp"

namespace rankcast {

/// Returns an absolute path with the prefix \\?\. Returns an empty string, with ERROR_INVALID_NAME, if
/// another program would take a component for a device, an alternate data stream or another name.
std::wstring to_extended_path(const std::filesystem::path& path);

/// Opens a file or a directory, and lets others read, write, rename and remove it. Returns null on an error.
Handle open_handle(const std::filesystem::path& path, DWORD access, DWORD flags = 0,
                   DWORD disposition = OPEN_EXISTING);

/// Like open_handle(), but does not wait for a program that has the file open.
Handle try_open_handle(const std::filesystem::path& path, DWORD access, DWORD flags = 0,
                       DWORD disposition = OPEN_EXISTING);

/// See Platform::resolve_path().
Result<std::filesystem::path> resolve_windows_path(const std::filesystem::path& path);

/// Describes the last error.
tl::unexpected<Error> make_path_error(std::string_view operation, const std::filesystem::path& path,
                                      DWORD error_code = ::GetLastError());

/// Repeats `operation` for about a second while it fails with ERROR_SHARING_VIOLATION or `other_error_code`.
/// Virus scanners and indexers briefly open each new file.
bool retry_while_in_use(const auto& operation, DWORD other_error_code = ERROR_SHARING_VIOLATION) {
  for (DWORD delay_ms = 1; !operation(); delay_ms *= 2) {
    const DWORD error_code = ::GetLastError();
    if (delay_ms > 512 || (error_code != ERROR_SHARING_VIOLATION && error_code != other_error_code))
      return false;
    ::Sleep(delay_ms);
  }
  return true;
}

}  // namespace rankcast
