// What a face draws slices from when it answers an Interest.
#pragma once

#include <atomic>
#include <memory>
#include <span>

#include "base/geometry.hpp"

namespace rankcast {

/// One slice to build.
struct SliceOutput {
  CoefficientSeed seed = 0;
  uint8_t* payload = nullptr;  ///< kSliceBytes, unaligned. Unused with PayloadMode::kOmitted.
  uint8_t* coefficients =
      nullptr;  ///< kGenerationSize bytes. Only a source that is not verified writes them.
};

/// Where senders keep the checksum of one slice's payload. 0 means that it is not computed yet.
using CachedChecksum = std::atomic<uint32_t>;

/// An immutable subspace of one generation. Several threads may use it at once.
class SliceSource {
 public:
  virtual ~SliceSource() = default;

  /// A verified source matches the manifest, and has full rank in each stripe that it does not omit. The
  /// coefficients of its slices are the expansion of their seeds.
  [[nodiscard]] virtual bool is_verified() const = 0;

  /// Returns whether a rank of 0 means that this verified source lacks the stripe.
  [[nodiscard]] virtual bool may_omit_stripes() const { return false; }

  /// Returns a source that omits `stripe` too, or nullptr if that would release no memory.
  [[nodiscard]] virtual std::shared_ptr<const SliceSource> copy_without_stripe(StripeIndex /*stripe*/) const {
    return nullptr;
  }

  [[nodiscard]] virtual StripeCounts get_ranks() const = 0;

  /// Builds one slice of `stripe` per output. For a source that is not verified, any r out of 224 consecutive
  /// seeds with equal high 16 bits give independent slices, where r is the rank of the stripe.
  virtual void encode_slices(StripeIndex stripe, std::span<const SliceOutput> outputs) const = 0;

  /// Returns one element for each seed of a source segment of `stripe`, or none.
  [[nodiscard]] virtual std::span<CachedChecksum> get_cached_checksums(StripeIndex /*stripe*/) const {
    return {};
  }

  /// Hints that the slice with `seed` is built soon.
  virtual void prefetch_slice(StripeIndex /*stripe*/, CoefficientSeed /*seed*/) const {}
};

}  // namespace rankcast
