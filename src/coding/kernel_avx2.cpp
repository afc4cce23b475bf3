// The lookup kernel on 32-byte vectors.
#ifdef __x86_64__
#include <immintrin.h>

#define RANKCAST_KERNEL_TARGET [[gnu::target("avx2")]]
#include "coding/lookup_kernel.hpp"

namespace rankcast {
namespace {

struct Avx2Instructions {
  using Vector = __m256i;

  RANKCAST_KERNEL_TARGET static Vector scale_vector(const uint8_t* source, const NibbleTable& table) {
    const auto* halves = reinterpret_cast<const __m128i*>(table.data());
    const Vector nibble_mask = _mm256_set1_epi8(0x0F);
    const Vector bytes = _mm256_loadu_si256(reinterpret_cast<const Vector*>(source));
    return _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(halves[0]), bytes & nibble_mask) ^
           _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(halves[1]),
                               _mm256_srli_epi16(bytes, 4) & nibble_mask);
  }
};

}  // namespace

CodingKernel make_avx2_kernel() { return LookupKernel<Avx2Instructions>::make_kernel("avx2"); }

}  // namespace rankcast
#endif
