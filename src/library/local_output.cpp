#include "library/local_output.hpp"

#include "io/posix_file_system.hpp"
#include "library/exception.hpp"
#include "update/recovery.hpp"

namespace rankcast::client {

std::filesystem::path resolve_output_path(const std::filesystem::path& path) {
  check_argument(!path.empty(), "the output path is empty");
  try {
    return std::filesystem::weakly_canonical(std::filesystem::absolute(path));
  } catch (const std::filesystem::filesystem_error& error) {
    throw Exception(Status::kIoError,
                    fmt::format("cannot write {}: {}", path.string(), error.code().message()));
  }
}

bool is_update_in_progress(const std::filesystem::path& output_path) {
  PosixFileSystem file_system;
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(output_path, error);
  return !error && has_unfinished_commit(file_system, path);
}

Recovery recover_output(const std::filesystem::path& output_path) {
  PosixFileSystem file_system(SyncSupport::kOptional);
  RecoveryReport report = unwrap_result(
      rankcast::recover_output(file_system, remove_trailing_separator(resolve_output_path(output_path))));
  return {static_cast<RecoveryAction>(report.action), std::move(report.displaced_paths)};
}

}  // namespace rankcast::client
