// What the C APIs share. Each shared library has its own copy, and so its own last error.
#pragma once

#include "library/exception.hpp"
#include "rankcast/rankcast.h"

namespace rankcast::client {

inline thread_local std::string last_error_message;

template <class Function>
rankcast_status catch_errors(const Function& function) {
  try {
    function();
    return RANKCAST_OK;
  } catch (const Exception& error) {
    last_error_message = error.what();
    return static_cast<rankcast_status>(error.get_status());
  } catch (const std::exception& error) {
    last_error_message = error.what();
    return RANKCAST_OTHER_ERROR;
  }
}

template <class Value>
Value* check_pointer(Value* pointer, const char* parameter_name) {
  check_argument(pointer != nullptr, "{} is NULL", parameter_name);
  return pointer;
}

inline std::string convert_optional_text(const char* text) { return text != nullptr ? text : ""; }

inline std::vector<std::string> convert_list(const char* const* list) {
  std::vector<std::string> strings;
  for (; list != nullptr && *list != nullptr; ++list) strings.emplace_back(*list);
  return strings;
}

}  // namespace rankcast::client
