// The files that an interrupted commit of state format 1 has installed. That format has no log, and records
// their paths without hashes.
#pragma once

#include "update/plan/commit_plan.hpp"
#include "update/plan/installed_versions.hpp"

namespace rankcast {

/// Adds a removal for each path of that commit that neither `index` nor `installed` list. A file is displaced
/// unless `index` has retired its bytes. It precedes plan_changes(), blocks, and does nothing unless `plan`
/// repairs such an output.
Result<> plan_format1_leftovers(const StateDirectory& state, const InstalledVersions& installed,
                                const TreeIndex& index, CommitPlan& plan);

}  // namespace rankcast
