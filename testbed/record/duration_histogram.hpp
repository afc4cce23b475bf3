// A histogram of durations with logarithmic buckets, for percentiles over packets.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.hpp"

namespace rankcast::testbed {

/// A percentile is the upper bound of its bucket: at most 3.2% or 33 us above the exact value.
class DurationHistogram {
 public:
  DurationHistogram() = default;
  explicit DurationHistogram(std::vector<uint64_t> counts) : counts_(std::move(counts)) {}

  [[nodiscard]] const std::vector<uint64_t>& get_counts() const { return counts_; }

  void add_duration(Duration duration, uint64_t count = 1) {
    const auto units = static_cast<uint64_t>(std::max<int64_t>(duration.count(), 0)) >> kUnitBits;
    const auto shift = static_cast<size_t>(std::bit_width(units >> (kMantissaBits + 1)));
    const size_t index = (shift << kMantissaBits) + (units >> shift);
    if (index >= counts_.size()) counts_.resize(index + 1);
    counts_[index] += count;
  }

  void add_histogram(const DurationHistogram& other);

  /// Returns the nearest-rank percentile for `fraction` in (0, 1], or nullopt if the histogram is empty.
  [[nodiscard]] std::optional<double> get_percentile_ms(double fraction) const;

 private:
  static constexpr size_t kUnitBits = 15;
  static constexpr size_t kMantissaBits = 5;

  std::vector<uint64_t> counts_;
};

}  // namespace rankcast::testbed
