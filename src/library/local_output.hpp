// The functions of the public API that act on an output without the network.
#pragma once

#include "rankcast/fetch.hpp"

namespace rankcast::client {

inline bool needs_output_path(Mode mode) {
  return mode != Mode::kResolve && mode != Mode::kInspect && mode != Mode::kMemory;
}

/// Follows symbolic links, so that the final rename replaces the target of a link, on that target's file
/// system. The result is absolute, because the application can change its working directory. Throws
/// Exception.
std::filesystem::path resolve_output_path(const std::filesystem::path& path);

}  // namespace rankcast::client
