// The file in which a fetch stages its output. Every method that returns a Result blocks.
//
// The data file holds each generation at its final offset. Nothing records which generations it holds: a
// resumed fetch compares them with the signed hashes. See journal/staging.md.
#pragma once

#include "base/file_system.hpp"

namespace rankcast {

class StagingArea {
 public:
  /// Creates or opens the data file, and locks it until the object is destroyed.
  static Result<StagingArea> open(FileSystem& file_system, const std::filesystem::path& output_path);

  /// Returns the size of the data file at the time of open().
  [[nodiscard]] uint64_t get_initial_size() const { return initial_size_bytes_; }

  [[nodiscard]] File& get_data_file() const { return *data_file_; }
  [[nodiscard]] const std::filesystem::path& get_data_path() const { return data_path_; }

  /// Returns the existing output, or nullptr unless it is readable and has `size_bytes`.
  [[nodiscard]] File* find_existing_output(uint64_t size_bytes) const {
    return existing_output_status_.size_bytes == size_bytes ? existing_output_.get() : nullptr;
  }

  /// Makes the existing output durable, and removes the data file. Fails if the output has changed since
  /// open().
  Result<> keep_existing_output() const;

  /// Prepares for content of `size_bytes`. Returns the size of the data that is already staged.
  Result<uint64_t> prepare_data_file(uint64_t size_bytes);

  /// Makes the data file durable, or empties it and fails.
  Result<> sync_data();

  /// Durably replaces the output with the first `size_bytes` of the data file.
  Result<> commit_output(uint64_t size_bytes) const;

  Result<> remove_data_file() const;
  Result<> remove_if_empty() const;

 private:
  StagingArea(FileSystem& file_system, const std::filesystem::path& output_path);

  Result<> open_data_file();
  Result<> open_existing_output();
  Result<> sync_data_file() const;

  /// Fails unless `path` names the data file. After its removal, another fetch can own its path.
  Result<> check_data_file_identity(const std::filesystem::path& path) const;

  FileSystem* file_system_;
  std::filesystem::path output_path_;
  std::filesystem::path directory_;
  std::filesystem::path data_path_;
  std::shared_ptr<File> data_file_;
  std::shared_ptr<File> existing_output_;
  FileStatus existing_output_status_;
  uint64_t initial_size_bytes_ = 0;
  bool is_directory_synced_ = false;
};

}  // namespace rankcast
