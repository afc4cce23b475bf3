// The file names that every supported platform can install: Windows, exFAT, and file systems that fold case.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/result.hpp"

namespace rankcast {

/// Fails if one of `names`, the entries of `directory`, is invalid or equals another on such a platform.
Result<> check_portable_names(const std::filesystem::path& directory, std::span<const std::string> names);

}  // namespace rankcast
