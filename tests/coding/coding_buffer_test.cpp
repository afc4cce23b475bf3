#include "coding/coding_buffer.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "coding/decoder.hpp"

namespace rankcast {
namespace {

TEST(CodingBufferTest, CountsLiveBytes) {
  const size_t initial_bytes = get_live_buffer_bytes();
  {
    const auto whole = Generation::allocate(kGenerationBytes);
    const auto small = Generation::allocate(100);
    const auto omitted = Generation::allocate(kGenerationBytes, PayloadMode::kOmitted);
    const Decoder empty_decoder(kGenerationBytes);
    EXPECT_EQ(get_live_buffer_bytes(), initial_bytes + kGenerationBytes + 100);
  }
  EXPECT_EQ(get_live_buffer_bytes(), initial_bytes);
}

void check_exclusive_ownership(uint8_t fill_value) {
  for (int round = 0; round < 3; ++round) {
    std::vector<CodingBuffer> buffers;
    for (int index = 0; index < 150; ++index) {
      std::ranges::fill(buffers.emplace_back(kGenerationBytes).get_bytes(), fill_value);
    }
    const Bytes expected(kGenerationBytes, fill_value);
    for (const CodingBuffer& buffer : buffers) {
      ASSERT_TRUE(std::ranges::equal(buffer.get_bytes(), expected));
    }
  }
}

TEST(CodingBufferTest, ConcurrentThreadsReceiveDisjointBuffers) {
  std::vector<std::jthread> threads;
  for (uint8_t fill_value = 1; fill_value <= 4; ++fill_value) {
    threads.emplace_back(check_exclusive_ownership, fill_value);
  }
}

}  // namespace
}  // namespace rankcast
