// The AVX-512 kernel. Multiplication by a constant is linear over GF(2), so one GF2P8AFFINEQB multiplies 64
// bytes in any field; GF2P8MULB is fixed to the polynomial 0x11B.
#ifdef __x86_64__

#include <immintrin.h>

#include "coding/kernel_variants.hpp"

#define RANKCAST_TARGET_GFNI [[gnu::target("gfni,avx512f,avx512bw,avx512vl")]]

namespace rankcast {
namespace {

constexpr size_t kVectorBytes = 64;

// A tile of 4 outputs by 5 vectors occupies 20 accumulators and 5 source registers, out of 32.
constexpr size_t kTileRows = 4;
constexpr size_t kTileVectors = 5;
constexpr size_t kTileBytes = kTileVectors * kVectorBytes;
static_assert(kTileBytes <= kKernelOverreadBytes);

/// For each factor, the 8 x 8 bit matrix whose byte 7 - i selects the input bits of output bit i.
constexpr auto kBitMatrices = [] {
  std::array<int64_t, 256> matrices{};
  for (uint64_t factor = 0; factor < matrices.size(); ++factor) {
    uint64_t matrix = 0;
    uint64_t product = factor;
    for (int input_bit = 0; input_bit < 8; ++input_bit) {
      for (int output_bit = 0; output_bit < 8; ++output_bit) {
        matrix |= ((product >> output_bit) & 1) << (8 * (7 - output_bit) + input_bit);
      }
      product = (product << 1) ^ ((product >> 7) * 0x11D);
    }
    matrices[factor] = static_cast<int64_t>(matrix);
  }
  return matrices;
}();

constexpr uint64_t get_store_mask(size_t offset, size_t width_bytes) {
  const size_t byte_count = width_bytes - std::min(offset, width_bytes);
  return byte_count >= kVectorBytes ? UINT64_MAX : (uint64_t{1} << byte_count) - 1;
}

template <size_t kRowCount>
RANKCAST_TARGET_GFNI void multiply_tile(const MatrixProduct& product, size_t first_row, size_t offset) {
  __m512i sums[kRowCount][kTileVectors] = {};  // NOLINT(*-avoid-c-arrays): std::array drops the alignment
  const Coefficients* rows = &product.matrix[first_row];
  for (size_t column = 0; column < product.sources.size(); ++column) {
    const uint8_t* source = product.sources[column] + offset;
#pragma GCC unroll 4
    for (size_t row = 0; row < kRowCount; ++row) {
      const __m512i factor = _mm512_set1_epi64(kBitMatrices[rows[row][column]]);
#pragma GCC unroll 5
      for (size_t vector = 0; vector < kTileVectors; ++vector) {
        const __m512i bytes = _mm512_loadu_si512(source + (vector * kVectorBytes));
        sums[row][vector] ^= _mm512_gf2p8affine_epi64_epi8(bytes, factor, 0);
      }
    }
  }
  const size_t width_bytes = product.width_bytes;
#pragma GCC unroll 4
  for (size_t row = 0; row < kRowCount; ++row) {
    uint8_t* output = product.outputs[first_row + row];
#pragma GCC unroll 5
    for (size_t vector = 0; vector < kTileVectors; ++vector) {
      const size_t position = offset + (vector * kVectorBytes);
      _mm512_mask_storeu_epi8(output + position, get_store_mask(position, width_bytes), sums[row][vector]);
    }
  }
}

void multiply_matrix(const MatrixProduct& product) {
  static constexpr std::array kTileFunctions = {multiply_tile<1>, multiply_tile<2>, multiply_tile<3>,
                                                multiply_tile<kTileRows>};
  for (size_t offset = 0; offset < product.width_bytes; offset += kTileBytes) {
    for (size_t row = 0; row < product.matrix.size(); row += kTileRows) {
      kTileFunctions[std::min(kTileRows, product.matrix.size() - row) - 1](product, row, offset);
    }
  }
}

RANKCAST_TARGET_GFNI inline __m256i scale_row(__m256i row, uint8_t factor) {
  return _mm256_gf2p8affine_epi64_epi8(row, _mm256_set1_epi64x(kBitMatrices[factor]), 0);
}

RANKCAST_TARGET_GFNI void accumulate_rows(std::span<const Coefficients> rows, const Coefficients& factors,
                                          Coefficients& sum) {
  __m256i accumulator = _mm256_loadu_epi8(sum.data());
  for (size_t index = 0; index < rows.size(); ++index) {
    accumulator ^= scale_row(_mm256_loadu_epi8(rows[index].data()), factors[index]);
  }
  _mm256_storeu_epi8(sum.data(), accumulator);
}

RANKCAST_TARGET_GFNI void eliminate_column(std::span<Coefficients> rows, size_t column,
                                           const Coefficients& addend) {
  const __m256i addend_vector = _mm256_loadu_epi8(addend.data());
  for (Coefficients& row : rows) {
    _mm256_storeu_epi8(row.data(), _mm256_loadu_epi8(row.data()) ^ scale_row(addend_vector, row[column]));
  }
}

}  // namespace

CodingKernel make_gfni_kernel() { return {"gfni", multiply_matrix, accumulate_rows, eliminate_column}; }

}  // namespace rankcast

#endif
