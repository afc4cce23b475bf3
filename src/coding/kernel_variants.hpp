// The implementations of CodingKernel. Callers must check the CPU's features first.
#pragma once

#include "coding/kernel.hpp"

namespace rankcast {

CodingKernel make_portable_kernel();

#ifdef __x86_64__
CodingKernel make_avx2_kernel();

/// Requires GFNI, AVX-512BW and AVX-512VL.
CodingKernel make_gfni_kernel();
#endif

}  // namespace rankcast
