// Validation of paths. parse_path() is declared in the public header.
#pragma once

#include "rankcast/fetch.hpp"

namespace rankcast::client {

inline constexpr size_t kMaxRoutersPerPath = 16;

/// Checks everything that does not depend on the network. Throws Exception.
void validate_path(const Path& path);

bool is_mirror_path(const Path& path);

}  // namespace rankcast::client
