// Repairs without a peer, and damage that the page cache hides.
#include "content/layout.hpp"
#include "store/store_paths.hpp"
#include "tables/content_store.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

class RepairTest : public testing::Test {
 protected:
  explicit RepairTest(size_t size_bytes = (6 * kGenerationBytes) - 100) : content(make_content(size_bytes)) {}

  SimulatedFileSystem& get_disk(size_t index) { return cluster.get_origin(index).disk; }

  bool is_device_intact(size_t index) {
    return get_disk(index).read_file(payload_path, OpenMode::kReadUncached) == content &&
           get_disk(index).read_file(pages_path, OpenMode::kReadUncached) == pages;
  }

  bool is_reported_repaired(size_t index) const {
    return cluster.get_metric(index, "rankcast_origin_repairs_total") > 0;
  }

  /// Cuts the origin's power as soon as it reports a repair.
  void expect_durable_repair(size_t index, Duration timeout = 10s) {
    ASSERT_TRUE(cluster.wait_until([&] { return is_reported_repaired(index); }, timeout));
    expect_durable_copy(index);
  }

  void expect_durable_copy(size_t index) {
    cluster.stop_origin(index);
    get_disk(index).cut_power();
    EXPECT_TRUE(is_device_intact(index));
  }

  OriginCluster cluster{2};
  Bytes content;
  Manifest manifest = cluster.publish_content(content, {0, 1}).value();
  std::filesystem::path payload_path = get_payload_path(kStoreDirectory, manifest.content_id);
  std::filesystem::path pages_path = get_hash_pages_path(kStoreDirectory, manifest.content_id);
  Bytes pages = get_disk(0).read_file(pages_path).value();
};

TEST_F(RepairTest, OnlyHolderRebuildsADamagedATruncatedAndAMissingPage) {
  cluster.stop_origin(1);
  const auto expect_rebuild = [&] {
    cluster.restart_origin(0);
    EXPECT_TRUE(cluster.serves_content({0}, content));
    expect_durable_repair(0);
  };
  cluster.corrupt_file(0, pages_path, 40);
  expect_rebuild();
  ASSERT_TRUE(get_disk(0).write_file(pages_path, ByteSpan(pages).first(50)));
  expect_rebuild();
  ASSERT_TRUE(get_disk(0).remove_file(pages_path));
  expect_rebuild();
}

TEST_F(RepairTest, OnlyHolderWithADamagedPageAndGenerationServesTheOtherGenerations) {
  cluster.stop_origin(1);
  cluster.corrupt_file(0, pages_path, 4 * kDigestBytes);
  cluster.corrupt_file(0, payload_path, kGenerationBytes);
  cluster.restart_origin(0);
  EXPECT_THAT(cluster.fetch_content({0}), has_error(ErrorCode::kUnavailable, ""));
  // Only verified reads enter the cache: the page and 5 of 6 data generations.
  EXPECT_EQ(cluster.get_metric(0, "rankcast_origin_cache_bytes"),
            (5 * get_generation_footprint(kGenerationBytes)) + get_generation_footprint(6 * kDigestBytes));
  EXPECT_FALSE(is_reported_repaired(0));
}

TEST_F(RepairTest, TwoHoldersWithDamagedPagesAndDataCompleteAFetch) {
  for (const size_t index : {0, 1}) {
    cluster.corrupt_file(index, pages_path, (2 + index) * kDigestBytes);
    cluster.corrupt_file(index, payload_path, index * kGenerationBytes);
    cluster.restart_origin(index);
  }
  EXPECT_TRUE(cluster.serves_content({0, 1}, content));
  cluster.get_network().run_for(10s);
  for (const size_t index : {0, 1}) expect_durable_repair(index);
}

