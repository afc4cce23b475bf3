// Blocking access to the generations and hash pages of one stored content.
#pragma once

#include "base/file_system.hpp"
#include "content/layout.hpp"
#include "content/manifest.hpp"

namespace rankcast {

/// Copies share the open files. Each copy may be used by a different thread.
class ContentFiles {
 public:
  /// Only with OpenMode::kRead do reads use the page cache. A writer reads the device, because the page cache
  /// keeps the pages of a failed sync as if they were durable.
  static Result<ContentFiles> open(FileSystem& file_system, const std::filesystem::path& store_directory,
                                   const Manifest& manifest, OpenMode mode);

  /// Reads a generation or hash page into the start of `destination`, and verifies it against the manifest's
  /// tree root through the stored hash pages.
  Result<> read_generation(GenerationIndex index, MutableByteSpan destination);

  /// Like read_generation(), but discards the bytes. It stops at the first error.
  Result<> verify_generations(std::span<const GenerationIndex> indexes);

  /// Durably deallocates each data generation that is not in `kept_generations`.
  [[nodiscard]] Result<> erase_other_generations(const GenerationSet& kept_generations) const;

  /// Durably writes each intact hash page to a second file, which read_mirrored_page() reads without
  /// verification.
  [[nodiscard]] Result<> mirror_hash_pages();
  [[nodiscard]] Result<> read_mirrored_page(GenerationIndex page_index, MutableByteSpan destination) const;

  /// Returns the generation's hash from its verified hash page, or the tree root.
  Result<Digest> get_expected_hash(GenerationIndex index);

  /// Returns whether the generation is intact, after writing it again if only the page cache had it intact.
  /// The files must be writable. `buffer` has room for the generation.
  Result<bool> verify_or_restore_generation(GenerationIndex index, MutableByteSpan buffer);

  /// Reads without verification, and returns the filled part of `destination`. For a truncated generation it
  /// reads the bytes that exist and returns an error.
  [[nodiscard]] Result<ByteSpan> read_unverified(GenerationIndex index, MutableByteSpan destination) const;

  /// Reads the data generations [begin, end), at least one, without verification. Resizes `destination`.
  [[nodiscard]] Result<> read_range(GenerationIndex begin, GenerationIndex end, Bytes& destination) const;
  [[nodiscard]] Result<> write_generation(GenerationIndex index, ByteSpan bytes) const;

  /// Starts writing the data generations [begin, end) to disk.
  void start_writeback(GenerationIndex begin, GenerationIndex end) const;

  /// Makes both files and their directory entries durable.
  [[nodiscard]] Result<> sync_files() const;

  /// Returns the number of data generations that start within the payload file.
  [[nodiscard]] Result<GenerationIndex> count_allocated_generations() const;
  [[nodiscard]] const ContentLayout& get_layout() const { return layout_; }

 private:
  ContentFiles(FileSystem& file_system, std::filesystem::path store_directory, const Manifest& manifest);

  /// Fills `destination` from the start of the generation.
  [[nodiscard]] Result<> read_bytes(GenerationIndex index, MutableByteSpan destination) const;
  [[nodiscard]] std::pair<File*, uint64_t> locate_generation(GenerationIndex index) const;
  [[nodiscard]] std::string get_path(GenerationIndex index) const;

  FileSystem* file_system_;
  std::filesystem::path store_directory_;
  ContentId content_id_;
  Digest tree_root_;
  ContentLayout layout_;
  std::shared_ptr<File> payload_file_;
  std::shared_ptr<File> pages_file_;
  bool is_writable_ = false;
  std::optional<GenerationIndex> cached_page_index_;
  Bytes cached_page_;
};

}  // namespace rankcast
