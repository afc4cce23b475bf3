// An origin's durable store. Every method blocks, so a running node calls them inside Executor tasks.
#pragma once

#include <set>

#include "store/content_files.hpp"
#include "store/record_files.hpp"

namespace rankcast {

/// It has no mutable state. Calls that change the store must not run concurrently with each other.
class Store {
 public:
  /// Creates the store with `new_store_id` if it does not exist, and locks it while the result lives.
  static Result<Store> open(FileSystem& file_system, const std::filesystem::path& directory,
                            const StoreId& new_store_id, const std::filesystem::path& witness_directory = {});

  [[nodiscard]] const StoreId& get_id() const { return id_; }
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] FileSystem& get_file_system() const { return *file_system_; }
  [[nodiscard]] const RecordFiles& get_record_files() const { return record_files_; }

  [[nodiscard]] Result<> remove_content(const ContentId& content_id) const;

  [[nodiscard]] Result<ContentFiles> open_content(const Manifest& manifest, OpenMode mode) const;

  /// Returns the contents that have a file, with or without a record.
  [[nodiscard]] Result<std::set<ContentId>> list_contents() const;

  /// Returns 0 if the payload file does not exist.
  [[nodiscard]] uint64_t get_payload_size(const ContentId& content_id) const;

 private:
  Store(FileSystem& file_system, std::filesystem::path directory)
      : file_system_(&file_system),
        directory_(std::move(directory)),
        record_files_(file_system, directory_) {}

  [[nodiscard]] Result<> create_directory() const;
  Result<> acquire_lock();

  FileSystem* file_system_;
  std::filesystem::path directory_;
  RecordFiles record_files_;
  std::shared_ptr<File> lock_file_;
  StoreId id_;
};

}  // namespace rankcast
