// Detects that the files of a store have been copied, or restored from a backup.
//
// Each write of a record replaces an empty marker file, whose inode number and change time are in the name of
// a second file. A restore must create the backup's marker again, and no tool can preserve those two values.
// The marker's name also has the number of records, which shows whether any have been deleted.
//
// `chown` and a new hard link also change the change times. The store is then intact if the marker is still
// the inode that the origin has created, and the records match the digest in its name.
//
// A snapshot of the device preserves all of that, and only the Witness shows it.
#pragma once

#include "store/store_paths.hpp"
#include "store/witness.hpp"

namespace rankcast {

class RestoreDetector {
 public:
  RestoreDetector(FileSystem& file_system, const std::filesystem::path& store_directory)
      : file_system_(&file_system), directory_(get_fingerprint_directory(store_directory)) {}

  /// Keeps the stored fingerprint if every marker is the original and no record is missing or put back, and
  /// takes `new_fingerprint` otherwise. Returns the argument for replace_marker() that stores `record_count`.
  Result<int64_t> load_fingerprint(const Digest& new_fingerprint, size_t record_count,
                                   uint64_t record_digest);

  /// Returns whether the fingerprint is kept, and the change times show that no program has touched the
  /// records.
  [[nodiscard]] bool is_untouched() const { return is_intact_ && is_untouched_; }

  /// Returns whether the newest marker has the `record_digest` of load_fingerprint().
  [[nodiscard]] bool has_current_digest() const { return has_current_digest_; }

  /// Identifies the versions of both copies of a record by their modification times. The digest of a store is
  /// the sum over its records.
  [[nodiscard]] uint64_t compute_record_digest(const std::string& file_name) const;

  [[nodiscard]] const Digest& get_fingerprint() const { return fingerprint_; }

  /// Returns whether a file of `directory` has been put back, with its earlier modification time, since the
  /// last marker. `rsync` does that, and skips the markers if they equal those of the backup.
  [[nodiscard]] bool has_restored_file(const std::filesystem::path& directory) const;

  /// Call it after a record is written and before that is acknowledged, and before a record is removed.
  [[nodiscard]] Result<> replace_marker(int64_t record_count_change, uint64_t record_digest) const;

  /// Call it after load_fingerprint(), with the same `new_fingerprint`, which it takes if the witness shows
  /// that the store has gone back. Returns whether the witness proves that it has not.
  WitnessProof load_witness(const std::filesystem::path& witness_path, const Digest& new_fingerprint);

  /// Call it once the store has all that its origin has acknowledged. replace_marker() keeps the witness
  /// current.
  void create_witness() const;

  /// Makes the next load_fingerprint() take its new fingerprint.
  [[nodiscard]] Result<> remove_markers() const;

 private:
  [[nodiscard]] MarkerPosition get_position(const std::vector<std::string>& file_names) const;
  void update_witness() const;
  /// Returns the name of the file that has the status of the marker `marker_name`.
  [[nodiscard]] Result<std::string> get_status_file_name(const std::string& marker_name) const;

  /// Returns whether the marker is the inode that `status_file_name` describes, whatever its change time.
  [[nodiscard]] bool is_original_inode(const std::string& status_file_name) const;
  [[nodiscard]] Result<> create_marker(const std::string& marker_name) const;
  [[nodiscard]] Result<> remove_files(const std::vector<std::string>& file_names) const;

  FileSystem* file_system_;
  std::filesystem::path directory_;
  std::shared_ptr<Witness> witness_;  ///< Null if the origin keeps no witness.
  Digest fingerprint_{};
  bool is_intact_ = false;
  bool is_untouched_ = false;
  bool has_current_digest_ = false;
};

}  // namespace rankcast
