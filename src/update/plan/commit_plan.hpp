// Every change that an update makes to a directory. With the index of the new version, it is the commit log.
#pragma once

#include "update/scan/content_reader.hpp"
#include "update/scan/volume_space.hpp"
#include "update/state/version_records.hpp"

namespace rankcast {

/// Selects where a staged file and the entry that it replaces are kept. 0 is the state directory, and i is
/// CommitPlan::staging_directories[i - 1].
using LocationIndex = uint32_t;

enum class EntryAction : uint8_t { kKeep, kChangeMode, kInstall };

/// For an entry of the new version.
struct EntryPlan {
  EntryAction action = EntryAction::kKeep;
  bool has_fixed_mode = false;  ///< Its file system cannot store the executable bit.
  LocationIndex location_index = 0;
  std::optional<FileTimes> verified_times;  ///< Of the kept or the staged file.
};

enum class RemovalReason : uint8_t {
  kObsolete,   ///< The installed version has listed it with this content, and the new one lacks the path.
  kReplaced,   ///< The installed version has listed it, and the new one has other content at the path.
  kDisplaced,  ///< It can be the user's, but the new version needs the path. It is never deleted.
};

/// An entry that leaves its path. A directory does so only if it is empty by then.
struct Removal {
  std::string path;
  RemovalReason reason = RemovalReason::kObsolete;
  bool is_foreign = false;  ///< It is no part of an installed version, so a rollback does not need it.
  LocationIndex location_index = 0;
  EntryContent content;
  std::optional<FileTimes> verified_times;
};

struct CommitPlan {
  std::string name;  ///< Of the new version.
  Provenance provenance;
  bool is_first_installation = false;  ///< The root is StateDirectory::get_provisional_root().
  bool has_mixed_versions = false;     ///< The output had the update marker before this update.
  LocalRoot root;
  std::vector<std::string> staging_directories;  ///< Relative to the root.
  std::vector<EntryPlan> entries;                ///< One for each of TreeIndex::files.
  std::vector<Removal> removals;                 ///< In descending order, so a directory follows its entries.

  /// The index of the version, if the commit has other entries. See apply_component_overlay().
  std::optional<TreeIndex> recorded_index;
  bool is_uninstall = false;  ///< The version gets no record.

  /// StagingLocation::is_sharded of the state directory. The first choose_locations() decides it.
  std::optional<bool> is_sharded;

  // The rest is not stored.
  bool has_other_versions = false;  ///< At the time of the plan.
  std::vector<CopiedFile> copied_files;
  ContentCache content_cache;

  [[nodiscard]] bool has_changes() const;
};

struct StoredCommit {
  CommitPlan plan;  ///< The path of its root is empty.
  TreeIndex index;
};

void write_commit_plan(const CommitPlan& plan, const TreeIndex& index, const BlockHandler& handle_block);

/// Checks that every path stays inside the root.
std::optional<StoredCommit> parse_commit_plan(ByteSpan fields);

}  // namespace rankcast
