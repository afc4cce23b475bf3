// The two files in which a fetch stages its output. Every method that returns a Result blocks.
//
// The data file holds each generation at its final offset. Nothing records which generations it holds: a
// resumed fetch compares them with the signed hashes. See journal/staging.md.
#pragma once

#include "base/file_system.hpp"
#include "client/staging_state.hpp"

namespace rankcast {

class StagingArea {
 public:
  /// Creates or opens the files, and locks them until the object is destroyed.
  static Result<StagingArea> open(FileSystem& file_system, const std::filesystem::path& output_path);

  /// These describe the files as open() has found them.
  [[nodiscard]] const std::optional<StagingState>& get_initial_state() const { return initial_state_; }
  [[nodiscard]] uint64_t get_initial_size() const { return initial_size_bytes_; }

  [[nodiscard]] File& get_data_file() const { return *data_file_; }
  [[nodiscard]] const std::filesystem::path& get_data_path() const { return data_path_; }

  /// Returns the existing output, or nullptr unless it is readable and has `size_bytes`.
  [[nodiscard]] File* find_existing_output(uint64_t size_bytes) const {
    return existing_output_status_.size_bytes == size_bytes ? existing_output_.get() : nullptr;
  }

  /// Makes the existing output durable, and removes the empty staging files. Fails if it has changed since
  /// open().
  Result<> keep_existing_output() const;

  Result<> save_state(const StagingState& state) const;

  /// Makes the data file durable, or empties it and fails.
  Result<> sync_data() const;

  /// Durably replaces the output with the first `size_bytes` of the data file, and removes the state file.
  Result<> commit_output(uint64_t size_bytes) const;

  /// Removes both files if the data file is empty.
  Result<> remove_if_empty() const;

 private:
  StagingArea(FileSystem& file_system, const std::filesystem::path& output_path);

  Result<std::shared_ptr<File>> open_locked_file(const std::filesystem::path& path) const;
  Result<> open_state_file();
  Result<> open_data_file();
  Result<> open_existing_output();

  /// Fails unless `path` names `file`. After a user has removed the files, another fetch can own their paths.
  Result<> check_file_identity(File& file, const std::filesystem::path& path) const;
  Result<> remove_own_file(File& file, const std::filesystem::path& path) const;

  FileSystem* file_system_;
  std::filesystem::path output_path_;
  std::filesystem::path directory_;
  std::filesystem::path state_path_;
  std::filesystem::path data_path_;
  std::shared_ptr<File> state_file_;
  std::shared_ptr<File> data_file_;
  std::shared_ptr<File> existing_output_;
  FileStatus existing_output_status_;
  std::optional<StagingState> initial_state_;
  uint64_t initial_size_bytes_ = 0;
};

}  // namespace rankcast
