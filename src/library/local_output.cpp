#include "library/local_output.hpp"

#include "library/exception.hpp"
#include "runtime/platform.hpp"
#include "update/commit/recovery.hpp"
#include "update/commit/staged_commit.hpp"
#include "update/commit/staging_removal.hpp"
#include "update/commit/uninstallation.hpp"
#include "update/plan/installed_versions.hpp"
#include "update/state/displacement_log.hpp"

namespace rankcast::client {

std::filesystem::path resolve_output_path(const std::filesystem::path& path) {
  check_argument(!path.empty(), "the output path is empty");
  return unwrap_result(get_platform().resolve_path(path));
}

bool is_update_in_progress(const std::filesystem::path& output_path) {
  const Result<std::filesystem::path> path = get_platform().resolve_path(output_path);
  FileSystem& file_system = get_platform().get_file_system();
  return !output_path.empty() && path &&
         (has_unfinished_commit(file_system, *path) ||
          has_due_version(file_system, remove_trailing_separator(*path)) == true);
}

Outcome commit_output(const std::filesystem::path& output_path) try {
  FileSystem& file_system = get_platform().get_file_system();
  const std::filesystem::path path = remove_trailing_separator(resolve_output_path(output_path));
  auto displaced_paths =
      unwrap_result(commit_staged_output(file_system, path, static_cast<uint64_t>(generate_node_id())));
  return {.displaced_paths = take_displaced_paths(file_system, path, std::move(displaced_paths))};
} catch (const Exception& error) {
  return {error.get_status(), error.what()};
}

Recovery recover_output(const std::filesystem::path& output_path) {
  FileSystem& file_system = get_platform().get_file_system();
  const std::filesystem::path path = remove_trailing_separator(resolve_output_path(output_path));
  RecoveryReport report = unwrap_result(rankcast::recover_output(file_system, path));
  return {static_cast<RecoveryAction>(report.action),
          take_displaced_paths(file_system, path, std::move(report.displaced_paths))};
}

std::vector<InstalledComponent> list_installed_components(const std::filesystem::path& output_path) {
  FileSystem& file_system = get_platform().get_file_system();
  const std::filesystem::path path = remove_trailing_separator(resolve_output_path(output_path));
  if (!unwrap_result(file_system.get_status(path)).value_or(FileStatus()).is_directory) return {};
  const std::vector<VersionRecord> records = unwrap_result(read_version_records(file_system, path));
  const auto overridden_files = unwrap_result(list_overridden_files(file_system, path, records));
  std::vector<InstalledComponent> components;
  for (const auto& [provenance, files, retired_directories] : records) {
    components.push_back(
        {.name = get_installed_name(provenance),
         .version_name = provenance.version_name,
         .channel = provenance.requested_name == provenance.version_name ? "" : provenance.requested_name,
         .has_statement = provenance.statement.has_value(),
         .priority = provenance.statement ? provenance.statement->priority : 0,
         .size_bytes = files.get_stream_size()});
    components.back().overridden_count = std::ranges::count(overridden_files, &files, &ListedEntry::files);
  }
  std::ranges::sort(components, {}, [](const InstalledComponent& component) {
    return std::tie(component.priority, component.name);
  });
  return components;
}

Outcome uninstall_component(const std::filesystem::path& output_path, const std::string& name) try {
  FileSystem& file_system = get_platform().get_file_system();
  const std::filesystem::path path = remove_trailing_separator(resolve_output_path(output_path));
  auto displaced_paths = unwrap_result(uninstall_version(file_system, path, name));
  return {.displaced_paths = take_displaced_paths(file_system, path, std::move(displaced_paths))};
} catch (const Exception& error) {
  return {error.get_status(), error.what()};
}

void discard_partial_fetch(const std::filesystem::path& output_path) {
  unwrap_result(remove_partial_fetch(get_platform().get_file_system(),
                                     remove_trailing_separator(resolve_output_path(output_path)),
                                     static_cast<uint64_t>(generate_node_id())));
}

}  // namespace rankcast::client
