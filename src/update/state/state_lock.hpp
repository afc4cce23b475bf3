// Excludes other commands from a state directory, also where file locks do not. Every function blocks.
#pragma once

#include "client/process_claim.hpp"

namespace rankcast {

class StateLock {
 public:
  /// Creates and locks the file `lock_path`. `output_path` is for the error of a busy lock.
  static Result<std::shared_ptr<StateLock>> acquire(FileSystem& file_system,
                                                    const std::filesystem::path& lock_path,
                                                    const std::filesystem::path& output_path);

  StateLock(FileSystem& file_system, std::filesystem::path lock_path, std::shared_ptr<File> file)
      : file_system_(&file_system), lock_path_(std::move(lock_path)), file_(std::move(file)) {}
  [[nodiscard]] bool owns_entry(const std::string& name) const {
    return name == lock_path_.filename().string() ||
           (claim_ && name == claim_->get_path().filename().string());
  }

  /// Removes the files of the lock, and then their directory if it is empty.
  void remove_files();

 private:
  FileSystem* file_system_;
  std::filesystem::path lock_path_;
  std::shared_ptr<File> file_;
  std::shared_ptr<ProcessClaim> claim_;
};

}  // namespace rankcast
