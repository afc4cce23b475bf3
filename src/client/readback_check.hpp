// Reads a complete staged file back, and compares each generation with a checksum of its verified bytes. This
// detects lost writes and other writers without a second cryptographic hash (journal/staging.md).
#pragma once

#include "client/disk_tasks.hpp"
#include "client/staging_area.hpp"
#include "content/layout.hpp"

namespace rankcast {

/// It must outlive its tasks.
class ReadbackCheck {
 public:
  ReadbackCheck(StagingArea& staging, uint64_t size_bytes)
      : staging_(&staging),
        size_bytes_(size_bytes),
        layout_(size_bytes),
        checksums_(layout_.get_data_generation_count()) {}

  /// Calls for different values of `index` may be concurrent.
  void record_generation(GenerationIndex index, ByteSpan verified_bytes);

  /// Follows the last write. Seals the data file, and reads it.
  void check_file(DiskTasks& tasks, DiskTasks::Completion completion);

 private:
  [[nodiscard]] Result<> check_generations(GenerationIndex begin, GenerationIndex end) const;

  StagingArea* staging_;
  uint64_t size_bytes_;
  ContentLayout layout_;
  std::vector<uint32_t> checksums_;
};

}  // namespace rankcast
