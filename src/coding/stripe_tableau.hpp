// Incremental Gauss-Jordan elimination of one stripe, on coefficients only.
#pragma once

#include <bit>
#include <optional>
#include <span>
#include <vector>

#include "base/geometry.hpp"

namespace rankcast {

/// Calls `visit` with the index of each set bit of `mask`, in ascending order.
void for_each_bit(uint32_t mask, auto visit) {
  for (; mask != 0; mask &= mask - 1) {
    visit(static_cast<size_t>(std::countr_zero(mask)));
  }
}

/// Assigns each innovative slice to one of the stripe's slots. Slot i is free, or holds segment i, or holds a
/// coded slice. Each coded slot i has one row, which expresses segment i as a combination of the payloads in
/// the occupied slots and the unknown segments of the free slots. With no free slot left, the rows are the
/// decoding matrix. Source segments need no row and no arithmetic.
class StripeTableau {
 public:
  StripeTableau() = default;
  explicit StripeTableau(Rank full_rank)
      : free_slots_(static_cast<uint32_t>((uint64_t{1} << full_rank) - 1)) {}

  /// Returns the slot for the payload, or nullopt if the slice is not innovative.
  std::optional<size_t> add_combination(const Coefficients& coefficients);

  /// Adds a source segment, whose payload belongs in slot `segment`. Returns the slot that is no longer free,
  /// or nullopt if the slice is not innovative. If the two differ, the previous payload of slot `segment`
  /// moves to the returned slot.
  std::optional<size_t> add_segment(size_t segment);

  /// Records that each coded slot has been overwritten with its segment. The stripe must be complete.
  void mark_solved();

  [[nodiscard]] Rank get_rank() const { return rank_; }
  [[nodiscard]] bool is_complete() const { return free_slots_ == 0; }
  [[nodiscard]] uint32_t get_occupied_slots() const { return occupied_slots_; }
  [[nodiscard]] uint32_t get_coded_slots() const { return coded_slots_; }

  /// Returns the rows in the order of their slots.
  [[nodiscard]] std::span<const Coefficients> get_rows() const { return rows_; }

  /// A vector of the received subspace, in two bases.
  struct Combination {
    Coefficients segment_factors;
    Coefficients slot_factors;
  };

  /// Returns the vector whose factor of segment i is weights[i] for each occupied slot i. All other weights
  /// must be 0.
  [[nodiscard]] Combination combine_basis(const Coefficients& weights) const;

 private:
  /// Rewrites a combination of segments in terms of occupied slots and unknown segments.
  [[nodiscard]] Coefficients substitute_rows(const Coefficients& coefficients) const;
  [[nodiscard]] std::vector<Coefficients>::iterator find_row(size_t slot);
  void occupy_slot(size_t slot);

  std::vector<Coefficients> rows_;
  uint32_t free_slots_ = 0;
  uint32_t occupied_slots_ = 0;
  uint32_t coded_slots_ = 0;
  Rank rank_ = 0;
};

}  // namespace rankcast
