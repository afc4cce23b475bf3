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

}  // namespace
}  // namespace rankcast
