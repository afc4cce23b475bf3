// What the C APIs share. Each shared library has its own copy, and so its own last error.
#pragma once

#include <array>

#include "library/exception.hpp"
#include "rankcast/rankcast.h"

namespace rankcast::client {

/// A thread_local object of the C APIs has no destructor. MinGW-w64 would run it on freed memory, and exit
/// handlers can call the APIs after it has run.
inline thread_local std::array<char, 8192> last_error_message{};

inline void set_last_error_message(std::string_view message) noexcept {
  last_error_message[message.copy(last_error_message.data(), last_error_message.size() - 1)] = '\0';
}

template <class Function>
rankcast_status catch_errors(const Function& function) {
  try {
    function();
    return RANKCAST_OK;
  } catch (const Exception& error) {
    set_last_error_message(error.what());
    return static_cast<rankcast_status>(error.get_status());
  } catch (const std::exception& error) {
    set_last_error_message(error.what());
    return RANKCAST_OTHER_ERROR;
  }
}

template <class Value>
Value* check_pointer(Value* pointer, const char* parameter_name) {
  check_argument(pointer != nullptr, "{} is NULL", parameter_name);
  return pointer;
}

/// `buffer` has `size_bytes`, which exceed the size of `text`.
inline void copy_to_buffer(const std::string& text, char* buffer, size_t size_bytes) {
  buffer[text.copy(buffer, size_bytes - 1)] = '\0';
}

inline std::string convert_optional_text(const char* text) { return text != nullptr ? text : ""; }

inline std::vector<std::string> convert_list(const char* const* list) {
  std::vector<std::string> strings;
  for (; list != nullptr && *list != nullptr; ++list) strings.emplace_back(*list);
  return strings;
}

}  // namespace rankcast::client
