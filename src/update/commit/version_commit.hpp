// Commits the plan of a version whose files are staged, beside the other components of its output.
#pragma once

#include "update/commit/component_overlay.hpp"

namespace rankcast {

/// It changes `plan`, and blocks. See DirectoryCommit::commit_plan().
Result<> commit_version(const StateDirectory& state, StagingLocations& locations, const TreeIndex& index,
                        CommitPlan& plan);

}  // namespace rankcast
