// What the disk knows of the versions that can be later than the target of a channel. Every function blocks,
// and needs no lock.
#pragma once

#include "update/state/provenance.hpp"

namespace rankcast {

/// What a fetch would do with its target.
enum class TargetUse : uint8_t { kPreload, kStage, kInstall };

struct LaterVersionQuery {
  std::filesystem::path output_path;
  std::string requested_name;
  std::vector<std::filesystem::path> channel_directories;  ///< See load_all_channel_records().
  TargetUse use = TargetUse::kInstall;
};

/// An installed or staged version to which the requested channel has never led.
struct LaterCandidate {
  std::string name;
  bool is_staged = false;

  /// Of a directory. Without a statement, it is not certain that `name` has these files.
  std::optional<Provenance> provenance;
};

/// `target` is null for a single file. The installed candidates are first.
Result<std::vector<LaterCandidate>> list_later_candidates(FileSystem& file_system,
                                                          const LaterVersionQuery& query,
                                                          const Provenance* target);

/// Fails with ErrorCode::kConflict unless the directory has the version with `table_hash`, with all its
/// paths.
Result<> check_kept_directory(FileSystem& file_system, const std::filesystem::path& output_path,
                              const ShortHash& table_hash, const LaterCandidate& later_version);

/// The error for an output that lacks the target, and has `later_version` only staged.
tl::unexpected<Error> make_uncommitted_error(const std::filesystem::path& output_path,
                                             const LaterCandidate& later_version);

}  // namespace rankcast
