#include "content/generation_set.hpp"

#include <algorithm>
#include <utility>

namespace rankcast {

void GenerationSet::add_range(GenerationRange range) {
  if (range.begin == range.end) return;
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &GenerationRange::end);
  const auto last = std::ranges::upper_bound(ranges_, range.end, {}, &GenerationRange::begin);
  if (first != last) range = {std::min(range.begin, first->begin), std::max(range.end, std::prev(last)->end)};
  ranges_.insert(ranges_.erase(first, last), range);
}

void GenerationSet::remove_index(GenerationIndex index) {
  const auto range = std::ranges::upper_bound(ranges_, index, {}, &GenerationRange::end);
  if (range == ranges_.end() || index < range->begin) return;
  if (range->begin + 1 == range->end) {
    ranges_.erase(range);
  } else if (index == range->begin) {
    ++range->begin;
  } else if (index + 1 == range->end) {
    --range->end;
  } else {
    ranges_.insert(range, {std::exchange(range->begin, index + 1), index});
  }
}

std::optional<GenerationIndex> GenerationSet::find_next_member(GenerationIndex index) const {
  const auto range = std::ranges::upper_bound(ranges_, index, {}, &GenerationRange::end);
  if (range == ranges_.end()) return std::nullopt;
  return std::max(index, range->begin);
}

GenerationSet GenerationSet::subtract_set(const GenerationSet& other) const {
  GenerationSet difference;
  auto removed = other.ranges_.begin();
  for (auto [begin, end] : ranges_) {
    while (begin < end && removed != other.ranges_.end() && removed->begin < end) {
      if (begin < removed->begin) difference.ranges_.push_back({begin, removed->begin});
      begin = std::max(begin, removed->end);
      if (removed->end <= end) ++removed;
    }
    if (begin < end) difference.ranges_.push_back({begin, end});
  }
  return difference;
}

bool GenerationSet::contains_range(GenerationRange range) const {
  const auto found = std::ranges::lower_bound(ranges_, range.end, {}, &GenerationRange::end);
  return found != ranges_.end() && found->begin <= range.begin && range.begin < found->end;
}

bool GenerationSet::contains_set(const GenerationSet& other) const {
  return std::ranges::all_of(other.ranges_, [this](GenerationRange range) { return contains_range(range); });
}

std::vector<GenerationIndex> GenerationSet::list_indexes(GenerationRange range) const {
  std::vector<GenerationIndex> indexes;
  for (GenerationIndex index = range.begin; index < range.end; ++index) {
    if (contains(index)) indexes.push_back(index);
  }
  return indexes;
}

uint64_t GenerationSet::count_bytes(uint64_t content_size_bytes) const {
  uint64_t size_bytes = 0;
  for (const auto& [begin, end] : ranges_)
    size_bytes += std::min(end * kGenerationBytes, content_size_bytes) - (begin * kGenerationBytes);
  return size_bytes;
}

void write_generation_set(ByteWriter& writer, const GenerationSet& generations) {
  writer.write_varint(generations.get_ranges().size());
  GenerationIndex previous_end = 0;
  for (const auto& [begin, end] : generations.get_ranges()) {
    writer.write_varint(begin - previous_end);
    writer.write_varint(end - begin);
    previous_end = end;
  }
}

GenerationSet read_generation_set(ByteReader& reader, GenerationIndex end_index) {
  GenerationSet generations;
  GenerationRange range;
  const size_t range_count = reader.read_varint(reader.get_remaining_size());
  for (size_t index = 0; index < range_count; ++index) {
    range.begin = range.end + reader.read_varint<GenerationIndex>(end_index - range.end);
    range.end = range.begin + reader.read_varint<GenerationIndex>(end_index - range.begin);
    generations.add_range(range);
  }
  if (generations.get_ranges().size() != range_count) reader.set_invalid();
  return generations;
}

}  // namespace rankcast
