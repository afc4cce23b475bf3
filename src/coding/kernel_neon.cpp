// The lookup kernel for ARM64, where every CPU has NEON.
#ifdef __aarch64__
#include <arm_neon.h>

#define RANKCAST_KERNEL_TARGET
#include "coding/lookup_kernel.hpp"

namespace rankcast {
namespace {

struct NeonInstructions {
  using Vector = uint8x16_t;

  static Vector scale_vector(const uint8_t* source, const NibbleTable& table) {
    const Vector bytes = vld1q_u8(source);
    return vqtbl1q_u8(vld1q_u8(table.data()), bytes & vdupq_n_u8(0x0F)) ^
           vqtbl1q_u8(vld1q_u8(&table[16]), vshrq_n_u8(bytes, 4));
  }
};

}  // namespace

CodingKernel make_neon_kernel() { return LookupKernel<NeonInstructions>::make_kernel("neon"); }

}  // namespace rankcast
#endif
