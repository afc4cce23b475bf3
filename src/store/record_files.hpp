// Blocking access to the records of a store. Each has two copies, and spare files keep room for new ones.
#pragma once

#include <set>

#include "store/record.hpp"
#include "store/restore_detector.hpp"

namespace rankcast {

/// Each spare file occupies the inode of one copy of a record.
inline constexpr size_t kSpareFileCount = 64;

/// XFS needs about 200 KiB to create a file, and the share of each kind of record must exceed that.
inline constexpr size_t kSpareFileBytes = size_t{16} * 1024;

struct LoadedRecord {
  Record record;
  bool has_both_copies = false;
};

struct StoreRecords {
  std::vector<LoadedRecord> records;
  std::vector<std::pair<std::string, Error>> lost_files;  ///< The file names that have no readable copy.
};

/// Whether a write that fails may use spare files and try again.
enum class SpareUse : uint8_t {
  kForbidden,
  kAllowed,
  kUnlimited,  ///< The record withdraws one that the store has, so it returns what it takes.
};

/// Calls that change files must not run concurrently with each other.
class RecordFiles {
 public:
  RecordFiles(FileSystem& file_system, std::filesystem::path store_directory)
      : file_system_(&file_system),
        store_directory_(std::move(store_directory)),
        restore_detector_(file_system, store_directory_) {}

  /// Creates the directories, and the identity with `new_store_id`, unless they exist. Returns the store's
  /// ID.
  [[nodiscard]] Result<StoreId> initialize_files(const StoreId& new_store_id,
                                                 const std::filesystem::path& witness_directory = {});

  /// Changes when the store is copied, or restored from a copy of its files.
  [[nodiscard]] const Digest& get_fingerprint() const { return restore_detector_.get_fingerprint(); }

  /// Returns whether the store was opened in the state in which a caught-up run on this host had left it.
  [[nodiscard]] WitnessProof get_witness_proof() const { return witness_proof_; }
  void create_witness() const { restore_detector_.create_witness(); }

  /// Returns whether the store is a copy whose content files had not been verified when it was opened.
  [[nodiscard]] bool has_unverified_content() const { return has_unverified_content_; }

  /// Reads every record but the identity from the device.
  [[nodiscard]] Result<StoreRecords> load_records() const;

  /// Durably creates or replaces both copies, each atomically.
  [[nodiscard]] Result<> write_record(const Record& record, SpareUse spare_use) const;

  /// The removal is not synced: a record that a power loss restores is removed again, or purged.
  [[nodiscard]] Result<> remove_record(const std::string& file_name) const;

  /// Creates the missing spare files, as far as the disk has room.
  void restore_spare_files() const;

  /// Earlier releases have filled them with zeros.
  void overwrite_zeroed_spare_files() const;

 private:
  using Path = std::filesystem::path;

  [[nodiscard]] std::array<Path, 2> list_copy_directories() const;
  [[nodiscard]] Result<std::set<std::string>> list_record_files() const;
  [[nodiscard]] bool has_record(const std::string& file_name) const;
  [[nodiscard]] Path get_identity_path() const;
  [[nodiscard]] Path get_spare_path(size_t index) const;
  [[nodiscard]] bool is_missing(const Path& path) const;
  [[nodiscard]] Result<Bytes> read_file(const Path& path) const;
  [[nodiscard]] Result<Record> read_record(const Path& path) const;
  [[nodiscard]] Result<> replace_file(const Path& path, ByteSpan bytes) const;
  [[nodiscard]] Result<> replace_marker(int64_t record_count_change) const;

  /// Runs `operation`, which changes the files of one record, and updates `record_digest_`.
  [[nodiscard]] Result<> change_record(const std::string& file_name,
                                       const FileSystem::Operation& operation) const;

  /// Repeats `operation` while it fails, each time after it has emptied or deleted one more of the first
  /// `usable_count` spare files.
  [[nodiscard]] Result<> run_with_spare_files(const FileSystem::Operation& operation,
                                              size_t usable_count) const;
  void restore_used_spare_files() const;

  /// Returns 0 for a missing file.
  [[nodiscard]] uint64_t get_file_size(const Path& path) const;
  [[nodiscard]] Result<std::shared_ptr<File>> create_file(const Path& path, ByteSpan bytes) const;

  FileSystem* file_system_;
  Path store_directory_;
  RestoreDetector restore_detector_;
  bool has_unverified_content_ = false;
  mutable bool needs_unverified_marker_ = false;  ///< A full disk can delay it beyond the start.
  mutable uint64_t record_digest_ = 0;            ///< See RestoreDetector::compute_record_digest().
  WitnessProof witness_proof_ = WitnessProof::kNone;
};

}  // namespace rankcast
