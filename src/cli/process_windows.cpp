#ifdef _WIN32
#include <io.h>

#include <bit>

#include "cli/process.hpp"
#include "windows/win32.hpp"

namespace rankcast {
namespace {

/// It is never closed, because the thread of a control handler can run at any time.
HANDLE get_process_event() {
  static HANDLE event = ::CreateEventW(nullptr, TRUE, FALSE, nullptr);
  return event;
}

BOOL WINAPI handle_control_signal(DWORD /*signal_type*/) { return ::SetEvent(get_process_event()); }

}  // namespace

void prepare_standard_streams() {
  // The code page belongs to the console, which outlives the process.
  static const UINT kInitialCodePage = ::GetConsoleOutputCP();
  ::SetConsoleOutputCP(CP_UTF8);
  std::atexit([] { ::SetConsoleOutputCP(kInitialCodePage); });
}

bool has_capable_terminal() {
  HANDLE console = ::GetStdHandle(STD_ERROR_HANDLE);
  DWORD mode = 0;
  return ::GetConsoleMode(console, &mode) &&
         ::SetConsoleMode(console, mode | ENABLE_VIRTUAL_TERMINAL_PROCESSING);
}

std::optional<size_t> find_column_count(std::FILE* stream) {
  CONSOLE_SCREEN_BUFFER_INFO screen{};
  if (!::GetConsoleScreenBufferInfo(std::bit_cast<HANDLE>(::_get_osfhandle(::_fileno(stream))), &screen))
    return std::nullopt;
  return screen.dwSize.X;
}

std::filesystem::path get_cache_directory() {
  const wchar_t* directory = ::_wgetenv(L"LOCALAPPDATA");
  return directory != nullptr ? directory : L"";
}

struct InterruptibleEvent::State {};

InterruptibleEvent::InterruptibleEvent() {
  check_windows_call(
      ::ResetEvent(get_process_event()) && ::SetConsoleCtrlHandler(handle_control_signal, TRUE),
      "SetConsoleCtrlHandler");
}

InterruptibleEvent::~InterruptibleEvent() { ::SetConsoleCtrlHandler(handle_control_signal, FALSE); }

void InterruptibleEvent::set_event() const { ::SetEvent(get_process_event()); }

bool InterruptibleEvent::wait_for_event(std::chrono::milliseconds timeout) const {
  return ::WaitForSingleObject(get_process_event(), static_cast<DWORD>(timeout.count())) == WAIT_OBJECT_0;
}

}  // namespace rankcast
#endif
