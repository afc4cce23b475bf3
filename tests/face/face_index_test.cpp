#include "face/face_index.hpp"

#include <gmock/gmock.h>

#include <memory>
#include <set>

namespace rankcast {
namespace {

// With few keys, most probe sequences wrap around the end of the table.
TEST(FaceIndexTest, AgreesWithASet) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    Random random(seed);
    std::vector<uint64_t> keys(seed);
    std::ranges::generate(keys, std::ref(random));
    keys.push_back(0);
    FaceIndex<uint64_t, std::unique_ptr<uint64_t>> index(seed);
    std::set<uint64_t> expected_keys;
    for (int step = 0; step < 500; ++step) {
      const uint64_t key = keys[random.sample_below(keys.size())];
      const bool is_new = expected_keys.insert(key).second;
      ASSERT_EQ(index.add_entry(key, std::make_unique<uint64_t>(key)), is_new);
      if (is_new) continue;
      ASSERT_EQ(*index.remove_entry(key), key);
      ASSERT_EQ(index.find_pointer(key), nullptr);
      expected_keys.erase(key);
    }
    EXPECT_EQ(index.get_size(), expected_keys.size());
    EXPECT_THAT(index.list_keys(), testing::UnorderedElementsAreArray(expected_keys));
  }
}

}  // namespace
}  // namespace rankcast
