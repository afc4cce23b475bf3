#include "coding/partial_generation.hpp"

#include "coding/coefficients.hpp"
#include "coding/galois_field.hpp"
#include "coding/stripe_view.hpp"

namespace rankcast {
namespace {

constexpr size_t kCauchyRowCount = 256 - kGenerationSize;

/// Returns a row of a 224 x 32 Cauchy matrix, restricted to `columns`. Every square submatrix is invertible.
/// The high bits of `seed` scale the columns, so that two Interests of one requester do not get equal rows.
Coefficients make_cauchy_row(CoefficientSeed seed, uint32_t columns) {
  const size_t row_element = kGenerationSize + (seed % kCauchyRowCount);
  const Coefficients scales = expand_seed(kGenerationSize + (seed >> 16));
  Coefficients row{};
  for_each_bit(columns, [&](size_t column) {
    row[column] =
        multiply_elements(scales[column], invert_element(static_cast<uint8_t>(row_element ^ column)));
  });
  return row;
}

}  // namespace

PartialGeneration::PartialGeneration(std::array<StripeTableau, kStripeCount> tableaus,
                                     const CodingBuffer& buffer)
    : tableaus_(std::move(tableaus)) {
  const MutableByteSpan bytes = buffer.get_bytes();
  if (bytes.empty()) return;
  buffer_ = CodingBuffer(std::min(bytes.size(), std::ranges::max(get_ranks()) * kSegmentBytes));
  for (StripeIndex stripe = 0; stripe < kStripeCount && stripe * kSliceBytes < bytes.size(); ++stripe) {
    const StripeView source(bytes, stripe);
    const StripeView destination(buffer_.get_bytes(), stripe);
    size_t index = 0;
    for_each_bit(tableaus_[stripe].get_occupied_slots(), [&](size_t slot) {
      std::copy_n(source.get_slot(slot), source.get_width(), destination.get_slot(index++));
    });
  }
}

StripeCounts PartialGeneration::get_ranks() const {
  StripeCounts ranks{};
  std::ranges::transform(tableaus_, ranks.begin(), &StripeTableau::get_rank);
  return ranks;
}

void PartialGeneration::encode_slices(StripeIndex stripe, std::span<const SliceOutput> outputs) const {
  const StripeTableau& tableau = tableaus_[stripe];
  std::optional<CombinationBatch> batch;
  if (stripe * kSliceBytes < buffer_.get_bytes().size()) {
    batch.emplace(StripeView(buffer_.get_bytes(), stripe));
  }
  for (const SliceOutput& output : outputs) {
    const auto combination =
        tableau.combine_basis(make_cauchy_row(output.seed, tableau.get_occupied_slots()));
    std::ranges::copy(combination.segment_factors, output.coefficients);
    if (batch) {
      Coefficients factors{};
      size_t index = 0;
      for_each_bit(tableau.get_occupied_slots(),
                   [&](size_t slot) { factors[index++] = combination.slot_factors[slot]; });
      batch->add_slice(factors, output.payload);
    }
  }
  if (batch) {
    batch->flush_slices();
  }
}

}  // namespace rankcast
