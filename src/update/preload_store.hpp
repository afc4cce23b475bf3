// Verified generations on disk, exactly as the network has delivered them. Each content has one sparse file,
// in which generation i follows its checksum at the offset 262,176 i. Every method that is not inline blocks.
#pragma once

#include <map>

#include "base/file_system.hpp"
#include "coding/generation.hpp"
#include "content/manifest.hpp"

namespace rankcast {

class PreloadStore {
 public:
  PreloadStore(FileSystem& file_system, std::filesystem::path directory)
      : file_system_(&file_system), directory_(std::move(directory)) {}

  /// Opens the existing files for reading, and returns whether there are any. The store is only a cache, so
  /// it ignores errors.
  bool open_existing_contents();

  /// Opens or creates the files of `content_ids`, and removes all others. The first is the version's own
  /// content.
  Result<> select_contents(const std::vector<ContentId>& content_ids);

  [[nodiscard]] bool has_content(const ContentId& content_id) const { return files_.contains(content_id); }
  [[nodiscard]] bool is_preload_of(const ContentId& content_id) const { return content_id == version_id_; }
  [[nodiscard]] Result<> check_free_space(uint64_t size_bytes) const;

  /// Returns nullptr if the generation is missing or damaged. It and write_generation() need has_content(),
  /// and are thread-safe.
  [[nodiscard]] std::shared_ptr<const Generation> read_generation(const Manifest& content,
                                                                  GenerationIndex index) const;
  [[nodiscard]] Result<> write_generation(const GenerationKey& key, ByteSpan bytes) const;

  [[nodiscard]] Result<> sync_files() const;

  /// Also removes the directory and its parent, if they are then empty.
  void remove_files();

 private:
  [[nodiscard]] std::vector<std::filesystem::path> list_files() const;
  [[nodiscard]] std::filesystem::path get_path(const ContentId& content_id) const;

  FileSystem* file_system_;
  std::filesystem::path directory_;
  ContentId version_id_;
  std::map<ContentId, std::shared_ptr<File>> files_;
};

}  // namespace rankcast
