// Reads staged generations back, in any order, and compares each with a checksum of its verified bytes. This
// detects lost writes and other writers without a second cryptographic hash (journal/staging.md).
#pragma once

#include <deque>

#include "base/file_system.hpp"
#include "content/layout.hpp"

namespace rankcast {

struct StagedGeneration {
  StagedGeneration(GenerationIndex generation_index, ByteSpan verified_bytes);

  GenerationIndex index;
  uint32_t checksum;
};

/// It blocks, and serves one thread at a time.
class ReadbackCheck {
 public:
  explicit ReadbackCheck(const ContentLayout& layout) : layout_(layout) {}

  /// Returns whether `file` has all generations of `batch`. Nothing reads them afterwards, so it also starts
  /// their writeback, and releases the page cache of earlier batches.
  Result<bool> check_batch(File& file, std::vector<StagedGeneration> batch);

 private:
  struct Extent {
    uint64_t offset = 0;
    uint64_t size_bytes = 0;
  };

  void retire_extent(File& file, const Extent& extent);

  ContentLayout layout_;
  Bytes buffer_;
  std::deque<Extent> cached_extents_;
  uint64_t cached_bytes_ = 0;
};

}  // namespace rankcast
