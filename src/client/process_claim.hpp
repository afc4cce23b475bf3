// An empty file that names a running process. It replaces a file lock where that does not work, or where each
// spelling of a path has its own. Every function blocks.
#pragma once

#include "base/file_system.hpp"

namespace rankcast {

class ProcessClaim {
 public:
  /// Creates a claim beside `path`. Fails if a running process has one for it; `output_path` is for that
  /// error.
  static Result<std::shared_ptr<ProcessClaim>> acquire(FileSystem& file_system,
                                                       const std::filesystem::path& path,
                                                       const std::filesystem::path& output_path);

  explicit ProcessClaim(FileSystem& file_system) : file_system_(&file_system) {}
  ProcessClaim(const ProcessClaim&) = delete;
  ProcessClaim& operator=(const ProcessClaim&) = delete;
  ~ProcessClaim();

  /// It is empty if the platform has no process tokens.
  [[nodiscard]] const std::filesystem::path& get_path() const { return claim_path_; }

 private:
  FileSystem* file_system_;
  std::filesystem::path claim_path_;
};

}  // namespace rankcast
