// Vectorized GF(2^8) arithmetic, selected at run time.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "base/geometry.hpp"

namespace rankcast {

/// A kernel may read, and then ignores, this many bytes past the end of each source.
inline constexpr size_t kKernelOverreadBytes = 320;

/// A slice with its coefficients and the factors that the ErrorLocator tracks.
inline constexpr size_t kMaxProductWidthBytes = 1280;

/// outputs[i] = the sum over j of matrix[i][j] * sources[j]. No output may overlap a source.
struct MatrixProduct {
  std::span<const Coefficients> matrix;     ///< At most kGenerationSize rows.
  std::span<const uint8_t* const> sources;  ///< 1 to kGenerationSize.
  std::span<uint8_t* const> outputs;        ///< At least one per row of `matrix`.
  size_t width_bytes = 0;                   ///< Of each source and output. At most kMaxProductWidthBytes.
};

struct CodingKernel {
  std::string_view name;
  void (*multiply_matrix)(const MatrixProduct& product);

  /// sum += the sum over i of factors[i] * rows[i].
  void (*accumulate_rows)(std::span<const Coefficients> rows, const Coefficients& factors, Coefficients& sum);

  /// rows[i] += rows[i][column] * addend, for each i.
  void (*eliminate_column)(std::span<Coefficients> rows, size_t column, const Coefficients& addend);
};

/// Returns the kernels that this CPU supports, fastest first: "gfni", "avx2", "ssse3", "neon", "portable".
std::vector<CodingKernel> list_supported_kernels();

/// Returns the kernel that the environment variable RANKCAST_CODING_KERNEL names, or else the fastest one.
const CodingKernel& get_coding_kernel();

}  // namespace rankcast
