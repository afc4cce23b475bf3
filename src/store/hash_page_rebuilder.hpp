// Recomputes damaged or missing hash pages from the rest of the stored copy. Every method blocks.
// See journal/local-repair.md.
#pragma once

#include <map>

#include "store/content_files.hpp"

namespace rankcast {

enum class RebuildState : uint8_t { kInProgress, kWritten, kUnrecoverable };

/// What one holder knows of a page that it cannot rebuild.
struct PageVersions {
  Digest expected_hash{};
  std::vector<std::vector<Digest>>
      versions;  ///< The slots at each depth; see HashPageRebuilder::derive_slots().
};

/// One thread at a time may use it.
class HashPageRebuilder {
 public:
  explicit HashPageRebuilder(ContentFiles files) : files_(std::move(files)) {}

  /// Reads at most 8 MiB of data; call it again while it returns kInProgress. The page's parent must be
  /// intact. Only a page that matches the tree root is written, and only that write can return an error.
  Result<RebuildState> rebuild_page(GenerationIndex page_index);

  /// Describes the page for which rebuild_page() has last returned kUnrecoverable.
  [[nodiscard]] const std::optional<PageVersions>& get_unrecovered_page() const { return unrecovered_page_; }

 private:
  Result<RebuildState> write_page(GenerationIndex page_index, ByteSpan page);

  /// Returns the page's slots, computed from its stored descendants `depth` levels below. Depth 0 is the
  /// stored page. Unknown hashes are zero.
  [[nodiscard]] std::vector<Digest> derive_slots(GenerationIndex page_index, size_t depth) const;
  [[nodiscard]] Digest derive_hash(GenerationIndex index, size_t depth) const;

  /// Hashes the next batch of data generations under the page. Returns false if none was left.
  bool hash_data_batch(GenerationIndex page_index);

  ContentFiles files_;
  std::map<GenerationIndex, Digest> data_hashes_;

  /// The page in progress, its slots at each depth so far, and the next data generation to hash.
  std::optional<GenerationIndex> page_index_;
  std::vector<std::vector<Digest>> versions_;
  GenerationIndex next_data_index_ = 0;
  std::optional<PageVersions> unrecovered_page_;
};

}  // namespace rankcast
