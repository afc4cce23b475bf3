// The kernel that multiplies by looking up each half of a byte in a 16-entry table, for any vector type.
// The including file defines RANKCAST_KERNEL_TARGET as the attribute that enables its instructions.
#pragma once

#include <algorithm>
#include <cassert>
#include <cstring>

#include "base/prefetch.hpp"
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
  static_assert(kTileBytes <= kKernelOverreadBytes && kMaxProductWidthBytes % kTileBytes == 0);

  // The slots of a stripe are 8 KiB apart, so they share their sets of the L1 cache, which has 8 ways. The
  // hardware prefetcher also follows only a few of them at once (journal/codec.md).
  static constexpr size_t kBlockColumns = 4;

  struct alignas(kCacheLineBytes) RowSum {
    std::array<uint8_t, kMaxProductWidthBytes> bytes;
  };

  /// Adds the products of kBlockColumns sources to `sums`, or stores them if `first_column` is 0.
  template <size_t kRowCount>
  RANKCAST_KERNEL_TARGET static void multiply_block(const MatrixProduct& product, size_t first_row,
                                                    size_t first_column, RowSum* sums) {
    const size_t column_count = std::min(kBlockColumns, product.sources.size() - first_column);
    std::array<const uint8_t*, kBlockColumns> sources;
    std::array<const uint8_t*, kBlockColumns> next_sources;
    alignas(kCacheLineBytes) std::array<std::array<NibbleTable, kRowCount>, kBlockColumns> tables;
    for (size_t index = 0; index < column_count; ++index) {
      const size_t column = first_column + index;
      sources[index] = product.sources[column];
      next_sources[index] = product.sources[std::min(column + kBlockColumns, product.sources.size() - 1)];
      for (size_t row = 0; row < kRowCount; ++row)
        tables[index][row] = kNibbleTables[product.matrix[first_row + row][column]];
    }
    for (size_t offset = 0, width_bytes = product.width_bytes; offset < width_bytes; offset += kTileBytes) {
      Vector tile[kRowCount][2] = {};  // NOLINT(*-avoid-c-arrays): std::array drops the alignment
      if (first_column > 0) {
#pragma GCC unroll 4
        for (size_t row = 0; row < kRowCount; ++row) {
          tile[row][0] = load_vector(&sums[row].bytes[offset]);
          tile[row][1] = load_vector(&sums[row].bytes[offset + sizeof(Vector)]);
        }
      }
      for (size_t index = 0; index < column_count; ++index) {
        __builtin_prefetch(next_sources[index] + offset);
        const uint8_t* source = sources[index] + offset;
#pragma GCC unroll 4
        for (size_t row = 0; row < kRowCount; ++row) {
          tile[row][0] ^= Instructions::scale_vector(source, tables[index][row]);
          tile[row][1] ^= Instructions::scale_vector(source + sizeof(Vector), tables[index][row]);
        }
      }
#pragma GCC unroll 4
      for (size_t row = 0; row < kRowCount; ++row) {
        store_vector(&sums[row].bytes[offset], tile[row][0]);
        store_vector(&sums[row].bytes[offset + sizeof(Vector)], tile[row][1]);
      }
    }
  }

  static void multiply_matrix(const MatrixProduct& product) {
    static constexpr std::array kBlockFunctions = {&multiply_block<1>, &multiply_block<2>, &multiply_block<3>,
                                                   &multiply_block<kTileRows>};
    assert(product.width_bytes <= kMaxProductWidthBytes);
    std::array<RowSum, kTileRows> sums;
    for (size_t first_row = 0; first_row < product.matrix.size(); first_row += kTileRows) {
      const size_t row_count = std::min(kTileRows, product.matrix.size() - first_row);
      for (size_t column = 0; column < product.sources.size(); column += kBlockColumns)
        kBlockFunctions[row_count - 1](product, first_row, column, sums.data());
      for (size_t row = 0; row < row_count; ++row)
        std::copy_n(sums[row].bytes.begin(), product.width_bytes, product.outputs[first_row + row]);
    }
  }

  RANKCAST_KERNEL_TARGET static Vector load_vector(const uint8_t* source) {
    Vector vector{};
    std::memcpy(&vector, source, sizeof vector);
    return vector;
  }

  RANKCAST_KERNEL_TARGET static void store_vector(uint8_t* destination, Vector vector) {
    std::memcpy(destination, &vector, sizeof vector);
  }

  RANKCAST_KERNEL_TARGET static void add_scaled_row(Coefficients& sum, const Coefficients& row,
                                                    uint8_t factor) {
    for (size_t offset = 0; offset < sum.size(); offset += sizeof(Vector)) {
      Vector vector = load_vector(&sum[offset]);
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
