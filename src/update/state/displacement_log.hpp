// The displaced entries that no successful command has reported yet. Every function blocks and ignores
// errors, because the entries themselves are safe.
#pragma once

#include "update/state/state_directory.hpp"

namespace rankcast {

/// Precedes the rename of an entry to `path`.
void log_displacement(const StateDirectory& state, const std::filesystem::path& path, bool is_durable);

/// Returns `reported_paths` and the logged entries that exist. These three need no lock.
std::vector<std::string> list_displaced_paths(FileSystem& file_system,
                                              const std::filesystem::path& output_path,
                                              std::vector<std::string> reported_paths);

void clear_displacement_log(FileSystem& file_system, const std::filesystem::path& output_path);

/// Does both.
std::vector<std::string> take_displaced_paths(FileSystem& file_system,
                                              const std::filesystem::path& output_path,
                                              std::vector<std::string> reported_paths);

/// Returns the entries that have been displaced from `path` into the state directory. This one reports
/// errors.
Result<std::vector<std::filesystem::path>> list_displaced_copies(FileSystem& file_system,
                                                                 const std::filesystem::path& output_path,
                                                                 const std::string& path);

}  // namespace rankcast
