// Checks the arguments of the public APIs, and converts internal errors to theirs.
#pragma once

#include "base/result.hpp"
#include "base/time.hpp"
#include "rankcast/fetch.hpp"

namespace rankcast::client {

/// Both enumerations use the exit codes as their values, except that Status::kCancelled has 8.
inline Status to_status(ErrorCode code) {
  return code == ErrorCode::kNotEntitled ? Status::kNotEntitled : static_cast<Status>(code);
}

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

inline Duration convert_duration(const char* option_name, std::chrono::duration<double> duration) {
  // Keeps sums of times far from the overflow of Duration.
  constexpr double kMaxSeconds = 1e9;
  check_argument(duration.count() > 0 && duration.count() <= kMaxSeconds,
                 "the {} is {:g} s, but must be above 0 and at most {:g} s", option_name, duration.count(),
                 kMaxSeconds);
  return from_seconds(duration.count());
}

}  // namespace rankcast::client
