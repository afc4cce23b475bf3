// The decoder of one generation.
#pragma once

#include <memory>
#include <vector>

#include "coding/generation.hpp"
#include "coding/partial_generation.hpp"

namespace rankcast {

/// A copy of a received slice.
struct StoredSlice {
  StripeIndex stripe = 0;
  uint16_t source_tag = 0;
  Coefficients coefficients{};
  std::array<uint8_t, kSliceBytes> payload{};
};

/// Stores each payload in the buffer of the future Generation, which the first innovative slice allocates.
/// When a stripe reaches full rank, one matrix product computes only the segments that did not arrive
/// uncoded.
class Decoder {
 public:
  /// `size_bytes` is at most kGenerationBytes.
  explicit Decoder(size_t size_bytes, PayloadMode mode = PayloadMode::kIncluded);

  /// Returns whether the slice is innovative. A slice is ignored if the generation has no such stripe, or if
  /// payloads are included and `payload` is not kSliceBytes long. `source_tag` identifies the sender in the
  /// result of find_corrupt_slices().
  bool add_slice(StripeIndex stripe, CoefficientSeed seed, ByteSpan payload, uint16_t source_tag);
  bool add_slice(StripeIndex stripe, const Coefficients& coefficients, ByteSpan payload, uint16_t source_tag);

  /// Removes the slices with `source_tag`, and decrements all higher tags. Payloads must be included. Call it
  /// before finish_generation().
  void remove_source(uint16_t source_tag);

  [[nodiscard]] StripeCounts get_ranks() const { return ranks_; }
  [[nodiscard]] bool is_complete() const { return missing_slice_count_ == 0; }

  /// Moves the decoded bytes, which are not verified yet, into a Generation. Call it once, when
  /// is_complete().
  std::shared_ptr<const Generation> finish_generation();

  /// Returns a copy of the received subspace. Call it before finish_generation().
  [[nodiscard]] std::shared_ptr<const PartialGeneration> make_partial_generation() const;

  /// Returns the innovative slices in the order of arrival. `decoded` is the result of finish_generation().
  /// With PayloadMode::kOmitted the result is empty.
  [[nodiscard]] std::vector<StoredSlice> list_slices(const Generation& decoded) const;

  /// Returns the source tag of each slice of list_slices() that is not a slice of `correct`.
  [[nodiscard]] std::vector<uint16_t> find_corrupt_slices(const Generation& decoded,
                                                          const Generation& correct) const;

 private:
  struct SliceRecord {
    CoefficientSeed seed = 0;
    uint16_t source_tag = 0;
    StripeIndex stripe = 0;
    bool has_explicit_coefficients = false;  ///< They are the next element of explicit_coefficients_.
  };

  [[nodiscard]] std::vector<StoredSlice> encode_records(const Generation& generation, ByteSpan padding) const;
  [[nodiscard]] bool can_accept_slice(StripeIndex stripe, ByteSpan payload) const;
  void store_payload(const SliceRecord& record, size_t slot, size_t displacement_slot, ByteSpan payload);
  void increment_rank(StripeIndex stripe);
  void solve_stripe(StripeIndex stripe);

  size_t size_bytes_;
  size_t missing_slice_count_;
  PayloadMode mode_;
  StripeCounts ranks_{};
  std::array<StripeTableau, kStripeCount> tableaus_;
  CodingBuffer buffer_;
  std::vector<SliceRecord> records_;
  std::vector<Coefficients> explicit_coefficients_;

  /// What the padding of the last segment decoded to. Corrupt slices can make it nonzero, and
  /// list_slices() would alter correct slices without it.
  Bytes decoded_padding_;
};

}  // namespace rankcast
