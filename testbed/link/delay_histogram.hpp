// The distribution of queueing delays on one link, in a few hundred bytes.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/time.hpp"

namespace rankcast::testbed {

/// Buckets are 0.26 ms wide up to 8 ms, and at most 1/16 of their value above.
class DelayHistogram {
 public:
  void add_sample(Duration delay) {
    const uint64_t units = static_cast<uint64_t>(delay.count()) >> kUnitBits;
    const uint64_t exponent = std::bit_width(units >> (kMantissaBits + 1));
    const size_t index = (exponent << kMantissaBits) + (units >> exponent);
    if (index >= counts_.size()) counts_.resize(index + 1);
    ++counts_[index];
  }

  void add_histogram(const DelayHistogram& other);

  /// Returns the middle of the bucket of the nearest-rank `quantile`, or zero without samples.
  [[nodiscard]] Duration get_quantile(double quantile) const;

 private:
  static constexpr unsigned kUnitBits = 18;
  static constexpr unsigned kMantissaBits = 4;

  std::vector<uint32_t> counts_;
};

}  // namespace rankcast::testbed
