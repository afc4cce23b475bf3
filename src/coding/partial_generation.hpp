// The recoder: an immutable snapshot of the slices that a decoder has received.
#pragma once

#include "coding/coding_buffer.hpp"
#include "coding/slice_source.hpp"
#include "coding/stripe_tableau.hpp"

namespace rankcast {

/// Decoder::make_partial_generation() creates it.
class PartialGeneration final : public SliceSource {
 public:
  /// Copies the slots of `buffer` that `tableaus` occupy. It is empty with PayloadMode::kOmitted.
  PartialGeneration(std::array<StripeTableau, kStripeCount> tableaus, const CodingBuffer& buffer);

  [[nodiscard]] bool is_verified() const override { return false; }
  [[nodiscard]] StripeCounts get_ranks() const override;
  void encode_slices(StripeIndex stripe, std::span<const SliceOutput> outputs) const override;

 private:
  std::array<StripeTableau, kStripeCount> tableaus_;
  CodingBuffer buffer_;  ///< One segment per rank. Each stripe has its occupied slots in ascending order.
};

}  // namespace rankcast