TEST_F(RepairTest, HoldersWithoutPagesAndWithDifferentDamagedGenerationsRepairEachOther) {
  for (const size_t index : {0, 1}) {
    cluster.corrupt_file(index, payload_path, (1 + (3 * index)) * kGenerationBytes);
    ASSERT_TRUE(get_disk(index).remove_file(pages_path));
    cluster.restart_origin(index);
  }
  EXPECT_TRUE(cluster.serves_content({0, 1}, content));
  ASSERT_TRUE(cluster.wait_until([&] { return is_reported_repaired(0) && is_reported_repaired(1); }));
  for (const size_t index : {0, 1}) expect_durable_copy(index);
}

TEST_F(RepairTest, HolderOfTheOnlyPageEndsItsWithdrawal) {
  for (const size_t index : {0, 1}) {
    cluster.corrupt_file(index, payload_path, index * kGenerationBytes);
    cluster.restart_origin(index);
  }
  ASSERT_TRUE(get_disk(1).remove_file(pages_path));
  cluster.get_network().run_for(5s);
  EXPECT_TRUE(cluster.serves_content({0}, content));
  cluster.get_network().run_for(10s);
  for (const size_t index : {0, 1}) expect_durable_repair(index);
}

TEST_F(RepairTest, ScrubFindsBitRotBeneathThePageCacheAndRestoresItFromThere) {
  cluster.stop_origin(1);
  get_disk(0).flip_bit(payload_path, content.size() - 1, DiskLayer::kDevice);
  get_disk(0).flip_bit(pages_path, pages.size() - 1, DiskLayer::kDevice);
  expect_durable_repair(0, 11min);
}

TEST_F(RepairTest, CorruptPageCacheDoesNotHideAnIntactDevice) {
  cluster.stop_origin(1);
  get_disk(0).flip_bit(payload_path, 0, DiskLayer::kPageCache);
  EXPECT_TRUE(cluster.serves_content({0}, content));
}

TEST_F(RepairTest, OnlyHolderRepeatsARepairThatReadErrorsStalled) {
  cluster.stop_origin(1);
  cluster.corrupt_file(0, pages_path, 0);
  cluster.restart_origin(0);
  get_disk(0).set_fault_injector([&](DiskOperation operation, const std::filesystem::path& path) {
    return operation == DiskOperation::kRead && path == payload_path ? DiskFault::kIoError : DiskFault::kNone;
  });
  EXPECT_FALSE(cluster.fetch_content({0}));
  get_disk(0).set_fault_injector({});
  expect_durable_repair(0, 6min);
}

class RandomDamageTest : public RepairTest, public testing::WithParamInterface<int> {};

TEST_P(RandomDamageTest, FetchCompletesIfEachGenerationHasAnIntactCopy) {
  Random random(GetParam());
  for (size_t generation_index = 0; generation_index < 6; ++generation_index) {
    const size_t origin_index = random.sample_below(2);
    if (random.sample_below(3) > 0)
      cluster.corrupt_file(origin_index, payload_path, generation_index * kGenerationBytes);
    if (random.sample_below(3) == 0)
      cluster.corrupt_file(1 - origin_index, pages_path, generation_index * kDigestBytes);
  }
  if (random.sample_below(2) == 0) {
    ASSERT_TRUE(get_disk(random.sample_below(2)).remove_file(pages_path));
  }
  for (const size_t index : {0, 1}) {
    // Each restart draws a new seed for the origin's withdrawal backoff.
    for (size_t restart_count = 1 + random.sample_below(8); restart_count > 0; --restart_count)
      cluster.restart_origin(index);
  }
  EXPECT_TRUE(cluster.serves_content({0, 1}, content));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomDamageTest, testing::Range(0, 12));

class MultiLevelRepairTest : public RepairTest {
 protected:
  MultiLevelRepairTest() : RepairTest((kHashesPerPage * kGenerationBytes) + 1) {}
};

TEST_F(MultiLevelRepairTest, OnlyHolderRebuildsTheWholeTree) {
  cluster.stop_origin(1);
  ASSERT_TRUE(get_disk(0).remove_file(pages_path));
  cluster.restart_origin(0);
  expect_durable_repair(0, 11min);
}

