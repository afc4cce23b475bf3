// The sizes of generations, segments, stripes and slices.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <numeric>

namespace rankcast {

inline constexpr size_t kSegmentBytes = 8192;
inline constexpr size_t kGenerationSize = 32;  ///< Segments per generation, and the maximum rank.
inline constexpr size_t kGenerationBytes = kGenerationSize * kSegmentBytes;
inline constexpr size_t kStripeCount = 7;
inline constexpr size_t kSliceBytes = 1171;  ///< Bytes past the end of a segment or generation are zero.

using StripeIndex = uint8_t;
using Rank = uint8_t;

/// One rank or slice count per stripe.
using StripeCounts = std::array<uint8_t, kStripeCount>;

/// One GF(2^8) factor per segment. Factors of segments that a short generation lacks are ignored.
using Coefficients = std::array<uint8_t, kGenerationSize>;

/// A compact form of Coefficients. A seed below kGenerationSize is the unit vector of that segment.
using CoefficientSeed = uint32_t;

/// Large simulations carry coefficients without payload bytes. The programs always use kIncluded.
enum class PayloadMode : uint8_t { kIncluded, kOmitted };

/// Returns the rank at which each stripe of a generation of `size_bytes` decodes: the segment count, or 0 for
/// a stripe that starts past the end of the only segment.
constexpr StripeCounts get_full_ranks(size_t size_bytes) {
  StripeCounts ranks{};
  for (size_t stripe = 0; stripe < kStripeCount && stripe * kSliceBytes < size_bytes; ++stripe) {
    ranks[stripe] = static_cast<Rank>((size_bytes + kSegmentBytes - 1) / kSegmentBytes);
  }
  return ranks;
}

constexpr size_t sum_counts(const StripeCounts& counts) {
  return std::accumulate(counts.begin(), counts.end(), size_t{0});
}

}  // namespace rankcast
