// Diagnostics of the code that the libraries share with the programs. Only a program sets a handler.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string_view>

namespace rankcast {

enum class LogLevel : uint8_t { kDebug, kInfo, kWarning };

/// Set it before any thread starts.
inline void (*log_handler)(LogLevel level, std::string_view message) = nullptr;

template <class... Arguments>
void log_message(LogLevel level, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (log_handler != nullptr) log_handler(level, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace rankcast
