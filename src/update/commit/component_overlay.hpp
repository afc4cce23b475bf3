// Fits the plan of one version to the other components in its output, just before the commit. Those can have
// changed since a version was staged. See docs/installation.md.
#pragma once

#include "update/commit/staging_locations.hpp"

namespace rankcast {

enum class PlanAge : uint8_t { kCurrent, kStaged };

/// Stores the files that are overridden from now on, and stages those that no longer are. If the commit then
/// has other entries than `index`, it returns them, and `plan` gets `index` as its `recorded_index`. The
/// error is ErrorCode::kConflict if a file to restore is lost. It blocks.
Result<std::optional<TreeIndex>> apply_component_overlay(const StateDirectory& state,
                                                         StagingLocations& locations, const TreeIndex& index,
                                                         PlanAge age, CommitPlan& plan);

}  // namespace rankcast
