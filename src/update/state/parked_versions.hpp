// An output has one staged version for each component. The log and the source of the one that a command works
// on are in the state directory. Those of the others are *parked* in `parked/NUMBER`, with the names of their
// staged files. Every function blocks.
#pragma once

#include "update/state/path_inspector.hpp"
#include "update/state/state_directory.hpp"

namespace rankcast {

inline constexpr std::string_view kParkedDirectoryName = "parked";

/// A directory without its log is left over from an interruption, and is omitted. It needs no lock.
std::vector<std::filesystem::path> list_parked_directories(FileSystem& file_system,
                                                           const std::filesystem::path& state_path);

/// Returns the names of the staged files of all parked versions.
Result<PathList> read_parked_names(FileSystem& file_system, const std::filesystem::path& state_path);

/// Durably parks the staged version, whose files have `staged_names`.
Result<> park_staged_version(const StateDirectory& state, const PathList& staged_names);

/// Durably reverses that for the version in `directory`. No version may be staged in the state directory.
Result<> unpark_version(const StateDirectory& state, const std::filesystem::path& directory);

/// The staged files remain for the next sweep.
Result<> remove_parked_version(FileSystem& file_system, const std::filesystem::path& directory);

}  // namespace rankcast
