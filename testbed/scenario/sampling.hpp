// The distributions of the scenario format. They do not use <random>, whose results differ between libraries.
#pragma once

#include <cmath>
#include <vector>

#include "base/random.hpp"

namespace rankcast::testbed {

/// Index i has weight 1 / (i + 1)^exponent.
class ZipfDistribution {
 public:
  ZipfDistribution(size_t count, double exponent) : cumulative_weights_(count + 1) {
    for (size_t rank = 1; rank <= count; ++rank) {
      cumulative_weights_[rank] =
          cumulative_weights_[rank - 1] + std::pow(static_cast<double>(rank), -exponent);
    }
  }

  /// Returns an index in [begin, end).
  size_t sample_index(Random& random, size_t begin, size_t end) const {
    const double weight =
        std::lerp(cumulative_weights_[begin], cumulative_weights_[end], random.sample_uniform());
    const size_t rank = std::ranges::upper_bound(cumulative_weights_, weight) - cumulative_weights_.begin();
    return std::clamp(rank - 1, begin, end - 1);
  }

 private:
  std::vector<double> cumulative_weights_;
};

/// Samples Exp(`mean`), conditioned on a value of at most `limit`.
inline double sample_truncated_exponential(Random& random, double mean, double limit) {
  return -mean * std::log1p(random.sample_uniform() * std::expm1(-limit / mean));
}

/// Returns `count` of `values` in random order.
inline std::vector<size_t> sample_subset(Random& random, std::vector<size_t> values, size_t count) {
  for (size_t index = 0; index < count; ++index) {
    std::swap(values[index], values[index + random.sample_below(values.size() - index)]);
  }
  values.resize(count);
  return values;
}

}  // namespace rankcast::testbed
