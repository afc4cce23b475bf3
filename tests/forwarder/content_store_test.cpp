#include "tables/content_store.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace rankcast {
namespace {

class ContentStoreTest : public testing::Test {
 public:
  /// Returns nullptr if all memory is pinned.
  GenerationPointer insert_generation(GenerationIndex index) {
    if (!store.reserve_memory(footprint_bytes)) return nullptr;
    return store.insert_generation({.index = index},
                                   Generation::allocate(kGenerationBytes, PayloadMode::kOmitted));
  }

  uint64_t footprint_bytes = get_generation_footprint(kGenerationBytes);
  ContentStore store{3 * footprint_bytes, 2, 1};
};

TEST_F(ContentStoreTest, PinnedGenerationsCountUntilReleased) {
  std::vector<GenerationPointer> pinned{insert_generation(0), insert_generation(1), insert_generation(2)};
  EXPECT_FALSE(insert_generation(3));
  store.remove_contents({ContentId{}});
  EXPECT_FALSE(store.find_generation(0, {.index = 1}));
  EXPECT_FALSE(insert_generation(3));
  pinned.clear();
  EXPECT_EQ(store.get_budget().get_used_bytes(), 0);
}

TEST_F(ContentStoreTest, EvictsGenerationThatReaderReachesLast) {
  for (const GenerationIndex index : {110, 900, 50}) insert_generation(index);
  store.get_readers().record_request(TimePoint{1s}, {.index = 100});
  insert_generation(101);
  EXPECT_FALSE(store.find_generation(0, {.index = 50}));
  insert_generation(102);
  EXPECT_FALSE(store.find_generation(0, {.index = 900}));
  EXPECT_TRUE(store.find_generation(0, {.index = 110}));
}

TEST_F(ContentStoreTest, KeepsFewLongRunsOfASequentialRead) {
  store.set_capacity(1024 * footprint_bytes);
  for (GenerationIndex index = 0; index < 3000; ++index) insert_generation(index);
  EXPECT_LE(store.get_generations({}).get_ranges().size(), 8);
}

TEST_F(ContentStoreTest, EvictsTheOnlyReplicaAmongManyOwnedGenerations) {
  constexpr GenerationIndex kOwnedCount = 200;
  store.set_capacity((kOwnedCount + 1) * footprint_bytes);
  store.set_retention_classifier([](const GenerationKey& key) {
    return key.index < kOwnedCount ? RetentionClass::kOwner : RetentionClass::kReplica;
  });
  for (GenerationIndex index = 0; index < 2 * kOwnedCount; ++index) insert_generation(index);
  for (GenerationIndex index = 0; index < kOwnedCount; ++index)
    EXPECT_TRUE(store.find_generation(0, {.index = index})) << index;
}

TEST_F(ContentStoreTest, EvictsReplicasBeforeTheSuccessorsGenerationsAndThoseBeforeOwnedOnes) {
  store.set_retention_classifier([](const GenerationKey& key) {
    return std::array{RetentionClass::kOwner, RetentionClass::kSuccessor,
                      RetentionClass::kReplica}[key.index % 3];
  });
  for (const GenerationIndex index : {0, 1, 2, 3}) insert_generation(index);
  EXPECT_FALSE(store.has_generation({.index = 2}));
  EXPECT_TRUE(store.has_generation({.index = 1}));
  insert_generation(6);
  EXPECT_FALSE(store.has_generation({.index = 1}));
}

TEST_F(ContentStoreTest, EvictionFollowsAChangeOfOwners) {
  GenerationIndex replica_index = 0;
  store.set_retention_classifier([&](const GenerationKey& key) {
    return key.index == replica_index ? RetentionClass::kReplica : RetentionClass::kOwner;
  });
  for (const GenerationIndex index : {0, 1, 2}) insert_generation(index);
  replica_index = 2;
  insert_generation(3);
  EXPECT_TRUE(store.find_generation(0, {.index = 0}));
  EXPECT_FALSE(store.find_generation(0, {.index = 2}));
}

TEST_F(ContentStoreTest, FormerOwnerKeepsWhatNoRouterHasRequestedSinceTheChange) {
  constexpr GenerationIndex kCachedCount = 8;
  store.set_capacity(kCachedCount * footprint_bytes);
  GenerationIndex first_owned_index = 0;
  store.set_retention_classifier([&](const GenerationKey& key) {
    return key.index < first_owned_index ? RetentionClass::kSuccessor : RetentionClass::kOwner;
  });
  for (GenerationIndex index = 0; index < kCachedCount; ++index) insert_generation(index);
  first_owned_index = kCachedCount;
  for (const GenerationIndex index : {10, 11}) insert_generation(index);
  std::vector<GenerationKey> keys;
  for (GenerationIndex index = 0; index < kCachedCount; ++index) {
    if (store.has_generation({.index = index})) keys.push_back({.index = index});
  }
  ASSERT_EQ(keys.size(), 6);
  for (size_t index = 0; index < keys.size(); ++index)
    EXPECT_TRUE(store.find_generation(0, keys[index], index < 3 ? Role::kClient : Role::kRouter));
  for (const GenerationIndex index : {12, 13, 14}) insert_generation(index);
  for (size_t index = 0; index < keys.size(); ++index)
    EXPECT_EQ(store.has_generation(keys[index]), index < 3);
}

TEST_F(ContentStoreTest, ReaderThreadRunsConcurrentlyWithEviction) {
  const std::jthread reader([&](const std::stop_token& stop_token) {
    for (GenerationIndex index = 0; !stop_token.stop_requested(); ++index) {
      const GenerationPointer generation = store.find_generation(1, {.index = index % 8});
      EXPECT_TRUE(!generation || generation->get_size() == kGenerationBytes);
    }
  });
  for (GenerationIndex index = 0; index < 5000; ++index) ASSERT_TRUE(insert_generation(index % 8));
}

TEST(ReaderTrackerTest, FindsNearestRecentReaderOfSameContent) {
  ReaderTracker readers;
  readers.record_request(TimePoint{1s}, {.index = 10});
  readers.record_request(TimePoint{1s}, {.index = 70});
  EXPECT_EQ(readers.find_reader_distance({.index = 70}), 60);
  EXPECT_EQ(readers.find_reader_distance({.index = 71}), 1);
  EXPECT_EQ(readers.find_reader_distance({.index = 10}), std::nullopt);
  EXPECT_EQ(readers.find_reader_distance({.content_id = {{0, 0, 1}}, .index = 71}), std::nullopt);
  for (GenerationIndex index = 11; index <= 40; ++index)
    readers.record_request(TimePoint{1s}, {.index = index});
  EXPECT_EQ(readers.find_reader_distance({.index = 39}), std::nullopt);
  EXPECT_EQ(readers.find_reader_distance({.index = 45}), 5);
  readers.record_request(TimePoint{3s}, {.index = 500});
  EXPECT_EQ(readers.find_reader_distance({.index = 71}), std::nullopt);
}

TEST_F(ContentStoreTest, LargeContentIsAbsentAtOnceAndFreedInBatches) {
  constexpr GenerationIndex kCount = 3000;
  const GenerationKey other_key{ContentId{{1}}, 0};
  store.set_capacity((kCount + 1) * footprint_bytes);
  store.insert_generation(other_key, Generation::allocate(kGenerationBytes, PayloadMode::kOmitted));
  for (GenerationIndex index = 0; index < kCount; ++index) ASSERT_TRUE(insert_generation(index));

  store.remove_contents({ContentId{}});
  EXPECT_GT(store.get_generation_count(), kCount / 2);
  EXPECT_FALSE(store.has_content({}));
  EXPECT_TRUE(insert_generation(kCount));
  for (GenerationIndex index = 0; index <= kCount; ++index) {
    EXPECT_FALSE(store.find_generation(1, {.index = index}));
    EXPECT_FALSE(store.has_generation({.index = index}));
  }
  while (store.remove_withdrawn_generations()) EXPECT_TRUE(store.has_generation(other_key));
  EXPECT_EQ(store.get_generation_count(), 1);
  insert_generation(0);
  EXPECT_TRUE(store.find_generation(1, {.index = 0}));
}

}  // namespace
}  // namespace rankcast
