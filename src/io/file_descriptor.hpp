// Ownership of file descriptors, and errors of system calls.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

namespace rankcast {

class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_valid()) ::close(value_);
  }

  [[nodiscard]] int get() const { return value_; }
  [[nodiscard]] bool is_valid() const { return value_ >= 0; }

 private:
  int value_ = -1;
};

/// Throws std::system_error for the current errno if `result`, the result of `function_name`, is negative.
inline void throw_if_failed(ssize_t result, const char* function_name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), function_name);
}

/// Takes ownership of `value`, the result of `function_name`. Throws std::system_error if it is negative.
inline FileDescriptor adopt_descriptor(int value, const char* function_name) {
  throw_if_failed(value, function_name);
  return FileDescriptor(value);
}

/// Returns the description of the current errno.
inline std::string describe_errno() { return std::generic_category().message(errno); }

}  // namespace rankcast
