// Which version each staged file of an unfinished download belongs to. A fetch then keeps the files of the
// other components in its output. The records only save downloads, so every function ignores errors. All
// block.
#pragma once

#include "update/commit/staging_locations.hpp"

namespace rankcast {

struct PartialDownload {
  std::filesystem::path record_path;
  Provenance provenance;
  std::vector<std::pair<std::string, std::string>> files;  ///< Each path, and its staged name.
};

/// Removes the records that it cannot read.
std::vector<PartialDownload> read_partial_downloads(const StateDirectory& state);

/// Records the files that `plan` stages, if it has any.
void record_partial_download(const StateDirectory& state, const CommitPlan& plan, const FileTable& files);

/// Removes the record of `plan`, but not its files.
void remove_partial_download(const StateDirectory& state, const CommitPlan& plan);

/// Gives each file of `download` the name under which `plan` stages its path, unless that is in use.
/// `file_system` is confined to the output.
void rename_partial_files(FileSystem& file_system, const StagingLocations& locations,
                          const PartialDownload& download, const CommitPlan& plan, const FileTable& files,
                          const PathList& kept_names);

/// Removes every temporary entry that neither a partial download nor a staged version lists. Unlike the
/// previous functions, it reports errors.
Result<> remove_unlisted_entries(const StateDirectory& state, StagingLocations& locations);

/// Removes the record of `plan`, and then calls remove_unlisted_entries().
Result<> remove_plan_entries(const StateDirectory& state, StagingLocations& locations,
                             const CommitPlan& plan);

}  // namespace rankcast
