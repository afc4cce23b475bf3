// The file in which a fetch stages its output. Every method that is not inline blocks.
//
// The data file holds each generation at its final offset. Nothing records which generations it holds: a
// resumed fetch compares them with the signed hashes. A data file never has two writers: a fetch locks the
// shared one or, on a file system without locks, creates a private one. See journal/staging.md.
#pragma once

#include "base/digest.hpp"
#include "base/file_times.hpp"
#include "base/time.hpp"
#include "client/process_claim.hpp"

namespace rankcast {

/// Bounds the transfer that a power loss discards.
inline constexpr Duration kStagingSyncInterval = 1s;

/// Appends `suffix` to the file name or, if that would be too long, to its hash.
std::filesystem::path make_staging_path(const std::filesystem::path& output_path, std::string_view suffix);
tl::unexpected<Error> make_busy_output_error(const std::filesystem::path& output_path);

/// Returns whether the first `size_bytes` of `file` have the SHA-256 `expected_hash`.
Result<bool> has_file_hash(File& file, uint64_t size_bytes, const Digest& expected_hash);

class StagingArea {
 public:
  /// Creates or opens the data file, and owns it until the object is destroyed. `fetch_id` must differ
  /// between concurrent fetches.
  static Result<StagingArea> open(FileSystem& file_system, const std::filesystem::path& output_path,
                                  uint64_t fetch_id);

  /// Returns whether a fetch has left or is writing a data file for the output. It creates none.
  static bool has_data_file(FileSystem& file_system, const std::filesystem::path& output_path);

  /// Removes the data files that no fetch has locked. Unlike open(), it accepts a directory as the output.
  static Result<> remove_unlocked_data_files(FileSystem& file_system,
                                             const std::filesystem::path& output_path);

  /// Returns the size of the data file at the time of open().
  [[nodiscard]] uint64_t get_initial_size() const { return initial_size_bytes_; }

  [[nodiscard]] File& get_data_file() const { return *data_file_; }

  /// Returns the existing output, or nullptr unless it is readable.
  [[nodiscard]] File* get_existing_output() const { return existing_output_.get(); }
  [[nodiscard]] uint64_t get_existing_size() const { return existing_output_status_.size_bytes; }

  /// Opens the output again if it has changed, as it can during a wait. No other thread may be using it.
  void refresh_existing_output();

  /// Makes the existing output durable, and removes the staged data. Fails if the output has changed since
  /// it was opened. If its times cannot show that, it is compared with the SHA-256 `content_hash`.
  Result<> keep_existing_output(const Digest& content_hash) const;

  /// Does a bounded part of the preparation for content of `size_bytes`. Returns nullopt if another call is
  /// needed, and otherwise the size of the data that is already staged.
  Result<std::optional<uint64_t>> prepare_data_file(uint64_t size_bytes);

  /// Makes the data file durable, or empties it and fails.
  Result<> sync_data();

  /// Follows the last write. Makes the first `size_bytes` of the data file durable, drops the rest, and
  /// records its times. The caller must then verify its bytes.
  Result<> seal_data_file(uint64_t size_bytes);

  /// Durably replaces the output with the data file. Unless that has its times of seal_data_file(), it is
  /// first compared with the SHA-256 `content_hash`.
  Result<> commit_output(uint64_t size_bytes, const Digest& content_hash);

  [[nodiscard]] tl::unexpected<Error> make_damage_error() const;

  Result<> remove_staged_data() const;
  Result<> remove_if_empty() const;

 private:
  StagingArea(FileSystem& file_system, const std::filesystem::path& output_path);

  static std::vector<std::filesystem::path> list_data_paths(FileSystem& file_system,
                                                            const std::filesystem::path& output_path);

  /// Returns false if the file system has no locks.
  Result<bool> open_shared_file();
  Result<> open_private_file(uint64_t fetch_id);
  Result<> open_data_file();
  Result<> open_existing_output();
  void restore_existing_output();

  /// Returns the data files of other fetches of the output, if the own one is private.
  [[nodiscard]] std::vector<std::filesystem::path> list_other_data_files() const;
  void remove_other_data_files() const;

  /// Returns false at the end of the previous data file, or if it cannot be copied.
  bool copy_previous_range();
  Result<> sync_data_file() const;

  [[nodiscard]] Result<bool> is_seal_intact(TimeComparison comparison) const;
  Result<> verify_data_file(uint64_t size_bytes, const Digest& content_hash, TimeComparison comparison);

  /// Fails unless `path` names the data file. After its removal, another fetch can own its path.
  Result<> check_data_file_identity(const std::filesystem::path& path) const;
  Result<> remove_data_file() const;

  FileSystem* file_system_;
  std::filesystem::path output_path_;
  std::filesystem::path directory_;
  std::filesystem::path data_path_;
  std::shared_ptr<ProcessClaim> claim_;
  std::shared_ptr<File> data_file_;
  std::shared_ptr<File> existing_output_;
  FileStatus existing_output_status_;
  bool has_stable_output_times_ = false;  ///< See get_stable_times().
  std::optional<FileStatus> sealed_status_;
  uint64_t initial_size_bytes_ = 0;
  bool is_private_ = false;
  bool is_directory_synced_ = false;

  // A private file starts as a copy of the largest other one, whose fetch may still be writing.
  std::filesystem::path previous_path_;
  std::shared_ptr<File> previous_file_;
  uint64_t copied_bytes_ = 0;
};

}  // namespace rankcast
