#include "forwarder/read_positions.hpp"

#include <algorithm>

namespace rankcast {
namespace {

constexpr size_t kMaxPositionCount = 256;
constexpr size_t kMissesPerPosition = 64;

/// Readers that have missed nothing for this long have finished.
constexpr Duration kPositionLifetime = 5s;

}  // namespace

void ReadPositions::record_miss(TimePoint now, const GenerationKey& key) {
  Misses& misses = contents_[key.content_id];
  misses.last_time = now;
  misses.indexes.push_back(key.index);
  if (misses.indexes.size() > kMissesPerPosition) misses.indexes.pop_front();
  if (contents_.size() > kMaxPositionCount)
    contents_.erase(
        std::ranges::min_element(contents_, {}, [](const auto& entry) { return entry.second.last_time; }));
}

std::optional<GenerationIndex> ReadPositions::find_position(TimePoint now,
                                                            const ContentId& content_id) const {
  const auto entry = contents_.find(content_id);
  if (entry == contents_.end() || now - entry->second.last_time > kPositionLifetime) return std::nullopt;
  std::deque<GenerationIndex> indexes = entry->second.indexes;
  std::ranges::sort(indexes);
  return indexes[indexes.size() / 2];
}

}  // namespace rankcast
