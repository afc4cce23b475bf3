// Error messages for the exceptions that an exhausted or unsuitable environment causes.
#pragma once

#include <exception>
#include <string>

namespace rankcast {

inline constexpr const char* kOutOfMemoryMessage =
    "out of memory; check the limits of the process (ulimit -v and -d)";

/// Returns `exception.what()` with the limit to check, if there is one.
std::string describe_exception(const std::exception& exception);

}  // namespace rankcast
