// Slices that the transfer layer has chosen, and that a transport builds in its own send buffer.
#pragma once

#include "base/identifiers.hpp"
#include "coding/slice_source.hpp"
#include "wire/slice.hpp"

namespace rankcast {

/// Consecutive slices of one stripe of one Interest. A transport keeps it until it knows their outcome, and
/// may split it by lowering `count`.
struct SliceRun {
  uint32_t serial_number = 0;  ///< Tells the Interest from an earlier one with the same `request_id`.
  RequestId request_id{};
  StripeIndex stripe : 3 = 0;
  uint8_t repair_round : 5 = 0;
  uint8_t count = 0;

  /// Adds `next` to this run if they differ only in their counts. A stripe of one Interest has at most
  /// kGenerationSize slices in flight and a few spares, so the sum fits.
  bool try_append(const SliceRun& next) {
    if (serial_number != next.serial_number || stripe != next.stripe || repair_round != next.repair_round)
      return false;
    count += next.count;
    return true;
  }
};

/// Valid until the next call into the transfer layer.
struct SliceBatch {
  SliceRun run;
  const SliceSource* source = nullptr;
  bool has_explicit_coefficients = false;
  bool follows_empty_queue = false;  ///< Nothing was queued at some time since the previous batch.
  std::array<CoefficientSeed, kGenerationSize> seeds{};
  const std::shared_ptr<const SliceSource>* source_owner = nullptr;  ///< A copy keeps the batch valid.

  /// Encodes slice i, of get_slice_size() bytes, at `destination + i * stride_bytes`. Calls
  /// `handle_written(i)` for each in ascending order, while its bytes are in the cache.
  void write_slices(uint8_t* destination, size_t stride_bytes, const auto& handle_written) const {
    std::array<SliceOutput, kGenerationSize> outputs;
    for (size_t index = 0; index < run.count; ++index, destination += stride_bytes) {
      if (!has_explicit_coefficients) store_big_endian(destination, seeds[index], sizeof(CoefficientSeed));
      outputs[index] = {seeds[index], destination + get_coefficients_size(has_explicit_coefficients),
                        destination};
    }
    if (seeds[run.count - 1] >= kGenerationSize) {
      // Combinations share one pass over the stripe.
      source->encode_slices(run.stripe, std::span(outputs).first(run.count));
      for (size_t index = 0; index < run.count; ++index) handle_written(index);
      return;
    }
    // Memory latency overlaps the checksums. A checksum directly after its own copy would wait for the
    // stores.
    constexpr size_t kPrefetchDistance = 4;  // 3 to 8 slices are equally fast (journal/router-speed.md).
    size_t prefetched_count = 0;
    for (size_t index = 0; index < run.count; ++index) {
      while (prefetched_count < run.count && prefetched_count <= index + kPrefetchDistance)
        source->prefetch_slice(run.stripe, seeds[prefetched_count++]);
      source->encode_slices(run.stripe, std::span(outputs).subspan(index, 1));
      if (index > 0) handle_written(index - 1);
    }
    handle_written(size_t{run.count} - 1);
  }
};

}  // namespace rankcast
