#include "coding/coding_buffer.hpp"
#include "tests/consumer/consumer_fixture.hpp"

namespace rankcast {
namespace {

class DecoderOvercommitTest : public ConsumerTest {
 protected:
  static constexpr size_t kDecoderCount = 16;
  static constexpr size_t kGenerationCount = 160;

  DecoderOvercommitTest()
      : ConsumerTest({.max_active_generations = kDecoderCount, .overcommits_decoders = true}) {}

  bool wait_for_generations(size_t count) {
    return network_.run_until([&] { return delivered_indexes_.size() >= count; }, 10s);
  }
};

TEST_F(DecoderOvercommitTest, CompletesMoreGenerationsPerRoundTripThanItHasDecoders) {
  add_server(500, 200ms);
  request_content(kGenerationCount * kGenerationBytes);
  ASSERT_TRUE(wait_for_generations(70));
  network_.run_for(600ms);
  EXPECT_GT(delivered_indexes_.size() - 70, 3 * (kDecoderCount + 4));
  EXPECT_EQ(consumer_.get_counters().slices_non_innovative, 0);
}

TEST_F(DecoderOvercommitTest, MemoryStaysBoundedWhenAPathFailsWithAShareOfEveryGeneration) {
  add_server(300, 200ms);
  const MemoryServer& failing_server = add_server(300, 200ms);
  request_content(kGenerationCount * kGenerationBytes);
  const size_t server_bytes = get_live_buffer_bytes();
  ASSERT_TRUE(wait_for_generations(70));
  network_.block_link(failing_server.link);
  size_t peak_bytes = 0;
  EXPECT_TRUE(network_.run_until(
      [&] {
        peak_bytes = std::max(peak_bytes, get_live_buffer_bytes() - server_bytes);
        return delivered_indexes_.size() == kGenerationCount;
      },
      10s));
  EXPECT_EQ(peak_bytes / kGenerationBytes, kDecoderCount);  // The remainder is the hash page.
  EXPECT_GT(consumer_.get_counters().slices_non_innovative, 100);
  EXPECT_LT(get_rank_waste(), 0.05);
}

}  // namespace
}  // namespace rankcast
