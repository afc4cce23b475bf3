// How a content divides into data generations and hash pages.
#pragma once

#include "base/geometry.hpp"
#include "base/identifiers.hpp"

namespace rankcast {

inline constexpr size_t kHashesPerPage = kSegmentBytes / kDigestBytes;

/// 256 TiB: 2^30 data generations, so that every index fits a GenerationIndex.
inline constexpr uint64_t kMaxContentBytes = uint64_t{1} << 48;

/// The hash occupies the kDigestBytes bytes at offset `slot_index` * kDigestBytes of the page.
struct HashLocation {
  GenerationIndex page_index = 0;
  size_t slot_index = 0;
  bool operator==(const HashLocation&) const = default;
};

/// The generations [begin, end).
struct GenerationRange {
  GenerationIndex begin = 0;
  GenerationIndex end = 0;
  bool operator==(const GenerationRange&) const = default;
};

/// Data generations come first, then each level of hash pages, from the leaves to the root page. Empty
/// content has no generation, and a single data generation has no page.
class ContentLayout {
 public:
  /// `size_bytes` is at most kMaxContentBytes, as in every parsed manifest.
  explicit ContentLayout(uint64_t size_bytes);

  [[nodiscard]] GenerationIndex get_data_generation_count() const { return level_offsets_[1]; }

  /// Includes the hash pages.
  [[nodiscard]] GenerationIndex get_generation_count() const { return level_offsets_[level_count_]; }
  [[nodiscard]] bool is_hash_page(GenerationIndex index) const {
    return index >= get_data_generation_count();
  }

  /// `index` must be below get_generation_count().
  [[nodiscard]] size_t get_generation_size(GenerationIndex index) const;

  /// Locates the SHA-256 of the generation's bytes. Returns nullopt for the last generation, whose hash is
  /// the manifest's tree_root. `index` must be below get_generation_count().
  [[nodiscard]] std::optional<HashLocation> get_hash_location(GenerationIndex index) const;

  /// Returns the generations or pages whose hashes the page holds.
  [[nodiscard]] GenerationRange get_children(GenerationIndex page_index) const;

  /// Returns 0 for a data generation, 1 for a page of data hashes, and so on.
  [[nodiscard]] size_t find_level(GenerationIndex index) const;

 private:
  static constexpr size_t kMaxLevelCount = 5;

  uint64_t size_bytes_;
  size_t level_count_ = 1;  ///< Level 0 is the data.
  std::array<GenerationIndex, kMaxLevelCount + 1> level_offsets_{};
};

}  // namespace rankcast
