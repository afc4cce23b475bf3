// A plain implementation of the code, written from its definition, which the tests compare against.
#pragma once

#include <vector>

#include "base/bytes.hpp"
#include "base/geometry.hpp"
#include "base/random.hpp"

namespace rankcast::reference {

inline uint8_t multiply_elements(unsigned left, unsigned right) {
  unsigned product = 0;
  for (int bit = 0; bit < 8; ++bit) {
    product ^= ((right >> bit) & 1) * left;
    left = (left << 1) ^ ((left >> 7) * 0x11D);
  }
  return static_cast<uint8_t>(product);
}

inline Bytes encode_slice(ByteSpan content, size_t stripe, const Coefficients& coefficients) {
  Bytes payload(kSliceBytes);
  for (size_t segment = 0; segment < kGenerationSize; ++segment) {
    const size_t start = (segment * kSegmentBytes) + (stripe * kSliceBytes);
    const size_t end = std::min({start + kSliceBytes, (segment + 1) * kSegmentBytes, content.size()});
    for (size_t offset = start; offset < end && coefficients[segment] != 0; ++offset) {
      payload[offset - start] ^= multiply_elements(coefficients[segment], content[offset]);
    }
  }
  return payload;
}

/// Tracks the rank of a set of vectors by fraction-free Gaussian elimination.
class RankTracker {
 public:
  explicit RankTracker(size_t column_count) : pivot_rows_(column_count) {}

  /// Returns whether `row` raises the rank.
  bool add_row(Coefficients row) {
    for (size_t column = 0; column < pivot_rows_.size(); ++column) {
      Coefficients& pivot_row = pivot_rows_[column];
      const uint8_t factor = row[column];
      if (factor != 0 && pivot_row[column] == 0) {
        pivot_row = row;
        return true;
      }
      for (size_t index = 0; index < kGenerationSize && factor != 0; ++index) {
        row[index] =
            multiply_elements(row[index], pivot_row[column]) ^ multiply_elements(pivot_row[index], factor);
      }
    }
    return false;
  }

 private:
  std::vector<Coefficients> pivot_rows_;
};

inline void fill_random(MutableByteSpan bytes, Random& random) {
  std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(random()); });
}

inline Bytes make_random_bytes(size_t size_bytes, Random& random) {
  Bytes bytes(size_bytes);
  fill_random(bytes, random);
  return bytes;
}

}  // namespace rankcast::reference
