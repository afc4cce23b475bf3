// The generations that a GenerationServer has in memory, in least-recently-used order.
#pragma once

#include <list>
#include <unordered_map>

#include "base/identifiers.hpp"
#include "coding/generation.hpp"

namespace rankcast {

/// It never releases a generation that a face is still sending, so its size is the true memory use.
class ReadCache {
 public:
  /// Returns nullptr on a miss.
  std::shared_ptr<const Generation> find_generation(const GenerationKey& key);

  /// `key` must not be present.
  void insert_generation(const GenerationKey& key, std::shared_ptr<const Generation> generation);

  /// Makes later lookups miss. The memory counts until the entry is evicted.
  void invalidate_generation(const GenerationKey& key);

  /// Returns false if every generation is in use.
  bool evict_generation();

  [[nodiscard]] size_t get_generation_count() const { return entries_.size(); }

 private:
  struct Entry {
    std::optional<GenerationKey> key;
    std::shared_ptr<const Generation> generation;
  };

  std::list<Entry> entries_;  ///< The least recently used is first.
  std::unordered_map<GenerationKey, std::list<Entry>::iterator> index_;
};

}  // namespace rankcast
