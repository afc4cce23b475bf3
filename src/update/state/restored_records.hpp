// The state directory describes the output as its last commit has left it. A backup can have replaced the
// output since, or can have been copied over it.
#pragma once

#include "update/state/version_records.hpp"

namespace rankcast {

/// `portable` are the records of the output's copy, which differ from `recorded`, those of the state
/// directory. All of `portable` are installed. One of `recorded` is a leftover if they replace it, and is
/// otherwise installed unless the output lacks each entry that distinguishes it. It blocks.
Result<OutputRecords> reconcile_records(FileSystem& file_system, const std::filesystem::path& output_path,
                                        std::vector<VersionRecord> recorded,
                                        std::vector<VersionRecord> portable);

}  // namespace rankcast
