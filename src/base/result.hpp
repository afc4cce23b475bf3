// Expected failures and invariant checks.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstdint>
#include <cstdlib>
#include <string>
#include <tl/expected.hpp>

namespace rankcast {

/// Each value is the process exit code for that failure.
enum class ErrorCode : uint8_t {
  kOther = 1,
  kInvalidArgument = 2,
  kUnavailable = 3,
  kNotFound = 4,
  kUntrusted = 5,
  kIo = 6,
  kConflict = 7,
  kNotEntitled = 8,
};

/// Why a file operation has failed, where that decides what the caller may conclude.
enum class FileErrorCause : uint8_t {
  kOther,
  kTransient,  ///< The process lacks descriptors or memory, or another one has exclusive access to the file.
  kDamagedData,  ///< The device or the file system cannot return the stored bytes.
  kAccessDenied,
  kNoSpace,
};

/// A string whose copy constructor cannot throw. tl::expected copies an error in a noexcept function.
struct ErrorMessage : std::string {
  ErrorMessage() = default;
  // NOLINTBEGIN(google-explicit-constructor): it is used as a string.
  ErrorMessage(std::string text) noexcept : std::string(std::move(text)) {}
  ErrorMessage(const char* text) : std::string(text) {}
  // NOLINTEND(google-explicit-constructor)
  ErrorMessage(const ErrorMessage& other) noexcept : std::string(copy_text(other)) {}
  ErrorMessage(ErrorMessage&&) = default;
  ErrorMessage& operator=(const ErrorMessage&) = default;
  ErrorMessage& operator=(ErrorMessage&&) = default;
  ~ErrorMessage() = default;

 private:
  static std::string copy_text(const std::string& text) {
    try {
      return text;
    } catch (const std::bad_alloc&) {
      return "out of memory";  // This fits into the string object.
    }
  }
};

struct Error {
  ErrorCode code = ErrorCode::kOther;
  ErrorMessage message;
  FileErrorCause file_cause = FileErrorCause::kOther;
};

template <class Value = void>
using Result = tl::expected<Value, Error>;

template <class... Arguments>
tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

[[noreturn]] inline void report_failed_assertion(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: assertion failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace rankcast

/// Guards an invariant in every build type. Peer input must never be able to violate it.
#define RANKCAST_ASSERT(condition) \
  ((condition) ? static_cast<void>(0) : ::rankcast::report_failed_assertion(#condition, __FILE__, __LINE__))

/// Returns the error of `expression`, a Result, from the enclosing function.
#define RANKCAST_RETURN_IF_ERROR(expression) \
  if (auto&& checked_result = (expression); !checked_result) return tl::unexpected(checked_result.error())
