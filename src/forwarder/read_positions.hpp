// Where the readers of each content that exceeds the cache are. A new reader that starts there, and wraps
// around, shares their pass instead of causing one of its own (journal/shared-caches.md).
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace rankcast {

class ReadPositions {
 public:
  void record_miss(TimePoint now, const GenerationKey& key);

  /// Returns the median of the content's recent misses, which a reader that has just begun does not move.
  [[nodiscard]] std::optional<GenerationIndex> find_position(TimePoint now,
                                                             const ContentId& content_id) const;

 private:
  struct Misses {
    std::deque<GenerationIndex> indexes;
    TimePoint last_time;
  };

  std::map<ContentId, Misses> contents_;
};

}  // namespace rankcast
