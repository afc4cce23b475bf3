// The preloads of an output, one for each component. The first is in `preload`, and the others are in its
// numbered subdirectories. The methods can block, and are thread-safe.
#pragma once

#include "update/preload/preload_store.hpp"

namespace rankcast {

class PreloadSet {
 public:
  using StoreList = std::vector<std::shared_ptr<PreloadStore>>;

  PreloadSet(FileSystem& file_system, std::filesystem::path output_path)
      : file_system_(&file_system), output_path_(std::move(output_path)) {}

  /// Forgets the stores that it has opened before. The state directory moves if a disk is mounted at the
  /// output, so it looks for that again.
  void open_existing_stores();

  /// The store in `preload` is last, because its removal also removes that directory.
  [[nodiscard]] StoreList get_stores() const;

  /// Returns a store without a version. It follows open_existing_stores().
  std::shared_ptr<PreloadStore> get_unused_store();

  // These apply the methods of PreloadStore to all stores.
  [[nodiscard]] bool has_content(const ContentId& content_id) const;
  [[nodiscard]] bool has_earlier_content(const ContentId& content_id) const;
  [[nodiscard]] bool has_generation(const GenerationKey& key) const;
  [[nodiscard]] std::shared_ptr<const Generation> read_generation(const GenerationKey& key,
                                                                  size_t size_bytes) const;
  [[nodiscard]] uint64_t count_stored_bytes() const;
  bool shrink_largest_file(uint64_t size_bytes) const;
  void close_files() const;

  /// Returns whether `required_bytes` are not free, but can be without the stores.
  [[nodiscard]] bool is_blocking_space(uint64_t required_bytes) const;

 private:
  FileSystem* file_system_;
  std::filesystem::path output_path_;
  std::shared_ptr<OpenPreloadFiles> open_files_ = std::make_shared<OpenPreloadFiles>();
  mutable std::mutex mutex_;
  std::filesystem::path directory_;
  StoreList stores_;
};

}  // namespace rankcast
