// Stripes of a verified generation, each in a buffer of its own, so that they can be released one by one.
#pragma once

#include "coding/generation.hpp"

namespace rankcast {

class StripeSet final : public SliceSource {
 public:
  /// The source slices of one stripe, kSliceBytes each. It is empty with PayloadMode::kOmitted.
  using StripePointer = std::shared_ptr<const CodingBuffer>;

  /// `stripe` must have a rank in `generation`.
  static StripePointer copy_stripe(const Generation& generation, StripeIndex stripe);

  /// `rank` is the generation's segment count. An element of `stripes` is nullptr if the set lacks it.
  StripeSet(Rank rank, std::array<StripePointer, kStripeCount> stripes)
      : rank_(rank), stripes_(std::move(stripes)) {}

  [[nodiscard]] bool is_verified() const override { return true; }
  [[nodiscard]] bool may_omit_stripes() const override { return true; }
  [[nodiscard]] StripeCounts get_ranks() const override;
  void encode_slices(StripeIndex stripe, std::span<const SliceOutput> outputs) const override;
  [[nodiscard]] std::shared_ptr<const SliceSource> copy_without_stripe(StripeIndex stripe) const override;

 private:
  Rank rank_;
  std::array<StripePointer, kStripeCount> stripes_;
};

}  // namespace rankcast
