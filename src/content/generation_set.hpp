// A set of the data generations of one content.
#pragma once

#include "base/serialization.hpp"
#include "content/layout.hpp"

namespace rankcast {

class GenerationSet {
 public:
  GenerationSet() = default;
  GenerationSet(std::initializer_list<GenerationRange> ranges) { add_ranges(ranges); }

  void add_range(GenerationRange range);
  void add_ranges(std::span<const GenerationRange> ranges) {
    for (const GenerationRange& range : ranges) add_range(range);
  }

  /// Does nothing if `index` is no member.
  void remove_index(GenerationIndex index);

  /// Returns the lowest member that is at least `index`.
  [[nodiscard]] std::optional<GenerationIndex> find_next_member(GenerationIndex index) const;

  /// Returns the members that `other` lacks.
  [[nodiscard]] GenerationSet subtract_set(const GenerationSet& other) const;
  [[nodiscard]] GenerationSet intersect_set(const GenerationSet& other) const {
    return subtract_set(subtract_set(other));
  }
  [[nodiscard]] bool is_empty() const { return ranges_.empty(); }

  /// The ranges are ascending, and neither empty nor adjacent.
  [[nodiscard]] const std::vector<GenerationRange>& get_ranges() const { return ranges_; }
  [[nodiscard]] bool contains(GenerationIndex index) const { return contains_range({index, index + 1}); }
  [[nodiscard]] bool contains_set(const GenerationSet& other) const;

  /// Returns the members inside `range`.
  [[nodiscard]] std::vector<GenerationIndex> list_indexes(GenerationRange range) const;
  [[nodiscard]] uint64_t count_bytes(uint64_t content_size_bytes) const;
  bool operator==(const GenerationSet&) const = default;

 private:
  [[nodiscard]] bool contains_range(GenerationRange range) const;

  std::vector<GenerationRange> ranges_;
};

/// One more range adds two varints of 32 bits to the encoding, and can lengthen the count.
inline constexpr size_t kMaxEncodedRangeBytes = 11;

void write_generation_set(ByteWriter& writer, const GenerationSet& generations);

/// Checks that the encoding is canonical, and that each member is below `end_index`. A failure invalidates
/// `reader`.
GenerationSet read_generation_set(ByteReader& reader, GenerationIndex end_index);

}  // namespace rankcast
