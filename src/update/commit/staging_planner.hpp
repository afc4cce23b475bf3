// Chooses the staging location of each change, and proves that the commit can use it. Every function blocks.
#pragma once

#include "update/commit/staging_locations.hpp"
#include "update/scan/range_jobs.hpp"
#include "update/scan/volume_space.hpp"

namespace rankcast {

/// Sets the locations of `plan`. Fails if a changed directory is not writable, or if its file system lacks a
/// kind of rename or a name that the plan needs.
Result<> choose_locations(FileSystem& file_system, StagingLocations& locations, const FileTable& files,
                          CommitPlan& plan);

/// Returns the names of the files and links that `plan` stages.
PathList list_staged_entry_names(const FileTable& files, const CommitPlan& plan);

/// Removes what earlier fetches have staged for other versions, except `kept_names`. Returns the ranges of
/// the files that `plan` can resume.
Result<std::vector<LocalRange>> find_staged_ranges(FileSystem& file_system, StagingLocations& locations,
                                                   const FileTable& files, const CommitPlan& plan,
                                                   const PathList& kept_names);

/// Counts the space that the staged files and new directories still need.
SpaceCounter count_required_space(FileSystem& file_system, const StagingLocations& locations,
                                  const TreeIndex& tree_index, const CommitPlan& plan,
                                  std::span<const LocalRange> staged_ranges);

/// Creates the empty files, and allocates the large files.
Result<> allocate_staged_files(FileSystem& file_system, const StagingLocations& locations,
                               const FileTable& files, const CommitPlan& plan);

}  // namespace rankcast
