#include "coding/stripe_tableau.hpp"

#include <utility>

#include "coding/coefficients.hpp"
#include "coding/galois_field.hpp"
#include "coding/kernel.hpp"

namespace rankcast {
namespace {

/// Enough for the repairs of most stripes at 10% loss, so that the rows are allocated once.
constexpr size_t kInitialRowCapacity = 4;

constexpr uint32_t get_slot_bit(size_t slot) { return uint32_t{1} << slot; }

/// Prefers the highest slot: segments arrive in ascending order, so it is the least likely to be displaced.
std::optional<size_t> find_pivot(const Coefficients& row, uint32_t free_slots) {
  while (free_slots != 0) {
    const auto slot = static_cast<size_t>(std::bit_width(free_slots >> 1));
    if (row[slot] != 0) {
      return slot;
    }
    free_slots ^= get_slot_bit(slot);
  }
  return std::nullopt;
}

}  // namespace

std::optional<size_t> StripeTableau::add_combination(const Coefficients& coefficients) {
  Coefficients equation = substitute_rows(coefficients);
  const std::optional<size_t> pivot = find_pivot(equation, free_slots_);
  if (!pivot) {
    return std::nullopt;
  }
  for_each_bit(~(free_slots_ | occupied_slots_),
               [&](size_t absent_segment) { equation[absent_segment] = 0; });

  // Solve "payload = equation" for the pivot's segment. The pivot column then stands for the payload.
  const CodingKernel& kernel = get_coding_kernel();
  const Coefficients scale = {invert_element(std::exchange(equation[*pivot], 1))};
  Coefficients row{};
  kernel.accumulate_rows({&equation, 1}, scale, row);

  Coefficients addend = row;
  addend[*pivot] ^= 1;  // Cancels the previous factor of the pivot column.
  kernel.eliminate_column(rows_, *pivot, addend);

  rows_.reserve(kInitialRowCapacity);
  rows_.insert(find_row(*pivot), row);
  coded_slots_ |= get_slot_bit(*pivot);
  occupy_slot(*pivot);
  return pivot;
}

std::optional<size_t> StripeTableau::add_segment(size_t segment) {
  if ((free_slots_ & get_slot_bit(segment)) != 0) {
    occupy_slot(segment);
    return segment;
  }
  if ((coded_slots_ & get_slot_bit(segment)) == 0) {
    return std::nullopt;
  }
  const std::optional<size_t> slot = add_combination(expand_seed(static_cast<CoefficientSeed>(segment)));
  if (slot) {
    rows_.erase(find_row(segment));
    coded_slots_ ^= get_slot_bit(segment);
    for (Coefficients& row : rows_) {
      std::swap(row[segment], row[*slot]);
    }
  }
  return slot;
}

void StripeTableau::mark_solved() {
  rows_ = std::vector<Coefficients>();
  coded_slots_ = 0;
}

StripeTableau::Combination StripeTableau::combine_basis(const Coefficients& weights) const {
  Combination combination{.segment_factors = weights, .slot_factors = substitute_rows(weights)};
  for_each_bit(free_slots_, [&](size_t slot) {
    combination.segment_factors[slot] = std::exchange(combination.slot_factors[slot], 0);
  });
  return combination;
}

Coefficients StripeTableau::substitute_rows(const Coefficients& coefficients) const {
  Coefficients result = coefficients;
  Coefficients row_factors{};
  size_t row_count = 0;
  for_each_bit(coded_slots_, [&](size_t slot) { row_factors[row_count++] = std::exchange(result[slot], 0); });
  get_coding_kernel().accumulate_rows(rows_, row_factors, result);
  return result;
}

std::vector<Coefficients>::iterator StripeTableau::find_row(size_t slot) {
  return rows_.begin() + std::popcount(coded_slots_ & (get_slot_bit(slot) - 1));
}

void StripeTableau::occupy_slot(size_t slot) {
  free_slots_ ^= get_slot_bit(slot);
  occupied_slots_ |= get_slot_bit(slot);
  ++rank_;
}

}  // namespace rankcast
