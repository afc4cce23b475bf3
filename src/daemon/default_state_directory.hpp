// Where a router keeps its revocations if no setting names a directory.
#pragma once

#include <filesystem>
#include <optional>

namespace rankcast {

/// Returns the first usable one of systemd's STATE_DIRECTORY and the user's XDG state directory.
std::optional<std::filesystem::path> find_default_state_directory();

}  // namespace rankcast
