// Remembers which generations were requested in the last second. Consoles read in ascending order, so a
// generation shortly after one of these is needed soon, however long ago it was last used.
// Thread-safe and lock-free. A race or a hash collision can only misjudge one eviction.
#pragma once

#include <atomic>

#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace rankcast {

class ReaderTracker {
 public:
  /// Moves a reader of the previous generation to `key`.
  void record_request(TimePoint now, const GenerationKey& key);

  /// Returns how many generations the nearest reader is behind `key`, or nullopt if none is within 1 GiB.
  [[nodiscard]] std::optional<GenerationIndex> find_reader_distance(const GenerationKey& key) const;

 private:
  static constexpr size_t kTableSize = 8192;

  /// The recent requests for 32 consecutive generations.
  struct alignas(8) Region {
    uint16_t content_tag = 0;
    uint16_t epoch = 0;
    uint32_t request_bits = 0;
  };

  void remove_reader(size_t content_hash, GenerationIndex index);

  std::vector<std::atomic<Region>> regions_{kTableSize};
  std::atomic<uint16_t> epoch_ = 0;
};

}  // namespace rankcast
