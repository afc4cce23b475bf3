#include "testbed/record/duration_histogram.hpp"

#include <cmath>
#include <functional>
#include <numeric>

namespace rankcast::testbed {

void DurationHistogram::add_histogram(const DurationHistogram& other) {
  counts_.resize(std::max(counts_.size(), other.counts_.size()));
  std::ranges::transform(other.counts_, counts_, counts_.begin(), std::plus{});
}

std::optional<double> DurationHistogram::get_percentile_ms(double fraction) const {
  const uint64_t total_count = std::accumulate(counts_.begin(), counts_.end(), uint64_t{0});
  if (total_count == 0) return std::nullopt;
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(total_count)));
  size_t index = 0;
  for (uint64_t count = counts_[0]; count < rank; count += counts_[index]) ++index;
  const size_t shift = std::max<size_t>(index >> kMantissaBits, 1) - 1;
  const auto mantissa = static_cast<double>(index - (shift << kMantissaBits) + 1);
  return std::ldexp(mantissa, static_cast<int>(shift + kUnitBits)) * 1e-6;
}

}  // namespace rankcast::testbed
