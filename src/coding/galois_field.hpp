// Scalar arithmetic in GF(2^8) with the polynomial 0x11D. Addition is XOR.
#pragma once

#include <isa-l/erasure_code.h>

#include <cstdint>

namespace rankcast {

inline uint8_t multiply_elements(uint8_t left, uint8_t right) { return gf_mul(left, right); }

/// `element` must not be 0.
inline uint8_t invert_element(uint8_t element) { return gf_inv(element); }

}  // namespace rankcast
