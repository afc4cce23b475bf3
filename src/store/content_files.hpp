// Blocking access to the generations and hash pages of one stored content.
#pragma once

#include "base/file_system.hpp"
#include "content/layout.hpp"
#include "content/manifest.hpp"

namespace rankcast {

/// Copies share the open files. Each copy may be used by a different thread.
class ContentFiles {
 public:
  static Result<ContentFiles> open(FileSystem& file_system, const std::filesystem::path& store_directory,
                                   const Manifest& manifest, OpenMode mode);

  /// Reads a generation or hash page into the start of `destination`, and verifies it against the manifest's
  /// tree root through the stored hash pages.
  Result<> read_generation(GenerationIndex index, MutableByteSpan destination);

  /// Reads without verification, and returns the filled part of `destination`.
  [[nodiscard]] Result<ByteSpan> read_unverified(GenerationIndex index, MutableByteSpan destination) const;
  [[nodiscard]] Result<> write_generation(GenerationIndex index, ByteSpan bytes) const;

  /// Starts writing the data generations [begin, end) to disk.
  void start_writeback(GenerationIndex begin, GenerationIndex end) const;

  /// Makes both files and their directory entries durable.
  [[nodiscard]] Result<> sync_files() const;

  /// Returns the number of data generations that start within the payload file.
  [[nodiscard]] Result<GenerationIndex> count_allocated_generations() const;

 private:
  ContentFiles(FileSystem& file_system, std::filesystem::path store_directory, const Manifest& manifest);

  Result<Digest> get_expected_hash(GenerationIndex index);
  [[nodiscard]] std::pair<File*, uint64_t> locate_generation(GenerationIndex index) const;
  [[nodiscard]] std::string get_path(GenerationIndex index) const;

  FileSystem* file_system_;
  std::filesystem::path store_directory_;
  ContentId content_id_;
  Digest tree_root_;
  ContentLayout layout_;
  std::shared_ptr<File> payload_file_;
  std::shared_ptr<File> pages_file_;
  std::optional<GenerationIndex> cached_page_index_;
  Bytes cached_page_;
};

}  // namespace rankcast
