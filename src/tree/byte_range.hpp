// Ranges of a content, a file or a stream.
#pragma once

#include "base/serialization.hpp"
#include "content/layout.hpp"

namespace rankcast {

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;

  [[nodiscard]] uint64_t get_end() const { return offset + size_bytes; }
  bool operator==(const ByteRange&) const = default;
};

/// The result has size 0 if the ranges are disjoint.
inline ByteRange intersect_ranges(ByteRange left, ByteRange right) {
  const uint64_t offset = std::max(left.offset, right.offset);
  return {offset, std::max(offset, std::min(left.get_end(), right.get_end())) - offset};
}

/// Extends the last element of `ranges` if `range` is adjacent to it. Ignores an empty range.
inline void append_range(std::vector<ByteRange>& ranges, ByteRange range) {
  if (!ranges.empty() && ranges.back().get_end() == range.offset) {
    ranges.back().size_bytes += range.size_bytes;
  } else if (range.size_bytes > 0) {
    ranges.push_back(range);
  }
}

inline uint64_t sum_range_sizes(std::span<const ByteRange> ranges) {
  uint64_t size_bytes = 0;
  for (const ByteRange& range : ranges) size_bytes += range.size_bytes;
  return size_bytes;
}

/// Returns the elements of `ranges`, which are sorted and disjoint, that overlap `range`.
inline std::span<const ByteRange> find_overlaps(std::span<const ByteRange> ranges, ByteRange range) {
  const auto first = std::ranges::upper_bound(ranges, range.offset, {}, &ByteRange::get_end);
  return {first, std::ranges::lower_bound(first, ranges.end(), range.get_end(), {}, &ByteRange::offset)};
}

/// Divides `range` into parts of `part_bytes`, of which the last can be shorter.
inline std::vector<ByteRange> split_range(ByteRange range, uint64_t part_bytes) {
  std::vector<ByteRange> parts;
  for (uint64_t offset = range.offset; offset < range.get_end(); offset += part_bytes) {
    parts.push_back({offset, std::min(part_bytes, range.get_end() - offset)});
  }
  return parts;
}

inline void write_byte_range(ByteWriter& writer, ByteRange range) {
  writer.write_varint(range.offset);
  writer.write_varint(range.size_bytes);
}

inline ByteRange read_byte_range(ByteReader& reader) {
  return {reader.read_varint(kMaxContentBytes), reader.read_varint(kMaxContentBytes)};
}

/// Returns the generations that overlap `range`.
inline GenerationRange get_generation_range(ByteRange range) {
  return {static_cast<GenerationIndex>(range.offset / kGenerationBytes),
          static_cast<GenerationIndex>((range.get_end() + kGenerationBytes - 1) / kGenerationBytes)};
}

}  // namespace rankcast
