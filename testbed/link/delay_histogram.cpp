#include "testbed/link/delay_histogram.hpp"

#include <numeric>

namespace rankcast::testbed {

void DelayHistogram::add_histogram(const DelayHistogram& other) {
  counts_.resize(std::max(counts_.size(), other.counts_.size()));
  for (size_t index = 0; index < other.counts_.size(); ++index) counts_[index] += other.counts_[index];
}

Duration DelayHistogram::get_quantile(double quantile) const {
  double remaining_count = quantile * std::accumulate(counts_.begin(), counts_.end(), 0.0);
  for (size_t index = 0; index < counts_.size(); ++index) {
    remaining_count -= counts_[index];
    if (remaining_count > 0 || counts_[index] == 0) continue;
    const size_t exponent = std::max<size_t>(index >> kMantissaBits, 1) - 1;
    const size_t mantissa = index - (exponent << kMantissaBits);
    return Duration(((2 * mantissa) + 1) << (exponent + kUnitBits - 1));
  }
  return {};
}

}  // namespace rankcast::testbed
