// Kernels that multiply by looking up each half of a byte in a 16-entry table.
#ifdef __x86_64__
#include <immintrin.h>
#endif

#include "coding/galois_field.hpp"
#include "coding/kernel_variants.hpp"

namespace rankcast {
namespace {

/// The products of one factor with 0x00 to 0x0F, then with 0x00 to 0xF0.
using NibbleTable = std::array<uint8_t, 32>;

const std::array<NibbleTable, 256>& get_nibble_tables() {
  alignas(64) static const auto tables = [] {
    std::array<NibbleTable, 256> result{};
    for (size_t factor = 0; factor < result.size(); ++factor) {
      for (uint8_t nibble = 0; nibble < 16; ++nibble) {
        result[factor][nibble] = multiply_elements(static_cast<uint8_t>(factor), nibble);
        result[factor][16 + nibble] =
            multiply_elements(static_cast<uint8_t>(factor), static_cast<uint8_t>(nibble << 4));
      }
    }
    return result;
  }();
  return tables;
}

void multiply_matrix(const MatrixProduct& product) {
  std::array<uint8_t, kGenerationSize * kGenerationSize> factors;
  uint8_t* next_factor = factors.data();
  for (const Coefficients& row : product.matrix) {
    next_factor = std::copy_n(row.data(), product.sources.size(), next_factor);
  }
  const auto source_count = static_cast<int>(product.sources.size());
  const auto row_count = static_cast<int>(product.matrix.size());
  // Only the size of these tables is documented. Their format depends on the ISA-L version and the CPU.
  alignas(64) std::array<uint8_t, 32 * kGenerationSize * kGenerationSize> tables;
  ec_init_tables(source_count, row_count, factors.data(), tables.data());
  // ISA-L's prototypes lack const; it writes only through the output pointers.
  ec_encode_data(static_cast<int>(product.width_bytes), source_count, row_count, tables.data(),
                 const_cast<uint8_t**>(product.sources.data()),
                 const_cast<uint8_t**>(product.outputs.data()));
}

void add_scaled_row(Coefficients& sum, const Coefficients& row, uint8_t factor) {
  const NibbleTable& table = get_nibble_tables()[factor];
  for (size_t column = 0; column < kGenerationSize; ++column) {
    sum[column] ^= table[row[column] & 0x0F] ^ table[16 + (row[column] >> 4)];
  }
}

void accumulate_rows(std::span<const Coefficients> rows, const Coefficients& factors, Coefficients& sum) {
  for (size_t index = 0; index < rows.size(); ++index) {
    add_scaled_row(sum, rows[index], factors[index]);
  }
}

void eliminate_column(std::span<Coefficients> rows, size_t column, const Coefficients& addend) {
  for (Coefficients& row : rows) {
    add_scaled_row(row, addend, row[column]);
  }
}

#ifdef __x86_64__
// A tile of 4 outputs by 2 vectors occupies 8 accumulators and 4 registers of half bytes, out of 16.
constexpr size_t kTileRows = 4;
constexpr size_t kTileBytes = 2 * sizeof(__m256i);

[[gnu::target("avx2")]] inline __m256i scale_vector(const uint8_t* source, const NibbleTable& table) {
  const auto* halves = reinterpret_cast<const __m128i*>(table.data());
  const __m256i nibble_mask = _mm256_set1_epi8(0x0F);
  const __m256i bytes = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(source));
  return _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(halves[0]), bytes & nibble_mask) ^
         _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(halves[1]),
                             _mm256_srli_epi16(bytes, 4) & nibble_mask);
}

template <size_t kRowCount>
[[gnu::target("avx2")]] void multiply_tile(const MatrixProduct& product, size_t first_row, size_t offset) {
  const auto& tables = get_nibble_tables();
  __m256i sums[kRowCount][2] = {};  // NOLINT(*-avoid-c-arrays): std::array drops the alignment
  const Coefficients* rows = &product.matrix[first_row];
  for (size_t column = 0; column < product.sources.size(); ++column) {
    const uint8_t* source = product.sources[column] + offset;
#pragma GCC unroll 4
    for (size_t row = 0; row < kRowCount; ++row) {
      sums[row][0] ^= scale_vector(source, tables[rows[row][column]]);
      sums[row][1] ^= scale_vector(source + sizeof(__m256i), tables[rows[row][column]]);
    }
  }
#pragma GCC unroll 4
  for (size_t row = 0; row < kRowCount; ++row) {
    auto* output = reinterpret_cast<__m256i*>(product.outputs[first_row + row] + offset);
    _mm256_storeu_si256(output, sums[row][0]);
    _mm256_storeu_si256(output + 1, sums[row][1]);
  }
}

void multiply_matrix_avx2(const MatrixProduct& product) {
  if (product.width_bytes < kTileBytes) {
    multiply_matrix(product);
    return;
  }
  static constexpr std::array kTileFunctions = {multiply_tile<1>, multiply_tile<2>, multiply_tile<3>,
                                                multiply_tile<kTileRows>};
  for (size_t offset = 0; offset < product.width_bytes; offset += kTileBytes) {
    // AVX2 has no byte-masked store, so the last tile overlaps the previous one.
    const size_t tile_offset = std::min(offset, product.width_bytes - kTileBytes);
    for (size_t row = 0; row < product.matrix.size(); row += kTileRows) {
      kTileFunctions[std::min(kTileRows, product.matrix.size() - row) - 1](product, row, tile_offset);
    }
  }
}

[[gnu::target("avx2")]] inline void add_scaled_row_avx2(Coefficients& sum, const Coefficients& row,
                                                        const NibbleTable& table) {
  auto* destination = reinterpret_cast<__m256i*>(sum.data());
  _mm256_storeu_si256(destination, _mm256_loadu_si256(destination) ^ scale_vector(row.data(), table));
}

[[gnu::target("avx2")]] void accumulate_rows_avx2(std::span<const Coefficients> rows,
                                                  const Coefficients& factors, Coefficients& sum) {
  const auto& tables = get_nibble_tables();
  Coefficients accumulator = sum;  // A local cannot alias `rows`, so it stays in a register.
  for (size_t index = 0; index < rows.size(); ++index) {
    add_scaled_row_avx2(accumulator, rows[index], tables[factors[index]]);
  }
  sum = accumulator;
}

[[gnu::target("avx2")]] void eliminate_column_avx2(std::span<Coefficients> rows, size_t column,
                                                   const Coefficients& addend) {
  const auto& tables = get_nibble_tables();
  for (Coefficients& row : rows) {
    add_scaled_row_avx2(row, addend, tables[row[column]]);
  }
}
#endif

}  // namespace

CodingKernel make_portable_kernel() {
  return {"portable", multiply_matrix, accumulate_rows, eliminate_column};
}

#ifdef __x86_64__
CodingKernel make_avx2_kernel() {
  return {"avx2", multiply_matrix_avx2, accumulate_rows_avx2, eliminate_column_avx2};
}
#endif

}  // namespace rankcast
