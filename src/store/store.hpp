// An origin's durable store. Every method blocks, so a running node calls them inside Executor tasks.
#pragma once

#include <set>

#include "store/content_files.hpp"
#include "store/record.hpp"

namespace rankcast {

struct StoreRecords {
  std::vector<PublicationRecord> publications;
  std::vector<Tombstone> tombstones;
  std::vector<Error> errors;  ///< One per record that cannot be read.
};

/// It has no mutable state. Calls that change the store must not run concurrently with each other.
class Store {
 public:
  /// Creates the store with `new_store_id` if it does not exist, and locks it while the result lives.
  static Result<Store> open(FileSystem& file_system, const std::filesystem::path& directory,
                            const StoreId& new_store_id);

  [[nodiscard]] const StoreId& get_id() const { return id_; }
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] FileSystem& get_file_system() const { return *file_system_; }
  [[nodiscard]] Result<StoreRecords> load_records() const;

  /// Atomically and durably creates the record, or replaces the one of the same type and reference.
  [[nodiscard]] Result<> write_record(const Record& record) const;

  /// Like write_record(), but it also works on a full disk.
  [[nodiscard]] Result<> write_tombstone_record(const Tombstone& tombstone) const;

  /// Removals are not synced: a file that a power loss restores is removed again, or purged.
  [[nodiscard]] Result<> remove_publication_record(const Manifest& manifest) const;
  [[nodiscard]] Result<> remove_content(const ContentId& content_id) const;

  [[nodiscard]] Result<ContentFiles> open_content(const Manifest& manifest, OpenMode mode) const;

  /// Returns the contents that have a file, with or without a record.
  [[nodiscard]] Result<std::set<ContentId>> list_contents() const;

  /// Returns 0 if the payload file does not exist.
  [[nodiscard]] uint64_t get_payload_size(const ContentId& content_id) const;

 private:
  Store(FileSystem& file_system, std::filesystem::path directory)
      : file_system_(&file_system), directory_(std::move(directory)) {}

  [[nodiscard]] Result<> create_directory() const;
  Result<> acquire_lock();
  Result<> load_identity(const StoreId& new_store_id);
  void restore_reserve() const;
  [[nodiscard]] Result<Record> read_record(const std::filesystem::path& path) const;
  [[nodiscard]] Result<> write_synced_file(const std::filesystem::path& path, ByteSpan bytes) const;
  [[nodiscard]] std::filesystem::path get_record_path(const Record& record) const;

  FileSystem* file_system_;
  std::filesystem::path directory_;
  std::shared_ptr<File> lock_file_;
  StoreId id_;
};

}  // namespace rankcast
