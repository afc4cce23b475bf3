// CRC-32C with the instructions of the CPU. journal/client-library.md says why it is not a dependency.
#pragma once

#include "base/bytes.hpp"

namespace rankcast {

/// Returns the CRC-32C register after `bytes`, without a final inversion.
uint32_t compute_crc32c(ByteSpan bytes, uint32_t initial_value);

/// Returns the implementations that this CPU supports, fastest first.
std::vector<decltype(&compute_crc32c)> list_crc32c_functions();

/// Returns the CRC of a prefix followed by kSliceBytes whose own CRC, from an initial value of 0, is
/// `payload_crc`.
uint32_t append_payload_crc32c(uint32_t prefix_crc, uint32_t payload_crc);

}  // namespace rankcast
