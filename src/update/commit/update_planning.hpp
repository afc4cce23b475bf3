// The steps from the records of an output to the plan of an update, which a fetch and an offline commit
// share. Every function blocks.
#pragma once

#include "update/commit/staging_locations.hpp"
#include "update/plan/installed_versions.hpp"
#include "update/scan/local_tree.hpp"

namespace rankcast {

/// Fails if the output is not a directory.
Result<bool> has_output_directory(FileSystem& file_system, const std::filesystem::path& output_path);

/// Returns a plan without changes for the version with `provenance` and `index`, and sets `installed`. The
/// output must have no commit log.
Result<CommitPlan> begin_plan(const StateDirectory& state, const std::string& name,
                              const Provenance& provenance, const TreeIndex& index,
                              InstalledVersions& installed);

/// Adds the changes to `plan`. `local` is the scan of its root.
Result<> plan_update(const StateDirectory& state, const InstalledVersions& installed, LocalTree& local,
                     CommitPlan& plan);

/// Plans the update to `index` for the output as it is now. `staged_plan`, whose entries are those of
/// `staged_files`, tells which files are staged, and which need no read while their times are unchanged. It
/// fails, with the output unchanged, if the update needs a file that is not staged.
Result<CommitPlan> plan_staged_update(const StateDirectory& state, StagingLocations& locations,
                                      const TreeIndex& index, const CommitPlan& staged_plan,
                                      const FileTable& staged_files);

}  // namespace rankcast
