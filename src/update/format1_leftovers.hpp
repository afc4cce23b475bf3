// The files that an interrupted commit of state format 1 has installed. That format has no log, and records
// their paths without hashes.
#pragma once

#include "update/commit_plan.hpp"
#include "update/state_directory.hpp"

namespace rankcast {

/// Adds a removal for each such path that neither `index` nor `products` list. A file is displaced unless
/// `index` has retired its bytes. It precedes plan_changes(), blocks, and does nothing unless `plan` repairs
/// such an output.
Result<> plan_format1_leftovers(const StateDirectory& state, const InstalledProducts& products,
                                const TreeIndex& index, CommitPlan& plan);

}  // namespace rankcast
