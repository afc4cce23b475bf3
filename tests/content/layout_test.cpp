#include <gtest/gtest.h>

#include "base/serialization.hpp"
#include "content/hash_tree.hpp"

namespace rankcast {
namespace {

TEST(ContentLayout, EmptyContentHasNoGeneration) {
  EXPECT_EQ(ContentLayout(0).get_generation_count(), 0U);
  EXPECT_EQ(build_hash_tree({}).root, compute_sha256({}));
}

TEST(ContentLayout, CountsGenerationsAndPages) {
  EXPECT_EQ(ContentLayout(kGenerationBytes).get_generation_count(), 1U);
  EXPECT_EQ(ContentLayout(kGenerationBytes + 1).get_generation_count(), 3U);
  EXPECT_EQ(ContentLayout(6'000'000'000).get_generation_count(), 22'889U + 90 + 1);
  EXPECT_EQ(ContentLayout(kMaxContentBytes).get_generation_count(),
            (1U << 30) + (1U << 22) + (1U << 14) + 64 + 1);
}

class HashTreeTest : public testing::TestWithParam<uint64_t> {};

TEST_P(HashTreeTest, LayoutLocatesTheHashOfEveryGeneration) {
  const ContentLayout layout(GetParam());
  const GenerationIndex data_count = layout.get_data_generation_count();
  std::vector<Digest> hashes(data_count);
  uint64_t total_bytes = 0;
  for (GenerationIndex index = 0; index < data_count; ++index) {
    store_big_endian(hashes[index].data(), index + 1, sizeof index);
    total_bytes += layout.get_generation_size(index);
  }
  EXPECT_EQ(total_bytes, GetParam());

  const HashTree tree = build_hash_tree(hashes);
  ASSERT_EQ(data_count + tree.pages.size(), layout.get_generation_count());
  for (const Bytes& page : tree.pages) {
    ASSERT_EQ(layout.get_generation_size(static_cast<GenerationIndex>(hashes.size())), page.size());
    hashes.push_back(compute_sha256(page));
  }
  for (GenerationIndex index = 0; index < hashes.size(); ++index) {
    Digest stored_hash = tree.root;
    if (const auto location = layout.get_hash_location(index)) {
      const Bytes& page = tree.pages.at(location->page_index - data_count);
      std::copy_n(&page.at(location->slot_index * kDigestBytes), kDigestBytes, stored_hash.begin());
    }
    ASSERT_EQ(stored_hash, hashes[index]) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, HashTreeTest,
                         testing::Values(1, kGenerationBytes - 1, kGenerationBytes, kGenerationBytes + 1,
                                         256 * kGenerationBytes, (256 * kGenerationBytes) + 1,
                                         (65'536 * kGenerationBytes) + 1, 150'000'000'000));

}  // namespace
}  // namespace rankcast
