// Decides what each path has after a commit, if other components list it too. See docs/components.md.
// Every function blocks, and changes nothing on the disk.
#pragma once

#include "update/plan/commit_plan.hpp"
#include "update/plan/installed_versions.hpp"
#include "update/plan/shared_paths.hpp"

namespace rankcast {

enum class SupplyMethod : uint8_t {
  kPlanned,  ///< The supplier is the version's own entry, and its EntryPlan holds.
  kKeep,     ///< The path has the supplier's content.
  kRestore,  ///< A file is copied from `source_path`, and a link is created.
};

struct SharedPathChange {
  std::string path;
  const TreeEntry* own_entry = nullptr;  ///< Null if the version drops the path.
  std::optional<ListedEntry> supplier;   ///< No value if the path stays as it is, or only has `removal`.
  SupplyMethod method = SupplyMethod::kKeep;
  std::filesystem::path source_path;
  std::optional<FileTimes> verified_times;  ///< For SupplyMethod::kKeep.
  std::optional<Removal> removal;

  // What enters the OverriddenFileStore, before any file is restored.
  bool stores_staged_file = false;
  std::optional<EntryContent> stored_occupant;
};

/// `files` is the new version, whose entries and removals are in `plan`. The result refers to `installed` and
/// `files`. The error is ErrorCode::kConflict if a path would keep a dropped entry, because the next one is
/// lost.
Result<std::vector<SharedPathChange>> plan_shared_paths(FileSystem& file_system,
                                                        const InstalledVersions& installed,
                                                        const FileTable& files, CommitPlan& plan);

/// Returns the files that `changes` write in addition to the staged ones.
std::vector<CopiedFile> list_copied_files(std::span<const SharedPathChange> changes);

/// For the entries of `files` in LocalRoot::overridden_files. Returns the paths that have neither that entry
/// nor one that overrides it, with the types that they have instead.
Result<std::map<std::string, std::optional<EntryType>>> find_unsupplied_paths(
    FileSystem& file_system, const LocalRoot& root, const InstalledVersions& installed,
    const FileTable& files);

}  // namespace rankcast
