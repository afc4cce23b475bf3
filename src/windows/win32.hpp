// Handles, errors and text of the Windows API.
#pragma once

#include <winsock2.h>

#include <memory>
#include <string>
#include <string_view>

namespace rankcast {

/// The Unix epoch as a FILETIME, which counts 100 ns.
inline constexpr uint64_t kUnixEpochTicks = 116'444'736'000'000'000;

struct HandleCloser {
  /// Keeps the last error.
  void operator()(HANDLE handle) const;
};

using Handle = std::unique_ptr<void, HandleCloser>;

/// Throws std::system_error for the last error unless `has_succeeded`.
void check_windows_call(bool has_succeeded, const char* function_name);

std::string describe_windows_error(DWORD error_code);

/// Replaces unpaired surrogates.
std::string convert_to_utf8(std::wstring_view text);

}  // namespace rankcast
