// The file names that every supported platform can install: Windows, exFAT, and file systems that fold case.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/result.hpp"
#include "tree/file_table.hpp"

namespace rankcast {

/// Fails if one of `names`, the entries of `directory`, is invalid or equals another on such a platform.
Result<> check_portable_names(const std::filesystem::path& directory, std::span<const std::string> names);

/// Returns the path of a symbolic link if `files` also has a Windows program, whose users cannot create it.
std::optional<std::string> find_link_beside_windows_program(const FileTable& files);

}  // namespace rankcast
