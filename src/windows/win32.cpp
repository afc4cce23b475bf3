#include "windows/win32.hpp"

#include <array>
#include <system_error>

namespace rankcast {

void HandleCloser::operator()(HANDLE handle) const {
  const DWORD error_code = ::GetLastError();
  ::CloseHandle(handle);
  ::SetLastError(error_code);
}

void check_windows_call(bool has_succeeded, const char* function_name) {
  if (!has_succeeded)
    throw std::system_error(static_cast<int>(::GetLastError()), std::system_category(), function_name);
}

std::string describe_windows_error(DWORD error_code) {
  std::array<wchar_t, 512> buffer{};
  const DWORD length = ::FormatMessageW(FORMAT_MESSAGE_FROM_SYSTEM | FORMAT_MESSAGE_IGNORE_INSERTS, nullptr,
                                        error_code, 0, buffer.data(), buffer.size(), nullptr);
  const std::string text = convert_to_utf8({buffer.data(), length});
  return text.empty() ? "error " + std::to_string(error_code)
                      : text.substr(0, text.find_last_not_of(".\r\n") + 1);
}

std::string convert_to_utf8(std::wstring_view text) {
  std::string result(3 * text.size(), '\0');
  result.resize(::WideCharToMultiByte(CP_UTF8, 0, text.data(), static_cast<int>(text.size()), result.data(),
                                      static_cast<int>(result.size()), nullptr, nullptr));
  return result;
}

}  // namespace rankcast
