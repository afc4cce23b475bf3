#include "update/commit/uninstallation.hpp"

#include <fmt/ranges.h>

#include "update/commit/directory_commit.hpp"
#include "update/commit/partial_downloads.hpp"
#include "update/commit/staging_planner.hpp"
#include "update/commit/version_commit.hpp"
#include "update/plan/change_planner.hpp"
#include "update/preload/preload_set.hpp"

namespace rankcast {
namespace {

Result<Provenance> find_installed_version(FileSystem& file_system, const std::filesystem::path& output_path,
                                          const std::string& name) {
  const auto records = read_version_records(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(records);
  std::vector<std::string> names;
  for (const VersionRecord& record : *records) {
    names.push_back(get_installed_name(record.provenance));
    if (!name.empty() && (name == names.back() || name == record.provenance.version_name))
      return record.provenance;
  }
  return make_error(ErrorCode::kNotFound, "{} is not installed in {}, which has {}", name,
                    output_path.string(),
                    names.empty() ? "no component" : fmt::format("{}", fmt::join(names, ", ")));
}

/// A record of an earlier release can have the names of another version, whose files would be deleted too.
Result<> check_earlier_record(const Provenance& provenance, const InstalledVersions& installed) {
  if (!provenance.is_from_earlier_release || installed.replaced.size() == 1) return {};
  return make_error(ErrorCode::kConflict,
                    "cannot uninstall {}, because a release before 0.5.0 has recorded it with the name of "
                    "another installed version; fetch it first",
                    get_installed_name(provenance));
}

/// Removes the component's preload and unfinished download, unless a preload is running.
void remove_pending_downloads(const StateDirectory& state, StagingLocations& locations,
                              const Provenance& provenance) {
  FileSystem& file_system = state.get_file_system();
  for (const PartialDownload& download : read_partial_downloads(state)) {
    if (supersedes_pending_version(provenance, download.provenance))
      std::ignore = file_system.remove_file(download.record_path);
  }
  std::ignore = remove_unlisted_entries(state, locations);
  const auto lock = StateDirectory::lock_preload_files(file_system, state.get_output_path());
  if (!lock || !*lock) return;
  PreloadSet preloads(file_system, state.get_output_path());
  preloads.open_existing_stores();
  for (const auto& store : preloads.get_stores()) {
    const PreloadSource source = store->get_source();
    if (provenance.statement && !source.component_name.empty()
            ? source.component_name == provenance.statement->get_name()
            : !source.requested_name.empty() && source.requested_name == provenance.requested_name)
      store->remove_files();
  }
  (*lock)->remove_files();
}

/// An uninstall is the update to a version without entries.
Result<> commit_uninstallation(const StateDirectory& state, StagingLocations& locations,
                               const std::string& name) {
  FileSystem& file_system = state.get_file_system();
  const std::filesystem::path& output_path = state.get_output_path();
  RANKCAST_RETURN_IF_ERROR(recover_directory(state, locations));
  const Result<Provenance> provenance = find_installed_version(file_system, output_path, name);
  RANKCAST_RETURN_IF_ERROR(provenance);
  const TreeIndex index;
  const auto installed = read_installed_versions(file_system, output_path, *provenance, index);
  RANKCAST_RETURN_IF_ERROR(installed);
  RANKCAST_RETURN_IF_ERROR(check_earlier_record(*provenance, *installed));
  RANKCAST_RETURN_IF_ERROR(check_recorded_mount_points(file_system, output_path, *installed));
  const Result<LocalRoot> root = find_local_root(file_system, output_path, *installed, index);
  RANKCAST_RETURN_IF_ERROR(root);
  CommitPlan plan{.name = name,
                  .provenance = *provenance,
                  .root = *root,
                  .is_uninstall = true,
                  .has_other_versions = true};
  LocalTree local(file_system, *root, index);
  RANKCAST_RETURN_IF_ERROR(plan_changes(file_system, local, *installed, plan));
  RANKCAST_RETURN_IF_ERROR(choose_locations(
      *file_system.confine_changes(output_path, root->relocated_directories), locations, index.files, plan));
  return commit_version(state, locations, index, plan).map([&] {
    remove_pending_downloads(state, locations, *provenance);
  });
}

}  // namespace

std::string get_installed_name(const Provenance& provenance) {
  return provenance.statement ? provenance.statement->get_name() : format_version_names(provenance);
}

Result<std::vector<std::string>> uninstall_version(FileSystem& file_system,
                                                   const std::filesystem::path& output_path,
                                                   const std::string& name) {
  const auto status = file_system.get_status(output_path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!status->value_or(FileStatus()).is_directory)
    return make_error(ErrorCode::kNotFound, "{} is not a directory", output_path.string());
  const Result<StateDirectory> state = StateDirectory::open(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(state);
  StagingLocations locations(*state);
  const Result<> result = commit_uninstallation(*state, locations, name);
  state->remove_if_empty();
  return result.map([&] { return locations.get_displaced_paths(); });
}

}  // namespace rankcast
