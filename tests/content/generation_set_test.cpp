#include "content/generation_set.hpp"

#include <gtest/gtest.h>

#include <set>

#include "base/random.hpp"

namespace rankcast {
namespace {

TEST(GenerationSetTest, RemovalsAndSetOperationsMatchTheirDefinitions) {
  constexpr GenerationIndex kCount = 40;
  Random random(2);
  for (int round = 0; round < 200; ++round) {
    std::array<GenerationSet, 2> sets{GenerationSet{{0, kCount}}, GenerationSet{{0, kCount}}};
    std::array<std::set<GenerationIndex>, 2> removed;
    for (int step = 0; step < round; ++step) {
      const auto index = static_cast<GenerationIndex>(random.sample_below(kCount));
      sets[step % 2].remove_index(index);
      removed[step % 2].insert(index);
    }
    GenerationSet difference;
    GenerationSet intersection;
    std::optional<GenerationIndex> next_member;
    for (GenerationIndex index = kCount; index-- > 0;) {
      if (!removed[0].contains(index)) {
        (removed[1].contains(index) ? difference : intersection).add_range({index, index + 1});
        next_member = index;
      }
      EXPECT_EQ(sets[0].find_next_member(index), next_member);
    }
    EXPECT_EQ(sets[0].subtract_set(sets[1]), difference);
    EXPECT_EQ(sets[0].intersect_set(sets[1]), intersection);
  }
}

TEST(GenerationSetTest, MatchesASetOfIndexesAndSurvivesItsEncoding) {
  Random random(1);
  GenerationSet generations;
  std::set<GenerationIndex> expected;
  for (int step = 0; step < 200; ++step) {
    const auto begin = static_cast<GenerationIndex>(random.sample_below(290));
    const GenerationRange range{begin, begin + static_cast<GenerationIndex>(random.sample_below(6))};
    const size_t previous_count = expected.size();
    for (GenerationIndex index = range.begin; index < range.end; ++index) expected.insert(index);
    EXPECT_EQ(generations.contains_set({range}), expected.size() == previous_count);
    generations.add_range(range);
    EXPECT_TRUE(std::ranges::equal(generations.list_indexes({0, 300}), expected));

    Bytes bytes;
    ByteWriter writer(bytes);
    write_generation_set(writer, generations);
    ByteReader reader(bytes);
    EXPECT_EQ(read_generation_set(reader, 300), generations);
    EXPECT_TRUE(reader.is_complete());
  }
  EXPECT_FALSE(generations.contains(UINT32_MAX));
}

TEST(GenerationSetTest, RefusesEmptyAdjacentAndOversizedRanges) {
  for (const Bytes& bytes :
       {Bytes{1, 3, 0}, Bytes{2, 0, 1, 0, 1}, Bytes{1, 5, 6}, Bytes{1, 11, 1}, Bytes{2, 0, 1}}) {
    ByteReader reader(bytes);
    read_generation_set(reader, 10);
    EXPECT_FALSE(reader.is_valid());
  }
}

}  // namespace
}  // namespace rankcast
