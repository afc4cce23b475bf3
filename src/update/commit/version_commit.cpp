#include "update/commit/version_commit.hpp"

#include "update/commit/directory_commit.hpp"
#include "update/state/file_stamps.hpp"

namespace rankcast {
namespace {

void record_file_stamps(const StateDirectory& state, const FileTable& files, const CommitPlan& plan) {
  std::vector<FileStamp> stamps;
  for (const TreeEntry& entry : files.get_entries()) {
    const std::optional<FileTimes>& times = plan.entries[files.get_entry_index(entry)].verified_times;
    if (is_file_type(entry.type) && times && !plan.is_uninstall)
      stamps.push_back(compute_file_stamp(files, entry, times->modification_time_ns));
  }
  write_file_stamps(state, plan.provenance, stamps);
}

}  // namespace

Result<> commit_version(const StateDirectory& state, StagingLocations& locations, const TreeIndex& index,
                        CommitPlan& plan) {
  RANKCAST_RETURN_IF_ERROR(save_reconciled_records(state));
  const auto visible = apply_component_overlay(state, locations, index, plan);
  RANKCAST_RETURN_IF_ERROR(visible);
  const TreeIndex& committed_index = *visible ? **visible : index;
  DirectoryCommit commit(state, locations, committed_index, plan);
  return commit.commit_plan().map([&] { record_file_stamps(state, committed_index.files, plan); });
}

}  // namespace rankcast
