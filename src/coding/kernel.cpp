#include "coding/kernel.hpp"

#include <cstdlib>

#include "base/log.hpp"
#include "coding/kernel_variants.hpp"

namespace rankcast {
namespace {

CodingKernel select_kernel() {
  const std::vector<CodingKernel> kernels = list_supported_kernels();
  const char* name = std::getenv("RANKCAST_CODING_KERNEL");  // NOLINT(concurrency-mt-unsafe): no setenv
  if (name == nullptr) {
    return kernels.front();
  }
  const auto kernel = std::ranges::find(kernels, std::string_view(name), &CodingKernel::name);
  if (kernel == kernels.end()) {
    log_message(LogLevel::kWarning,
                "RANKCAST_CODING_KERNEL={} is not a kernel that this CPU supports; using {}", name,
                kernels.front().name);
    return kernels.front();
  }
  return *kernel;
}

}  // namespace

std::vector<CodingKernel> list_supported_kernels() {
  std::vector<CodingKernel> kernels;
#ifdef __x86_64__
  if (__builtin_cpu_supports("gfni") && __builtin_cpu_supports("avx512bw") &&
      __builtin_cpu_supports("avx512vl")) {
    kernels.push_back(make_gfni_kernel());
  }
  if (__builtin_cpu_supports("avx2")) {
    kernels.push_back(make_avx2_kernel());
  }
  if (__builtin_cpu_supports("ssse3")) {
    kernels.push_back(make_ssse3_kernel());
  }
#endif
#ifdef __aarch64__
  kernels.push_back(make_neon_kernel());
#endif
  kernels.push_back(make_portable_kernel());
  return kernels;
}

const CodingKernel& get_coding_kernel() {
  static const CodingKernel kernel = select_kernel();
  return kernel;
}

}  // namespace rankcast
