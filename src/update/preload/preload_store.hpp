// Verified generations on disk, exactly as the network has delivered them. The methods can block,
// and are thread-safe.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "base/file_system.hpp"
#include "content/manifest.hpp"
#include "update/preload/preload_file.hpp"
#include "update/scan/volume_space.hpp"

namespace rankcast {

struct NameRecord;

struct PreloadSource {
  ContentReference version;      ///< The name is empty if an earlier release has written the preload.
  std::string requested_name;    ///< Its channel, if it has one.
  uint64_t sequence_number = 0;  ///< Of the name of the version, or 0 if it is unknown.
  std::string component_name;    ///< See ComponentStatement::get_name(). It is empty if it is unknown.

  /// An outdated router can have an earlier record of the name, which also lacks the content.
  [[nodiscard]] bool is_replaced_by(const NameRecord& record) const;
};

/// Keeps the last files open that the stores of an output have opened for reading. It is thread-safe.
class OpenPreloadFiles {
 public:
  void add_file(std::shared_ptr<PreloadFile> file);
  void close_files();

 private:
  /// Each has one or two descriptors, and a launcher usually has 1,024.
  static constexpr size_t kMaxFileCount = 64;

  std::mutex mutex_;
  std::deque<std::shared_ptr<PreloadFile>> files_;
};

class PreloadStore {
 public:
  PreloadStore(FileSystem& file_system, std::filesystem::path directory,
               std::shared_ptr<OpenPreloadFiles> open_files)
      : file_system_(&file_system), directory_(std::move(directory)), open_files_(std::move(open_files)) {}

  /// Forgets what it has read before, and lists the existing files. The store is only a cache, so it ignores
  /// errors.
  void open_existing_contents();

  /// Makes the version of `source` the preloaded one. The contents of an earlier preload stay until
  /// remove_unused_contents().
  Result<> begin_version(const PreloadSource& source);

  /// Sets PreloadSource::component_name of the version.
  Result<> set_component_name(const std::string& component_name);

  /// Removes the contents that are new since begin_version(), and returns to the earlier `source`.
  Result<> restore_version(const PreloadSource& source);

  /// Keeps `content_ids`, and each content that has been saved to since begin_version().
  Result<> remove_unused_contents(const std::set<ContentId>& content_ids);

  /// Returns the space that remove_unused_contents() would free.
  [[nodiscard]] uint64_t count_unused_bytes(const std::set<ContentId>& content_ids) const;

  /// Returns whether the content had a file at open_existing_contents() or at begin_version().
  [[nodiscard]] bool has_earlier_content(const ContentId& content_id) const;

  [[nodiscard]] PreloadSource get_source() const;
  [[nodiscard]] ContentReference get_version() const { return get_source().version; }

  /// Fails unless the disks can hold `missing_bytes` more of the preload, and then `installation`.
  /// `removable_bytes` count as free.
  [[nodiscard]] Result<> check_free_space(uint64_t missing_bytes, std::span<const VolumeSpace> installation,
                                          uint64_t removable_bytes) const;

  [[nodiscard]] uint64_t count_stored_bytes() const;

  /// Drops up to `size_bytes` from the end of the largest file. Returns false if it frees nothing.
  bool shrink_largest_file(uint64_t size_bytes);

  [[nodiscard]] bool has_content(const ContentId& content_id) const;

  /// It does not check the bytes of the generation.
  [[nodiscard]] bool has_generation(const GenerationKey& key) const;

  /// Returns nullptr if the generation is missing or damaged.
  [[nodiscard]] std::shared_ptr<const Generation> read_generation(const GenerationKey& key,
                                                                  size_t size_bytes) const;

  /// Writes the generation unless the store has it intact. It needs begin_version().
  Result<> save_generation(const GenerationKey& key, ByteSpan bytes);
  [[nodiscard]] Result<> sync_files() const;

  /// Lets another process free their space.
  void close_files();

  /// Also removes the directory and its parent, if they are then empty.
  void remove_files();

 private:
  struct StoredContent {
    std::filesystem::path path;
    std::shared_ptr<PreloadFile> written_file;
    mutable std::weak_ptr<PreloadFile> file;  ///< It is `written_file`, or belongs to `open_files_`.
  };

  [[nodiscard]] std::filesystem::path get_table_path(const ContentId& content_id) const;

  /// The formats of Windows may lack sparse files.
  [[nodiscard]] bool may_allocate_holes() const;

  // The next seven need the lock.
  Result<> write_component_name();
  Result<> remove_content(const ContentId& content_id);
  [[nodiscard]] std::vector<ContentId> list_unused_contents(const std::set<ContentId>& content_ids) const;
  [[nodiscard]] std::vector<std::filesystem::path> list_files() const;
  [[nodiscard]] std::filesystem::path get_path(const ContentId& content_id) const;
  Result<> open_for_writing(const ContentId& content_id);
  [[nodiscard]] std::shared_ptr<PreloadFile> open_content(const ContentId& content_id) const;

  [[nodiscard]] std::shared_ptr<PreloadFile> find_file(const ContentId& content_id) const;

  FileSystem* file_system_;
  std::filesystem::path directory_;
  std::shared_ptr<OpenPreloadFiles> open_files_;
  mutable std::mutex mutex_;
  PreloadSource source_;
  std::map<ContentId, StoredContent> files_;
  std::set<ContentId> earlier_ids_;
  std::set<ContentId> saved_ids_;
};

}  // namespace rankcast
