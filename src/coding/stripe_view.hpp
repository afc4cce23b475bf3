// Addressing of one stripe inside a buffer of consecutive segments.
#pragma once

#include "base/bytes.hpp"
#include "base/prefetch.hpp"
#include "coding/kernel.hpp"

namespace rankcast {

/// Returns the buffer size for a generation of `size_bytes`. Several segments are padded to equal length.
constexpr size_t get_padded_size(size_t size_bytes) {
  return size_bytes <= kSegmentBytes ? size_bytes : get_full_ranks(size_bytes)[0] * kSegmentBytes;
}

/// A slot is the byte range of the stripe in one segment.
class StripeView {
 public:
  /// `buffer` is a CodingBuffer of a padded size, and `stripe` must start inside it.
  StripeView(MutableByteSpan buffer, StripeIndex stripe)
      : first_slot_(buffer.data() + (stripe * kSliceBytes)),
        slot_count_((buffer.size() + kSegmentBytes - 1) / kSegmentBytes),
        width_bytes_(std::min(kSliceBytes, std::min(buffer.size(), kSegmentBytes) - (stripe * kSliceBytes))) {
  }

  [[nodiscard]] uint8_t* get_slot(size_t index) const { return first_slot_ + (index * kSegmentBytes); }

  /// Returns the size of a slot, which is less than kSliceBytes in the last stripe.
  [[nodiscard]] size_t get_width() const { return width_bytes_; }

  /// Starts loading a slot into the CPU cache. A slot ends before the hardware prefetcher has detected it.
  void prefetch_slot(size_t index) const { prefetch_memory(get_slot(index), width_bytes_); }

  /// Writes one linear combination of the slots, get_width() bytes, per row of `matrix`.
  void combine_slots(std::span<const Coefficients> matrix, std::span<uint8_t* const> outputs) const {
    if (matrix.empty()) {
      return;
    }
    std::array<const uint8_t*, kGenerationSize> slots;
    for (size_t index = 0; index < slot_count_; ++index) {
      slots[index] = get_slot(index);
    }
    get_coding_kernel().multiply_matrix({matrix, {slots.data(), slot_count_}, outputs, width_bytes_});
  }

 private:
  uint8_t* first_slot_;
  size_t slot_count_;
  size_t width_bytes_;
};

/// Builds slice payloads in batches, so that one pass over the stripe serves several slices.
class CombinationBatch {
 public:
  explicit CombinationBatch(const StripeView& view) : view_(view) {}

  /// The kSliceBytes at `payload` are valid after flush_slices().
  void add_slice(const Coefficients& slot_factors, uint8_t* payload) {
    std::fill(payload + view_.get_width(), payload + kSliceBytes, 0);
    matrix_[slice_count_] = slot_factors;
    payloads_[slice_count_] = payload;
    if (++slice_count_ == kGenerationSize) {
      flush_slices();
    }
  }

  void flush_slices() {
    view_.combine_slots({matrix_.data(), slice_count_}, payloads_);
    slice_count_ = 0;
  }

 private:
  StripeView view_;
  std::array<Coefficients, kGenerationSize> matrix_;
  std::array<uint8_t*, kGenerationSize> payloads_;
  size_t slice_count_ = 0;
};

}  // namespace rankcast
