#include "content/layout.hpp"

#include "base/result.hpp"

namespace rankcast {

ContentLayout::ContentLayout(uint64_t size_bytes) : size_bytes_(size_bytes) {
  RANKCAST_ASSERT(size_bytes <= kMaxContentBytes);
  auto level_size = static_cast<GenerationIndex>((size_bytes + kGenerationBytes - 1) / kGenerationBytes);
  level_offsets_[1] = level_size;
  for (; level_size > 1; ++level_count_) {
    level_size = static_cast<GenerationIndex>((level_size + kHashesPerPage - 1) / kHashesPerPage);
    level_offsets_[level_count_ + 1] = level_offsets_[level_count_] + level_size;
  }
}

size_t ContentLayout::get_generation_size(GenerationIndex index) const {
  const size_t level = find_level(index);
  if (level == 0)
    return std::min<uint64_t>(kGenerationBytes, size_bytes_ - (uint64_t{index} * kGenerationBytes));
  const size_t child_count = level_offsets_[level] - level_offsets_[level - 1];
  const size_t first_child = (index - level_offsets_[level]) * kHashesPerPage;
  return std::min(kHashesPerPage, child_count - first_child) * kDigestBytes;
}

std::optional<HashLocation> ContentLayout::get_hash_location(GenerationIndex index) const {
  const size_t level = find_level(index);
  if (level + 1 == level_count_) return std::nullopt;
  const size_t index_in_level = index - level_offsets_[level];
  return HashLocation{.page_index = static_cast<GenerationIndex>(level_offsets_[level + 1] +
                                                                 (index_in_level / kHashesPerPage)),
                      .slot_index = index_in_level % kHashesPerPage};
}

GenerationRange ContentLayout::get_children(GenerationIndex page_index) const {
  const size_t level = find_level(page_index);
  RANKCAST_ASSERT(level > 0);
  const auto begin = static_cast<GenerationIndex>(level_offsets_[level - 1] +
                                                  ((page_index - level_offsets_[level]) * kHashesPerPage));
  return {begin, std::min<GenerationIndex>(begin + kHashesPerPage, level_offsets_[level])};
}

size_t ContentLayout::find_level(GenerationIndex index) const {
  RANKCAST_ASSERT(index < get_generation_count());
  size_t level = 0;
  while (index >= level_offsets_[level + 1]) ++level;
  return level;
}

}  // namespace rankcast
