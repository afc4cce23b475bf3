#include "update/commit/staged_versions.hpp"

#include "update/commit/staging_planner.hpp"
#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

Result<StagedVersion> read_staged_version(FileSystem& file_system, const StagedDirectory& directory) {
  if (directory.kind != StagedKind::kDirectory) return StagedVersion{directory};
  auto commit = read_state_file(file_system, directory.path / kStagedPlanName).map(parse_commit_plan);
  if (commit && !*commit)
    commit = read_state_file(file_system, directory.path / kStagedPlanCopyName).map(parse_commit_plan);
  RANKCAST_RETURN_IF_ERROR(commit);
  return StagedVersion{directory, std::move(*commit)};
}

}  // namespace

PathList list_all_entry_names(std::span<const StagedVersion> versions) {
  PathList names;
  for (const StagedVersion& version : versions) {
    if (version.commit)
      names.merge(list_staged_entry_names(version.commit->index.files, version.commit->plan));
  }
  return names;
}

Result<std::vector<StagedVersion>> read_staged_versions(FileSystem& file_system,
                                                        const std::filesystem::path& state_path) {
  const auto directories = list_staged_directories(file_system, state_path);
  RANKCAST_RETURN_IF_ERROR(directories);
  std::vector<StagedVersion> versions;
  for (const StagedDirectory& directory : *directories) {
    Result<StagedVersion> version = read_staged_version(file_system, directory);
    RANKCAST_RETURN_IF_ERROR(version);
    versions.push_back(std::move(*version));
  }
  return versions;
}

Result<> write_staged_version(const StateDirectory& state, const CommitPlan& plan, const TreeIndex& index,
                              const SourceRecorder& record_source) {
  const Result<std::filesystem::path> directory = create_staged_directory(state);
  RANKCAST_RETURN_IF_ERROR(directory);
  RANKCAST_RETURN_IF_ERROR(record_source(*directory));
  return write_copied_state_file(state.get_file_system(), *directory / kStagedPlanName,
                                 *directory / kStagedPlanCopyName,
                                 std::bind_front(write_commit_plan, std::cref(plan), std::cref(index)));
}

Result<> mark_remaining_versions_due(const StateDirectory& state, const CommitPlan& plan) {
  if (plan.is_uninstall || !plan.has_changes()) return {};
  auto versions = read_staged_versions(state.get_file_system(), state.get_path());
  RANKCAST_RETURN_IF_ERROR(versions);
  // A fetch removes the staged version of its component before its commit.
  if (std::erase_if(*versions, [&](const StagedVersion& staged) {
        return staged.commit && staged.commit->plan.name == plan.name;
      }) == 0)
    return {};
  for (const StagedVersion& staged : *versions)
    RANKCAST_RETURN_IF_ERROR(mark_due(state.get_file_system(), staged.directory));
  return {};
}

Result<std::vector<StagedVersion>> remove_staged_versions(const StateDirectory& state,
                                                          const StagedVersionFilter& is_removed) {
  auto versions = read_staged_versions(state.get_file_system(), state.get_path());
  RANKCAST_RETURN_IF_ERROR(versions);
  std::vector<StagedVersion> kept_versions;
  for (StagedVersion& version : *versions) {
    const Result<bool> should_remove =
        version.directory.kind == StagedKind::kIncomplete ? true : is_removed(version);
    RANKCAST_RETURN_IF_ERROR(should_remove);
    if (*should_remove) {
      RANKCAST_RETURN_IF_ERROR(remove_staged_directory(state, version.directory.path));
    } else {
      kept_versions.push_back(std::move(version));
    }
  }
  return kept_versions;
}

}  // namespace rankcast
