// File::reserve_space() for the operating system.
#pragma once

#include <sys/vfs.h>

#include <filesystem>
#include <optional>

#include "base/result.hpp"

namespace rankcast {

/// Returns the bytes that this process can still allocate, or nullopt if that is unknown.
std::optional<uint64_t> get_usable_bytes(const struct statfs& volume);

/// `path` names `descriptor` in errors.
Result<> reserve_file_space(int descriptor, const std::filesystem::path& path, uint64_t size_bytes);

}  // namespace rankcast
