// The lookup kernel on single bytes, and the tables of all lookup kernels.
#define RANKCAST_KERNEL_TARGET
#include "coding/galois_field.hpp"
#include "coding/lookup_kernel.hpp"

namespace rankcast {
namespace {

struct ScalarInstructions {
  using Vector = uint8_t;

  static Vector scale_vector(const uint8_t* source, const NibbleTable& table) {
    return table[*source & 0x0F] ^ table[16 + (*source >> 4)];
  }
};

}  // namespace

alignas(64) constexpr std::array<NibbleTable, 256> kNibbleTables = [] {
  std::array<NibbleTable, 256> tables{};
  for (size_t factor = 0; factor < tables.size(); ++factor) {
    for (uint8_t nibble = 0; nibble < 16; ++nibble) {
      tables[factor][nibble] = multiply_elements(static_cast<uint8_t>(factor), nibble);
      tables[factor][16 + nibble] =
          multiply_elements(static_cast<uint8_t>(factor), static_cast<uint8_t>(nibble << 4));
    }
  }
  return tables;
}();

CodingKernel make_portable_kernel() { return LookupKernel<ScalarInstructions>::make_kernel("portable"); }

}  // namespace rankcast
