// The implementations of CodingKernel. Callers must check the CPU's features first.
#pragma once

#include "coding/kernel.hpp"

namespace rankcast {

/// The products of one factor with 0x00 to 0x0F, then with 0x00 to 0xF0.
using NibbleTable = std::array<uint8_t, 32>;

/// By factor.
alignas(64) extern const std::array<NibbleTable, 256> kNibbleTables;

CodingKernel make_portable_kernel();

#ifdef __aarch64__
CodingKernel make_neon_kernel();
#endif

#ifdef __x86_64__
CodingKernel make_ssse3_kernel();
CodingKernel make_avx2_kernel();

/// Requires GFNI, AVX-512BW and AVX-512VL.
CodingKernel make_gfni_kernel();
#endif

}  // namespace rankcast
