#include "upload/read_cache.hpp"

namespace rankcast {

std::shared_ptr<const Generation> ReadCache::find_generation(const GenerationKey& key) {
  const auto found = index_.find(key);
  if (found == index_.end()) return nullptr;
  entries_.splice(entries_.end(), entries_, found->second);
  return found->second->generation;
}

void ReadCache::insert_generation(const GenerationKey& key, std::shared_ptr<const Generation> generation) {
  index_[key] = entries_.insert(entries_.end(), {key, std::move(generation)});
}

void ReadCache::invalidate_generation(const GenerationKey& key) {
  const auto found = index_.find(key);
  if (found == index_.end()) return;
  found->second->key.reset();
  entries_.splice(entries_.begin(), entries_, found->second);
  index_.erase(found);
}

bool ReadCache::evict_generation() {
  for (size_t remaining_count = entries_.size(); remaining_count > 0; --remaining_count) {
    const Entry& oldest = entries_.front();
    if (oldest.generation.use_count() == 1) {
      if (oldest.key) index_.erase(*oldest.key);
      entries_.pop_front();
      return true;
    }
    entries_.splice(entries_.end(), entries_, entries_.begin());
  }
  return false;
}

}  // namespace rankcast
