// Scalar arithmetic in GF(2^8) with the polynomial 0x11D. Addition is XOR.
#pragma once

#include <array>
#include <cstdint>

namespace rankcast {

/// The powers of the generator 2, twice in a row so that a sum of two logarithms needs no reduction.
struct LogarithmTables {
  std::array<uint8_t, 2 * 255> powers{};
  std::array<uint8_t, 256> logarithms{};
};

inline constexpr LogarithmTables kLogarithmTables = [] {
  LogarithmTables tables;
  for (unsigned exponent = 0, power = 1; exponent < 255; ++exponent) {
    tables.powers[exponent] = tables.powers[exponent + 255] = static_cast<uint8_t>(power);
    tables.logarithms[power] = static_cast<uint8_t>(exponent);
    power = (power << 1) ^ (power >= 0x80 ? 0x11D : 0);
  }
  return tables;
}();

constexpr uint8_t multiply_elements(uint8_t left, uint8_t right) {
  const auto& [powers, logarithms] = kLogarithmTables;
  return left == 0 || right == 0 ? 0 : powers[logarithms[left] + logarithms[right]];
}

/// `element` must not be 0.
constexpr uint8_t invert_element(uint8_t element) {
  return kLogarithmTables.powers[255 - kLogarithmTables.logarithms[element]];
}

}  // namespace rankcast
