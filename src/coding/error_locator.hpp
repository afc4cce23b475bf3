// Finds the wrong slices of a generation that has failed verification, from a few additional slices.
#pragma once

#include <bitset>

#include "coding/decoder.hpp"

namespace rankcast {

/// Correct slices beyond full rank are linearly dependent, coefficients and payload alike. A wrong slice is
/// part of no dependency, unless other errors cancel its own. A stripe therefore needs little more than one
/// check slice per wrong slice, plus one. The result must be verified like any other.
class ErrorLocator {
 public:
  /// Per stripe. It bounds the memory, and suffices if up to 30% of all slices are wrong.
  static constexpr size_t kMaxCheckSlices = 32;

  /// The limit until one stripe is corrected. If none is, the others are unlikely to be corrected either.
  static constexpr size_t kMaxInitialCheckSlices = kMaxCheckSlices / 2;

  /// `slices` is the result of Decoder::list_slices() for a generation of `size_bytes`.
  ErrorLocator(size_t size_bytes, std::span<const StoredSlice> slices);

  /// Returns whether `stripe` needed a check slice. The parameters are those of Decoder::add_slice().
  bool add_slice(StripeIndex stripe, const Coefficients& coefficients, ByteSpan payload, uint16_t source_tag);

  /// Returns the full ranks less the check slices that are needed next, so a rank can decrease.
  [[nodiscard]] StripeCounts get_ranks() const { return ranks_; }

  /// Returns a complete decoder without the slices that were found to be wrong.
  [[nodiscard]] Decoder make_decoder() const;

 private:
  void start_rounds();
  bool remove_wrong_slices(StripeIndex stripe);

  size_t size_bytes_;
  StripeCounts full_ranks_;
  StripeCounts ranks_;
  std::bitset<kStripeCount> corrected_stripes_;
  std::array<std::vector<StoredSlice>, kStripeCount> stripes_;
};

}  // namespace rankcast