/// The parameters are the operation that fails on origin 0, the extension of its file, and whether the
/// process is killed at the first failure.
class FailedWriteTest : public RepairTest,
                        public testing::WithParamInterface<std::tuple<DiskOperation, std::string, bool>> {
 protected:
  void start_failures() {
    get_disk(0).set_fault_injector([this](DiskOperation operation, const std::filesystem::path& path) {
      if (is_halted) return DiskFault::kIoError;
      if (operation != std::get<0>(GetParam()) || path != failing_path) return DiskFault::kNone;
      is_halted = failure_count++ == 0 && std::get<2>(GetParam());
      return DiskFault::kWritebackError;
    });
  }

  void wait_until_failed() {
    ASSERT_TRUE(cluster.wait_until([&] { return failure_count > 0; }, 11min));
    if (!is_halted) return;
    cluster.stop_origin(0);
    is_halted = false;
    cluster.restart_origin(0);
  }

  std::filesystem::path failing_path =
      std::filesystem::path(payload_path).replace_extension(std::get<1>(GetParam()));
  size_t failure_count = 0;
  bool is_halted = false;  ///< A halted process changes no file, so it cannot remove a failed upload.
};

TEST_P(FailedWriteTest, RepairIsReportedOnlyOnceItIsDurable) {
  if (failing_path == pages_path) cluster.stop_origin(1);
  cluster.corrupt_file(0, failing_path, 0);
  cluster.restart_origin(0);
  start_failures();
  wait_until_failed();
  EXPECT_FALSE(cluster.wait_until([&] { return is_reported_repaired(0); }, 5s));
  EXPECT_EQ(cluster.get_metric(0, "rankcast_store_damaged_contents"), 1);
  get_disk(0).set_fault_injector({});
  expect_durable_repair(0);
  cluster.restart_origin(0);
  cluster.get_network().run_for(10s);
  EXPECT_FALSE(get_disk(0).read_file(get_damage_marker_path(kStoreDirectory, manifest.content_id)));
}

TEST_P(FailedWriteTest, ReplicationIsAnnouncedOnlyOnceItIsDurable) {
  cluster.stop_origin(0);
  get_disk(0) = {};
  cluster.restart_origin(0);
  start_failures();
  wait_until_failed();
  get_disk(0).set_fault_injector({});
  ASSERT_TRUE(cluster.wait_until_held(0, manifest));
  expect_durable_copy(0);
}

TEST_P(FailedWriteTest, ResumedUploadIsConfirmedOnlyOnceItIsDurable) {
  ASSERT_THAT(cluster.unpublish_name({.name = kTestName}, {0, 1}), is_success());
  cluster.get_network().run_for(1s);
  start_failures();
  const TestPublisher& publisher = cluster.start_publisher(cluster.add_publisher(content, {0, 1}));
  wait_until_failed();
  cluster.get_network().stop_node(publisher.host);
  cluster.get_network().run_for(1s);
  get_disk(0).set_fault_injector({});
  ASSERT_THAT(cluster.publish_content(content, {0, 1}), is_success());
  expect_durable_copy(0);
}

std::string format_failure_name(const testing::TestParamInfo<FailedWriteTest::ParamType>& test) {
  const auto& [operation, extension, is_killed] = test.param;
  return fmt::format("{}_{}{}", operation == DiskOperation::kWrite ? "write" : "sync", extension.substr(1),
                     is_killed ? "_killed" : "");
}

INSTANTIATE_TEST_SUITE_P(EveryFile, FailedWriteTest,
                         testing::Combine(testing::Values(DiskOperation::kWrite, DiskOperation::kSyncData),
                                          testing::Values(".data", ".hashes"), testing::Bool()),
                         format_failure_name);

}  // namespace
}  // namespace rankcast::testbed
