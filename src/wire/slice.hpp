// The encoding of one slice, which every transport shares: a seed or explicit coefficients, then the payload.
#pragma once

#include <optional>

#include "base/geometry.hpp"
#include "base/serialization.hpp"

namespace rankcast {

struct ReceivedSlice {
  StripeIndex stripe = 0;
  CoefficientSeed seed = 0;  ///< Valid if `coefficients` is empty.
  ByteSpan coefficients;     ///< Empty if the sender claims to have verified the generation.
  ByteSpan payload;
};

constexpr size_t get_coefficients_size(bool has_explicit_coefficients) {
  return has_explicit_coefficients ? kGenerationSize : sizeof(CoefficientSeed);
}

constexpr size_t get_slice_size(bool has_explicit_coefficients, PayloadMode mode) {
  return get_coefficients_size(has_explicit_coefficients) +
         (mode == PayloadMode::kIncluded ? kSliceBytes : 0);
}

/// The transport's own header supplies `stripe` and `has_explicit_coefficients`. The result borrows `bytes`.
inline std::optional<ReceivedSlice> parse_slice(ByteSpan bytes, StripeIndex stripe,
                                                bool has_explicit_coefficients, PayloadMode mode) {
  if (stripe >= kStripeCount || bytes.size() != get_slice_size(has_explicit_coefficients, mode))
    return std::nullopt;
  const ByteSpan payload = bytes.subspan(get_coefficients_size(has_explicit_coefficients));
  if (has_explicit_coefficients) return ReceivedSlice{stripe, 0, bytes.first(kGenerationSize), payload};
  const auto seed = static_cast<CoefficientSeed>(load_big_endian(bytes.data(), sizeof(CoefficientSeed)));
  return ReceivedSlice{stripe, seed, {}, payload};
}

}  // namespace rankcast
