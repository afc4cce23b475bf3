#include "coding/stripe_set.hpp"

#include "coding/coefficients.hpp"
#include "coding/kernel.hpp"

namespace rankcast {

StripeSet::StripePointer StripeSet::copy_stripe(const Generation& generation, StripeIndex stripe) {
  if (generation.get_bytes().empty()) return std::make_shared<CodingBuffer>();
  const Rank rank = generation.get_ranks()[stripe];
  auto buffer = std::make_shared<CodingBuffer>(rank * kSliceBytes);
  for (CoefficientSeed seed = 0; seed < rank; ++seed) {
    const SliceOutput output{.seed = seed, .payload = &buffer->get_bytes()[seed * kSliceBytes]};
    generation.encode_slices(stripe, {&output, 1});
  }
  return buffer;
}

StripeCounts StripeSet::get_ranks() const {
  StripeCounts ranks{};
  std::ranges::transform(stripes_, ranks.begin(),
                         [this](const StripePointer& stripe) { return stripe ? rank_ : Rank{0}; });
  return ranks;
}

void StripeSet::encode_slices(StripeIndex stripe, std::span<const SliceOutput> outputs) const {
  const ByteSpan bytes = stripes_[stripe]->get_bytes();
  if (bytes.empty()) return;
  std::array<const uint8_t*, kGenerationSize> slots{};
  for (size_t index = 0; index < rank_; ++index) slots[index] = &bytes[index * kSliceBytes];
  for (const SliceOutput& output : outputs) {
    if (output.seed < rank_) {
      std::copy_n(slots[output.seed], kSliceBytes, output.payload);
    } else {
      const Coefficients factors = expand_seed(output.seed);
      get_coding_kernel().multiply_matrix(
          {{&factors, 1}, {slots.data(), rank_}, {&output.payload, 1}, kSliceBytes});
    }
  }
}

std::shared_ptr<const SliceSource> StripeSet::copy_without_stripe(StripeIndex stripe) const {
  auto copy = std::make_shared<StripeSet>(*this);
  copy->stripes_[stripe] = nullptr;
  return copy;
}

}  // namespace rankcast
