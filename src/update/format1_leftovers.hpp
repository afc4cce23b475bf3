// The files that an interrupted commit of state format 1 has installed. That format has no log, and records
// their paths without hashes.
#pragma once

#include "update/commit_plan.hpp"
#include "update/installed_versions.hpp"

namespace rankcast {

/// Returns the paths of the links that such a commit has created, as opposed to those of moved directories.
/// `index` is that of the requested version. It blocks.
Result<PathList> find_format1_links(FileSystem& file_system, const std::filesystem::path& output_path,
                                    std::span<const VersionRecord> records, const TreeIndex& index);

/// Adds a removal for each such path that neither `index` nor `installed` list. A file is displaced unless
/// `index` has retired its bytes. It precedes plan_changes(), blocks, and does nothing unless `plan` repairs
/// such an output.
Result<> plan_format1_leftovers(const StateDirectory& state, const InstalledVersions& installed,
                                const TreeIndex& index, CommitPlan& plan);

}  // namespace rankcast
