// The step of a file output that determines whether the existing output already is the content.
#pragma once

#include "base/file_system.hpp"
#include "client/disk_tasks.hpp"
#include "content/manifest.hpp"

namespace rankcast {

/// Hashes the generations of `file`, which has the size of the content, and reports whether they have the
/// signed tree root. An unreadable file differs.
void compare_output(DiskTasks& tasks, File& file, const Manifest& manifest,
                    std::function<void(TimePoint, bool is_equal)> handle_result);

}  // namespace rankcast
