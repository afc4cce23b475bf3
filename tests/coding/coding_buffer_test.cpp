#include "coding/coding_buffer.hpp"

#include <gtest/gtest.h>
#ifdef __linux__
#include <sys/mman.h>
#endif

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

#ifdef __linux__
bool is_resident(uint8_t* address) {
  uint8_t flags = 0;
  return mincore(address - (std::bit_cast<uintptr_t>(address) % getpagesize()), 1, &flags) == 0 &&
         (flags & 1) != 0;
}

TEST(CodingBufferTest, FreedShortBuffersLeaveTheResidentSet) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer replaces the heap";
#endif
  enable_heap_trimming();
  std::vector<CodingBuffer> buffers;
  std::vector<uint8_t*> addresses;
  for (int index = 0; index < 1000; ++index) {
    const MutableByteSpan bytes = buffers.emplace_back(65'536).get_bytes();
    std::ranges::fill(bytes, 1);
    addresses.push_back(&bytes[bytes.size() / 2]);
  }
  // The last buffer keeps the top of the heap in use.
  for (CodingBuffer& buffer : std::span(buffers).first(999)) buffer = {};
  EXPECT_LE(std::ranges::count_if(addresses, is_resident), 129);
}
#endif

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
