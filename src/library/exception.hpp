// Converts internal errors to those of the public API.
#pragma once

#include "base/result.hpp"
#include "rankcast/fetch.hpp"

namespace rankcast::client {

/// Both enumerations use the exit codes as their values.
inline Status to_status(ErrorCode code) { return static_cast<Status>(code); }

template <class Value>
Value unwrap_result(Result<Value> result) {
  if (!result) throw Exception(to_status(result.error().code), result.error().message);
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

template <class... Arguments>
void check_argument(bool is_valid, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (is_valid) return;
  throw Exception(Status::kInvalidArgument, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace rankcast::client
