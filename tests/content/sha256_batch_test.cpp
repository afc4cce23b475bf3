#include "base/sha256_batch.hpp"

#include <gtest/gtest.h>

#include "base/geometry.hpp"
#include "base/random.hpp"

namespace rankcast {
namespace {

TEST(Sha256BatchTest, MatchesOpensslForPairsAndSingleMessages) {
  Bytes bytes(kGenerationBytes + 8);
  std::ranges::generate(bytes, Random(1));
  const auto check_size = [buffer = ByteSpan(bytes)](size_t size_bytes) {
    const std::array messages = {buffer.first(size_bytes + 1), buffer.subspan(1, size_bytes),
                                 buffer.subspan(2, size_bytes), buffer.last(size_bytes)};
    std::vector<Digest> expected_digests(messages.size());
    std::ranges::transform(messages, expected_digests.begin(), compute_sha256);
    EXPECT_EQ(compute_sha256_batch(messages), expected_digests) << size_bytes << " bytes";
  };
  for (size_t size_bytes = 0; size_bytes <= 200; ++size_bytes) check_size(size_bytes);
  check_size(kGenerationBytes);
}

TEST(Sha256BatchTest, MatchesOpensslForMessagesOfRandomSizes) {
  Random random(2);
  Bytes bytes(2000);
  std::ranges::generate(bytes, random);
  for (size_t message_count = 0; message_count < 100; ++message_count) {
    std::vector<ByteSpan> messages(message_count);
    for (ByteSpan& message : messages)
      message = ByteSpan(bytes).subspan(random.sample_below(1000), random.sample_below(1000));
    std::vector<Digest> expected_digests(message_count);
    std::ranges::transform(messages, expected_digests.begin(), compute_sha256);
    EXPECT_EQ(compute_sha256_batch(messages), expected_digests);
  }
}

}  // namespace
}  // namespace rankcast
