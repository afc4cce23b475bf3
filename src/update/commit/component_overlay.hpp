// Carries out plan_shared_paths() just before the commit, as far as that needs no change of a listed path.
#pragma once

#include "update/commit/staging_locations.hpp"

namespace rankcast {

/// Stores the files that are overridden from now on, and stages the entries that no longer are. If the commit
/// then has other entries than `index`, it returns them, and `plan` gets `index` as its `recorded_index`. It
/// blocks.
Result<std::optional<TreeIndex>> apply_component_overlay(const StateDirectory& state,
                                                         StagingLocations& locations, const TreeIndex& index,
                                                         CommitPlan& plan);

}  // namespace rankcast
