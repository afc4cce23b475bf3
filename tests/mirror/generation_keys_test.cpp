#include "mirror/generation_keys.hpp"

#include <gmock/gmock.h>

#include <set>

namespace rankcast {
namespace {

constexpr GenerationIndex kKeyedGenerationCount = 9;

Manifest make_keyed_content(uint8_t root_byte = 1) {
  return {.size_bytes = (kKeyedGenerationCount - 1) * kGenerationBytes, .tree_root = {root_byte}};
}

TEST(GenerationKeysTest, EachSelectionHasExactlyTheKeysOfItsGenerations) {
  const GenerationKeys all_keys = GenerationKeys::derive_keys(make_keyed_content(), {2});
  const GenerationKeyFile file(make_keyed_content(), {{3}});
  std::set<Digest> distinct_keys;
  for (unsigned mask = 0; mask < 1U << kKeyedGenerationCount; ++mask) {
    GenerationSet generations;
    for (GenerationIndex index = 0; index < kKeyedGenerationCount; ++index) {
      if ((mask >> index & 1) != 0) generations.add_range({index, index + 1});
    }
    const Bytes bytes = file.seal_keys(all_keys.select_keys(generations));
    ASSERT_LE(bytes.size(), file.get_max_size());
    const GenerationKeys keys = file.open_keys(bytes).value();
    ASSERT_EQ(keys.list_generations(), generations);
    for (GenerationIndex index = 0; index <= kKeyedGenerationCount; ++index) {
      ASSERT_EQ(keys.find_key(index), generations.contains(index) ? all_keys.find_key(index) : std::nullopt);
      distinct_keys.insert(all_keys.find_key(index).value().bytes);
    }
  }
  EXPECT_EQ(distinct_keys.size(), kKeyedGenerationCount + 1);
}

TEST(GenerationKeysTest, FileNeedsTheKeyOfItsPrefixAndTheHashesOfItsContent) {
  const GenerationKeyFile file(make_keyed_content(), {{3}});
  const Bytes bytes = file.seal_keys(GenerationKeys::derive_keys(make_keyed_content(), {2}));
  for (const GenerationKeyFile& other :
       {GenerationKeyFile(make_keyed_content(), {{4}}), GenerationKeyFile(make_keyed_content(5), {{3}})}) {
    EXPECT_NE(other.get_path(), file.get_path());
    EXPECT_FALSE(other.open_keys(bytes));
  }
}

TEST(GenerationKeysTest, ListsThePrefixesFromTheRestrictionToTheName) {
  using testing::ElementsAre;
  EXPECT_THAT(list_token_prefixes("/paid", "/paid/a/1"), ElementsAre("/paid", "/paid/a", "/paid/a/1"));
  EXPECT_THAT(list_token_prefixes("/", "/a/1"), ElementsAre("/", "/a", "/a/1"));
  EXPECT_THAT(list_token_prefixes("/paid", "/paid"), ElementsAre("/paid"));
}

}  // namespace
}  // namespace rankcast
