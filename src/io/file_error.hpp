// The errors of system calls on files.
#pragma once

#include <filesystem>

#include "base/result.hpp"

namespace rankcast {

inline tl::unexpected<Error> make_file_error(std::string_view operation, const std::filesystem::path& path,
                                             int error_number = errno) {
  return make_error(ErrorCode::kIo, "cannot {} {}: {}", operation, path.native(),
                    std::generic_category().message(error_number));
}

}  // namespace rankcast
