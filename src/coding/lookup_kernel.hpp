// The kernel that multiplies by looking up each half of a byte in a 16-entry table, for any vector type.
// The including file defines RANKCAST_KERNEL_TARGET as the attribute that enables its instructions.
#pragma once

#include <algorithm>
#include <cstring>

#include "coding/kernel_variants.hpp"

namespace rankcast {

/// `Instructions` has a type Vector with the operator ^=, and a function scale_vector(source, table).
template <class Instructions>
class LookupKernel {
 public:
  static CodingKernel make_kernel(std::string_view name) {
    return {name, multiply_matrix, accumulate_rows, eliminate_column};
  }

 private:
  using Vector = typename Instructions::Vector;

  // A tile of 4 outputs by 2 vectors occupies 8 accumulators and 4 registers of half bytes, out of 16.
  static constexpr size_t kTileRows = 4;
  static constexpr size_t kTileBytes = 2 * sizeof(Vector);
  static_assert(kTileBytes <= kKernelOverreadBytes);

  template <size_t kRowCount>
  RANKCAST_KERNEL_TARGET static void multiply_tile(const MatrixProduct& product, size_t first_row,
                                                   size_t offset) {
    Vector sums[kRowCount][2] = {};  // NOLINT(*-avoid-c-arrays): std::array drops the alignment
    const Coefficients* rows = &product.matrix[first_row];
    for (size_t column = 0; column < product.sources.size(); ++column) {
      const uint8_t* source = product.sources[column] + offset;
#pragma GCC unroll 4
      for (size_t row = 0; row < kRowCount; ++row) {
        sums[row][0] ^= Instructions::scale_vector(source, kNibbleTables[rows[row][column]]);
        sums[row][1] ^= Instructions::scale_vector(source + sizeof(Vector), kNibbleTables[rows[row][column]]);
      }
    }
#pragma GCC unroll 4
    for (size_t row = 0; row < kRowCount; ++row) {
      uint8_t* output = product.outputs[first_row + row] + offset;
      store_vector(output, sums[row][0]);
      store_vector(output + sizeof(Vector), sums[row][1]);
    }
  }

  static void multiply_tiles(const MatrixProduct& product) {
    static constexpr std::array kTileFunctions = {&multiply_tile<1>, &multiply_tile<2>, &multiply_tile<3>,
                                                  &multiply_tile<kTileRows>};
    for (size_t offset = 0; offset < product.width_bytes; offset += kTileBytes) {
      // There is no byte-masked store, so the last tile overlaps the previous one.
      const size_t tile_offset = std::min(offset, product.width_bytes - kTileBytes);
      for (size_t row = 0; row < product.matrix.size(); row += kTileRows) {
        kTileFunctions[std::min(kTileRows, product.matrix.size() - row) - 1](product, row, tile_offset);
      }
    }
  }

  static void multiply_matrix(const MatrixProduct& product) {
    if (product.width_bytes >= kTileBytes) {
      multiply_tiles(product);
      return;
    }
    std::array<std::array<uint8_t, kTileBytes>, kGenerationSize> tiles;
    std::array<uint8_t*, kGenerationSize> outputs{};
    std::ranges::transform(tiles, outputs.begin(), std::ranges::data);
    multiply_tiles({product.matrix, product.sources, outputs, kTileBytes});
    for (size_t row = 0; row < product.matrix.size(); ++row)
      std::copy_n(outputs[row], product.width_bytes, product.outputs[row]);
  }

  RANKCAST_KERNEL_TARGET static void store_vector(uint8_t* destination, Vector vector) {
    std::memcpy(destination, &vector, sizeof vector);
  }

  RANKCAST_KERNEL_TARGET static void add_scaled_row(Coefficients& sum, const Coefficients& row,
                                                    uint8_t factor) {
    for (size_t offset = 0; offset < sum.size(); offset += sizeof(Vector)) {
      Vector vector{};
      std::memcpy(&vector, &sum[offset], sizeof vector);
      vector ^= Instructions::scale_vector(&row[offset], kNibbleTables[factor]);
      store_vector(&sum[offset], vector);
    }
  }

  RANKCAST_KERNEL_TARGET static void accumulate_rows(std::span<const Coefficients> rows,
                                                     const Coefficients& factors, Coefficients& sum) {
    Coefficients accumulator = sum;  // A local cannot alias `rows`, so it stays in a register.
    for (size_t index = 0; index < rows.size(); ++index)
      add_scaled_row(accumulator, rows[index], factors[index]);
    sum = accumulator;
  }

  RANKCAST_KERNEL_TARGET static void eliminate_column(std::span<Coefficients> rows, size_t column,
                                                      const Coefficients& addend) {
    for (Coefficients& row : rows) add_scaled_row(row, addend, row[column]);
  }
};

}  // namespace rankcast
