#include "update/commit/version_commit.hpp"

#include "update/commit/directory_commit.hpp"
#include "update/plan/change_planner.hpp"
#include "update/state/file_stamps.hpp"

namespace rankcast {
namespace {

/// Turns a first installation into an update, if the output has been created since the plan. Returns whether
/// it has.
Result<bool> adopt_new_output(const StateDirectory& state, const TreeIndex& index, CommitPlan& plan) {
  FileSystem& file_system = state.get_file_system();
  const std::filesystem::path& output_path = state.get_output_path();
  if (!plan.is_first_installation ||
      !file_system.get_link_status(output_path).value_or(std::nullopt).value_or(FileStatus()).is_directory ||
      StateDirectory::find_path(file_system, output_path) != state.get_path())
    return false;
  plan.is_first_installation = false;
  plan.root.path = output_path;
  return plan_occupied_paths(file_system, index, plan).map([] { return true; });
}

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
                        PlanAge age, CommitPlan& plan) {
  const Result<bool> has_new_output = adopt_new_output(state, index, plan);
  RANKCAST_RETURN_IF_ERROR(has_new_output);
  const auto visible =
      apply_component_overlay(state, locations, index, *has_new_output ? PlanAge::kStaged : age, plan);
  RANKCAST_RETURN_IF_ERROR(visible);
  const TreeIndex& committed_index = *visible ? **visible : index;
  DirectoryCommit commit(state, locations, committed_index, plan);
  return (age == PlanAge::kStaged ? commit.commit_staged_plan() : commit.commit_plan()).map([&] {
    record_file_stamps(state, committed_index.files, plan);
  });
}

}  // namespace rankcast
