// File::reserve_space() for the operating system.
#pragma once

#include <filesystem>

#include "base/result.hpp"

namespace rankcast {

/// `path` names `descriptor` in errors.
Result<> reserve_file_space(int descriptor, const std::filesystem::path& path, uint64_t size_bytes);

}  // namespace rankcast
