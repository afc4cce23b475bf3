#include "library/local_output.hpp"

#include "library/exception.hpp"
#include "runtime/platform.hpp"
#include "update/displacement_log.hpp"
#include "update/recovery.hpp"
#include "update/staged_commit.hpp"
#include "update/staging_removal.hpp"

namespace rankcast::client {

std::filesystem::path resolve_output_path(const std::filesystem::path& path) {
  check_argument(!path.empty(), "the output path is empty");
  return unwrap_result(get_platform().resolve_path(path));
}

bool is_update_in_progress(const std::filesystem::path& output_path) {
  const Result<std::filesystem::path> path = get_platform().resolve_path(output_path);
  return !output_path.empty() && path && has_unfinished_commit(get_platform().get_file_system(), *path);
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

void discard_partial_fetch(const std::filesystem::path& output_path) {
  unwrap_result(remove_partial_fetch(get_platform().get_file_system(),
                                     remove_trailing_separator(resolve_output_path(output_path)),
                                     static_cast<uint64_t>(generate_node_id())));
}

}  // namespace rankcast::client
