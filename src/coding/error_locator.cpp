#include "coding/error_locator.hpp"

#include "base/serialization.hpp"
#include "coding/galois_field.hpp"
#include "coding/kernel.hpp"

namespace rankcast {
namespace {

// One round locates the errors of nearly every stripe if 1% of the slices are wrong.
constexpr size_t kCheckSlicesPerRound = 4;

constexpr size_t kMaxStripeSlices = kGenerationSize + ErrorLocator::kMaxCheckSlices;

/// A combination of a stripe's slices: its coefficients, its payload, and then the factor of each slice.
struct AugmentedRow {
  static constexpr size_t kFactorOffset = kGenerationSize + kSliceBytes;
  static constexpr size_t kWidthBytes = kFactorOffset + kMaxStripeSlices;
  static_assert(kWidthBytes <= kMaxProductWidthBytes);

  AugmentedRow(const StoredSlice& slice, size_t slice_index, Rank full_rank) {
    std::copy_n(slice.coefficients.begin(), full_rank, bytes.begin());
    std::ranges::copy(slice.payload, bytes.begin() + kGenerationSize);
    bytes[kFactorOffset + slice_index] = 1;
  }

  [[nodiscard]] size_t find_pivot() const {
    return std::ranges::find_if(bytes, [](uint8_t byte) { return byte != 0; }) - bytes.begin();
  }

  void eliminate_pivot(const AugmentedRow& other) {
    const size_t pivot = other.find_pivot();
    if (bytes[pivot] == 0) return;
    const Coefficients factors{1, multiply_elements(bytes[pivot], invert_element(other.bytes[pivot]))};
    const auto previous_bytes = bytes;
    get_coding_kernel().multiply_matrix({{&factors, 1},
                                         std::array{previous_bytes.data(), other.bytes.data()},
                                         std::array{bytes.data()},
                                         kWidthBytes});
  }

  std::array<uint8_t, kWidthBytes + kKernelOverreadBytes> bytes{};
};

/// The slices that are part of a linear dependency.
struct DependentSlices {
  std::vector<StoredSlice> slices;
  std::vector<Bytes> factors;  ///< By slice, its factor in each dependency, divided by the first nonzero one.
  size_t rank = 0;             ///< Of coefficients and payloads. Only wrong slices raise it above full rank.
};

DependentSlices find_dependent_slices(std::span<const StoredSlice> slices, Rank full_rank) {
  std::vector<AugmentedRow> basis;
  std::vector<Bytes> factors(slices.size());
  for (size_t row_index = 0; row_index < slices.size(); ++row_index) {
    AugmentedRow row(slices[row_index], row_index, full_rank);
    for (const AugmentedRow& basis_row : basis) row.eliminate_pivot(basis_row);
    if (row.find_pivot() < AugmentedRow::kFactorOffset) {
      basis.push_back(row);
      continue;
    }
    for (size_t index = 0; index < slices.size(); ++index)
      factors[index].push_back(row.bytes[AugmentedRow::kFactorOffset + index]);
  }
  DependentSlices dependent{.rank = basis.size()};
  for (size_t index = 0; index < slices.size(); ++index) {
    const auto first_factor = std::ranges::find_if(factors[index], [](uint8_t byte) { return byte != 0; });
    if (first_factor == factors[index].end()) {
      --dependent.rank;
      continue;
    }
    const uint8_t inverse = invert_element(*first_factor);
    for (uint8_t& factor : factors[index]) factor = multiply_elements(factor, inverse);
    dependent.slices.push_back(slices[index]);
    dependent.factors.push_back(std::move(factors[index]));
  }
  return dependent;
}

/// Two errors at the same offset cancel in every dependency, so the factors of their slices are proportional.
std::vector<StoredSlice> remove_cancelling_pairs(const DependentSlices& dependent) {
  std::vector<StoredSlice> slices;
  for (size_t index = 0; index < dependent.slices.size(); ++index) {
    if (std::ranges::count(dependent.factors, dependent.factors[index]) == 1)
      slices.push_back(dependent.slices[index]);
  }
  return slices;
}

void add_slices(Decoder& decoder, std::span<const StoredSlice> slices) {
  for (const StoredSlice& slice : slices)
    decoder.add_slice(slice.stripe, slice.coefficients, slice.payload, slice.source_tag);
}

}  // namespace

ErrorLocator::ErrorLocator(size_t size_bytes, std::span<const StoredSlice> slices)
    : size_bytes_(size_bytes), full_ranks_(get_full_ranks(size_bytes)), ranks_(full_ranks_) {
  for (const StoredSlice& slice : slices) stripes_[slice.stripe].push_back(slice);
  start_rounds();
}

bool ErrorLocator::add_slice(StripeIndex stripe, const Coefficients& coefficients, ByteSpan payload,
                             uint16_t source_tag) {
  if (stripe >= kStripeCount || ranks_[stripe] == full_ranks_[stripe] || payload.size() != kSliceBytes)
    return false;
  stripes_[stripe].push_back(
      {stripe, source_tag, coefficients, ByteReader(payload).read_array<kSliceBytes>()});
  if (++ranks_[stripe] == full_ranks_[stripe]) {
    corrected_stripes_[stripe] = remove_wrong_slices(stripe);
    start_rounds();
  }
  return true;
}

Decoder ErrorLocator::make_decoder() const {
  Decoder decoder(size_bytes_);
  for (const std::vector<StoredSlice>& slices : stripes_) add_slices(decoder, slices);
  return decoder;
}

void ErrorLocator::start_rounds() {
  const size_t max_check_slices = corrected_stripes_.any() ? kMaxCheckSlices : kMaxInitialCheckSlices;
  for (StripeIndex stripe = 0; stripe < kStripeCount; ++stripe) {
    const size_t full_rank = full_ranks_[stripe];
    if (corrected_stripes_[stripe] || ranks_[stripe] < full_rank) continue;
    std::vector<StoredSlice>& slices = stripes_[stripe];
    const size_t slice_count =
        std::min({kCheckSlicesPerRound, full_rank, full_rank + max_check_slices - slices.size()});
    ranks_[stripe] = static_cast<Rank>(full_rank - slice_count);
    slices.reserve(slices.size() + slice_count);
  }
}

// Returns false, and removes nothing, if the correct slices that are known do not have full rank.
bool ErrorLocator::remove_wrong_slices(StripeIndex stripe) {
  const Rank full_rank = full_ranks_[stripe];
  DependentSlices dependent = find_dependent_slices(stripes_[stripe], full_rank);
  if (dependent.rank > full_rank)
    dependent = find_dependent_slices(remove_cancelling_pairs(dependent), full_rank);
  StripeTableau tableau(full_rank);
  for (const StoredSlice& slice : dependent.slices) tableau.add_combination(slice.coefficients);
  if (tableau.is_complete()) stripes_[stripe] = std::move(dependent.slices);
  return tableau.is_complete();
}

}  // namespace rankcast
