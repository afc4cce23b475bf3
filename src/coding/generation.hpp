// The encoder: a whole generation as plain bytes.
#pragma once

#include <memory>

#include "base/bytes.hpp"
#include "coding/coding_buffer.hpp"
#include "coding/slice_source.hpp"

namespace rankcast {

/// Immutable once it is shared. Its owner verifies the bytes before it serves them.
class Generation final : public SliceSource {
 public:
  /// Returns a generation with uninitialized bytes. `size_bytes` is at most kGenerationBytes.
  static std::shared_ptr<Generation> allocate(size_t size_bytes, PayloadMode mode = PayloadMode::kIncluded);

  /// Returns a generation with a copy of `bytes`.
  static std::shared_ptr<Generation> copy_from(ByteSpan bytes);

  /// Adopts `buffer`, which is empty or has get_padded_size(size_bytes), and zeroes its padding.
  Generation(size_t size_bytes, CodingBuffer buffer);

  /// Both return get_size() bytes, or an empty span with PayloadMode::kOmitted.
  [[nodiscard]] MutableByteSpan get_mutable_bytes() { return bytes_; }
  [[nodiscard]] ByteSpan get_bytes() const { return bytes_; }

  [[nodiscard]] size_t get_size() const { return size_bytes_; }

  [[nodiscard]] bool is_verified() const override { return true; }
  [[nodiscard]] StripeCounts get_ranks() const override { return ranks_; }
  void encode_slices(StripeIndex stripe, std::span<const SliceOutput> outputs) const override;
  [[nodiscard]] std::span<CachedChecksum> get_cached_checksums(StripeIndex stripe) const override;
  void prefetch_slice(StripeIndex stripe, CoefficientSeed seed) const override;

 private:
  using ChecksumTable = std::array<std::array<CachedChecksum, kGenerationSize>, kStripeCount>;

  size_t size_bytes_;
  StripeCounts ranks_;
  CodingBuffer buffer_;
  MutableByteSpan bytes_;
  ChecksumTable* checksums_ = nullptr;  ///< In the metadata of `buffer_`, if that has any.
};

}  // namespace rankcast
