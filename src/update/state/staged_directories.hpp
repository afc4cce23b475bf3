// Each staged version has its record and its source in a directory of its own: the state directory, or
// `parked/NUMBER` if that is in use. A version stays there, unchanged, until it is removed. Every function
// blocks.
#pragma once

#include "update/state/state_directory.hpp"

namespace rankcast {

inline constexpr std::string_view kStagedPlanName = "commit.staged";
inline constexpr std::string_view kStagedPlanCopyName = "staged-copy";
inline constexpr std::string_view kStagedFileRecordName = "staged-file";

enum class StagedKind : uint8_t {
  kIncomplete,  ///< An interruption has left no record, or a running fetch has not written it yet.
  kFile,
  kDirectory,
};

struct StagedDirectory {
  std::filesystem::path path;
  StagedKind kind = StagedKind::kIncomplete;

  /// A commit has installed a version that was staged together with this one, so a recovery installs it too.
  bool is_due = false;
};

/// It needs no lock.
Result<std::vector<StagedDirectory>> list_staged_directories(FileSystem& file_system,
                                                             const std::filesystem::path& state_path);

/// Returns a durable directory that no staged version uses.
Result<std::filesystem::path> create_staged_directory(const StateDirectory& state);

/// Durably sets StagedDirectory::is_due.
Result<> mark_due(FileSystem& file_system, const StagedDirectory& directory);

/// Returns whether an existing output has a version that is due. It needs no lock.
Result<bool> has_due_version(FileSystem& file_system, const std::filesystem::path& output_path);

/// Durably removes the record, and then the source. The staged files remain for the next sweep.
Result<> remove_staged_directory(const StateDirectory& state, const std::filesystem::path& directory);

Result<> remove_all_staged_directories(const StateDirectory& state);

}  // namespace rankcast
