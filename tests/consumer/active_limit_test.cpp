// ConsumerOptions::max_active_generations bounds the memory of decoders.
#include "coding/coding_buffer.hpp"
#include "tests/consumer/consumer_fixture.hpp"

namespace rankcast {
namespace {

class ActiveLimitTest : public ConsumerTest {
 protected:
  static constexpr size_t kDecoderCount = 16;
  static constexpr size_t kGenerationCount = 160;

  ActiveLimitTest() : ConsumerTest({.max_active_generations = kDecoderCount}) {}
};

TEST_F(ActiveLimitTest, MemoryStaysBoundedWhenAPathFailsWithAShareOfEveryGeneration) {
  add_server(300, 200ms);
  const MemoryServer& failing_server = add_server(300, 200ms);
  request_content(kGenerationCount * kGenerationBytes);
  const size_t server_bytes = get_live_buffer_bytes();
  ASSERT_TRUE(network_.run_until([&] { return delivered_indexes_.size() >= 70; }, 10s));
  network_.block_link(failing_server.link);
  size_t peak_bytes = 0;
  EXPECT_TRUE(network_.run_until(
      [&] {
        peak_bytes = std::max(peak_bytes, get_live_buffer_bytes() - server_bytes);
        return delivered_indexes_.size() == kGenerationCount;
      },
      10s));
  EXPECT_EQ(peak_bytes / kGenerationBytes, kDecoderCount);  // The remainder is the hash page.
  EXPECT_LT(get_rank_waste(), 0.005);
}

}  // namespace
}  // namespace rankcast
