#include "coding/coefficients.hpp"

#include <bit>

#include "base/random.hpp"

namespace rankcast {

Coefficients expand_seed(CoefficientSeed seed) {
  if (seed < kGenerationSize) {
    Coefficients unit_vector{};
    unit_vector[seed] = 1;
    return unit_vector;
  }
  static_assert(std::endian::native == std::endian::little);
  Random random(seed);
  auto coefficients = std::bit_cast<Coefficients>(std::array{random(), random(), random(), random()});
  for (uint8_t& factor : coefficients) {
    factor = std::max<uint8_t>(factor, 1);
  }
  return coefficients;
}

}  // namespace rankcast
