// Finds the blocks of a base version that resemble a target, so that a delta needs only those in memory.
#pragma once

#include "packer/source_tree.hpp"

namespace rankcast {

class SimilarityIndex {
 public:
  /// Samples `ranges` of a stream. The index stays below about 200 MiB whatever their size.
  static Result<SimilarityIndex> build(const StreamReader& read_stream, std::span<const ByteRange> ranges,
                                       size_t thread_count);

  /// Returns sorted, disjoint ranges of about `max_size_bytes` in total, or fewer.
  [[nodiscard]] std::vector<ByteRange> select_ranges(ByteSpan target, uint64_t max_size_bytes) const;

 private:
  /// A hash of a few bytes. Equal bytes are sampled alike in the base and the target.
  struct Feature {
    uint64_t hash = 0;
    uint32_t block_index = 0;
    auto operator<=>(const Feature&) const = default;
  };

  [[nodiscard]] std::vector<uint64_t> sample_hashes(ByteSpan bytes) const;

  std::vector<ByteRange> blocks_;
  std::vector<Feature> features_;  ///< Sorted.
  uint64_t sampling_interval_bytes_ = 0;
};

}  // namespace rankcast
