#include "coding/kernel.hpp"

#include <gtest/gtest.h>

#include "tests/coding/reference_codec.hpp"

namespace rankcast {
namespace {

std::vector<Coefficients> make_random_matrix(size_t row_count, Random& random) {
  std::vector<Coefficients> matrix(row_count);
  for (Coefficients& row : matrix) {
    reference::fill_random(row, random);
  }
  return matrix;
}

void add_scaled_bytes(MutableByteSpan sum, ByteSpan addend, uint8_t factor) {
  for (size_t index = 0; index < sum.size(); ++index) {
    sum[index] ^= reference::multiply_elements(factor, addend[index]);
  }
}

class KernelTest : public testing::TestWithParam<size_t> {
 protected:
  CodingKernel kernel_ = list_supported_kernels()[GetParam()];
  Random random_{1};
};

TEST_P(KernelTest, MatrixProductMatchesReferenceAndWritesOnlyItsWidth) {
  for (size_t trial = 0; trial < 200; ++trial) {
    const size_t width_bytes = trial < 70 ? trial + 1 : kMaxProductWidthBytes - ((trial - 70) * 9);
    const auto matrix = make_random_matrix(1 + random_.sample_below(kGenerationSize), random_);
    const size_t stride = width_bytes + kKernelOverreadBytes;
    std::vector<const uint8_t*> sources(1 + random_.sample_below(kGenerationSize));
    const Bytes input = reference::make_random_bytes(sources.size() * stride, random_);
    Bytes actual = reference::make_random_bytes(matrix.size() * stride, random_);
    Bytes expected = actual;
    std::vector<uint8_t*> outputs;
    for (size_t row = 0; row < matrix.size(); ++row) {
      outputs.push_back(&actual[row * stride]);
      const MutableByteSpan sum(&expected[row * stride], width_bytes);
      std::ranges::fill(sum, 0);
      for (size_t column = 0; column < sources.size(); ++column) {
        sources[column] = &input[column * stride];
        add_scaled_bytes(sum, {sources[column], width_bytes}, matrix[row][column]);
      }
    }
    kernel_.multiply_matrix({matrix, sources, outputs, width_bytes});
    ASSERT_EQ(actual, expected) << "trial " << trial;
  }
}

TEST_P(KernelTest, RowOperationsMatchReference) {
  for (size_t row_count = 0; row_count <= kGenerationSize; ++row_count) {
    auto rows = make_random_matrix(row_count, random_);
    const Coefficients operand = make_random_matrix(1, random_).front();
    const size_t column = random_.sample_below(kGenerationSize);
    Coefficients sum = make_random_matrix(1, random_).front();
    Coefficients expected_sum = sum;
    auto expected_rows = rows;
    for (size_t row = 0; row < row_count; ++row) {
      add_scaled_bytes(expected_sum, rows[row], operand[row]);
      add_scaled_bytes(expected_rows[row], operand, rows[row][column]);
    }
    kernel_.accumulate_rows(rows, operand, sum);
    kernel_.eliminate_column(rows, column, operand);
    EXPECT_EQ(sum, expected_sum);
    EXPECT_EQ(rows, expected_rows);
  }
}

INSTANTIATE_TEST_SUITE_P(Supported, KernelTest, testing::Range(size_t{0}, list_supported_kernels().size()),
                         [](const auto& test) {
                           return std::string(list_supported_kernels()[test.param].name);
                         });

}  // namespace
}  // namespace rankcast
