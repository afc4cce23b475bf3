#include "tables/reader_tracker.hpp"

#include <bit>

namespace rankcast {
namespace {

constexpr Duration kEpochDuration = 500ms;
constexpr GenerationIndex kRegionSize = 32;
constexpr GenerationIndex kMaxRegionDistance = 128;

uint16_t get_content_tag(size_t content_hash) { return static_cast<uint16_t>(content_hash >> 16); }

}  // namespace

void ReaderTracker::record_request(TimePoint now, const GenerationKey& key) {
  const auto epoch = static_cast<uint16_t>(now.time_since_epoch() / kEpochDuration);
  if (epoch_.load(std::memory_order_relaxed) != epoch) epoch_.store(epoch, std::memory_order_relaxed);

  const size_t content_hash = std::hash<ContentId>{}(key.content_id);
  if (key.index > 0) remove_reader(content_hash, key.index - 1);
  std::atomic<Region>& slot = regions_[(content_hash + (key.index / kRegionSize)) % kTableSize];
  Region region = slot.load(std::memory_order_relaxed);
  if (region.content_tag != get_content_tag(content_hash) || region.epoch != epoch) {
    region = {.content_tag = get_content_tag(content_hash), .epoch = epoch};
  }
  region.request_bits |= 1U << (key.index % kRegionSize);
  slot.store(region, std::memory_order_relaxed);
}

void ReaderTracker::remove_reader(size_t content_hash, GenerationIndex index) {
  std::atomic<Region>& slot = regions_[(content_hash + (index / kRegionSize)) % kTableSize];
  Region region = slot.load(std::memory_order_relaxed);
  if (region.content_tag != get_content_tag(content_hash)) return;
  region.request_bits &= ~(1U << (index % kRegionSize));
  slot.store(region, std::memory_order_relaxed);
}

std::optional<GenerationIndex> ReaderTracker::find_reader_distance(const GenerationKey& key) const {
  const size_t content_hash = std::hash<ContentId>{}(key.content_id);
  const uint16_t epoch = epoch_.load(std::memory_order_relaxed);
  const GenerationIndex own_region_index = key.index / kRegionSize;
  uint32_t mask = (1U << (key.index % kRegionSize)) - 1;
  for (GenerationIndex offset = 0; offset <= std::min(own_region_index, kMaxRegionDistance); ++offset) {
    const GenerationIndex region_index = own_region_index - offset;
    const Region region =
        regions_[(content_hash + region_index) % kTableSize].load(std::memory_order_relaxed);
    const uint32_t request_bits = region.request_bits & mask;
    if (request_bits != 0 && region.content_tag == get_content_tag(content_hash) &&
        static_cast<uint16_t>(epoch - region.epoch) <= 1) {
      return key.index - ((region_index * kRegionSize) + std::bit_width(request_bits) - 1);
    }
    mask = UINT32_MAX;
  }
  return std::nullopt;
}

}  // namespace rankcast
