// Derives the changes of an update from the scan of its output, and decides which entries may be deleted.
#pragma once

#include "update/plan/commit_plan.hpp"
#include "update/plan/installed_versions.hpp"
#include "update/scan/local_tree.hpp"

namespace rankcast {

/// Fills in the entries and removals of `plan`, without their locations. Marks the kept entries of `local`
/// that must be written again. Fails if the version needs the path of a mount point, or of a directory that
/// holds the user's files. It blocks, and changes nothing on the disk. `plan` can already have removals of
/// paths that no record lists.
Result<> plan_changes(FileSystem& file_system, LocalTree& local, const InstalledVersions& installed,
                      CommitPlan& plan);

}  // namespace rankcast
