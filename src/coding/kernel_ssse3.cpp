// The lookup kernel for x86-64 CPUs without AVX2.
#ifdef __x86_64__
#include <immintrin.h>

#define RANKCAST_KERNEL_TARGET [[gnu::target("ssse3")]]
#include "coding/lookup_kernel.hpp"

namespace rankcast {
namespace {

struct Ssse3Instructions {
  using Vector = __m128i;

  RANKCAST_KERNEL_TARGET static Vector scale_vector(const uint8_t* source, const NibbleTable& table) {
    const auto* halves = reinterpret_cast<const Vector*>(table.data());
    const Vector nibble_mask = _mm_set1_epi8(0x0F);
    const Vector bytes = _mm_loadu_si128(reinterpret_cast<const Vector*>(source));
    return _mm_shuffle_epi8(halves[0], bytes & nibble_mask) ^
           _mm_shuffle_epi8(halves[1], _mm_srli_epi16(bytes, 4) & nibble_mask);
  }
};

}  // namespace

CodingKernel make_ssse3_kernel() { return LookupKernel<Ssse3Instructions>::make_kernel("ssse3"); }

}  // namespace rankcast
#endif
