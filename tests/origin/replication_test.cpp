// Replication, and the detection and repair of damage.
#include "store/record.hpp"
#include "store/store_paths.hpp"
#include "testbed/import/store_import.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

class ReplicationTest : public testing::Test {
 protected:
  bool wait_until_repaired(size_t index) {
    return cluster.wait_until([&] { return cluster.get_metric(index, "rankcast_origin_repairs_total") > 0; },
                              20min) &&
           cluster.get_origin(index).disk.read_file(payload_path) == content;
  }

  OriginCluster cluster{2};
  Bytes content = make_content(6 * kGenerationBytes);
  Manifest manifest = cluster.publish_content(content, {0, 1}).value();
  std::filesystem::path payload_path = get_payload_path(kStoreDirectory, manifest.content_id);
  std::string record_file_name = get_record_file_name(UploadRecord{manifest});
  std::array<std::filesystem::path, 2> record_paths = {
      get_record_directory(kStoreDirectory) / record_file_name,
      get_mirror_directory(kStoreDirectory) / record_file_name};
};

TEST_F(ReplicationTest, EmptyDiskCatchesUpDurably) {
  cluster.stop_origin(1);
  cluster.get_origin(1).disk = {};
  cluster.restart_origin(1);
  ASSERT_TRUE(cluster.wait_until_held(1, manifest));
  cluster.stop_origin(0);
  cluster.get_origin(1).disk.cut_power();
  cluster.restart_origin(1);
  EXPECT_TRUE(cluster.serves_content({1}, content));
}

TEST_F(ReplicationTest, OldDiskCatchesUpWithMoreNamesThanJobSlots) {
  SimulatedFileSystem backup;
  backup.copy_from(cluster.get_origin(1).disk);
  std::vector<Manifest> manifests(30);
  for (size_t index = 0; index < manifests.size(); ++index) {
    manifests[index] =
        cluster.publish_content(make_content(index * 1000, index), {0, 1}, fmt::format("/n/{}", index))
            .value();
  }
  cluster.stop_origin(1);
  cluster.get_origin(1).disk.copy_from(backup);
  cluster.restart_origin(1);
  for (const Manifest& later : manifests) EXPECT_TRUE(cluster.wait_until_held(1, later, 5s)) << later.name;
}

TEST_F(ReplicationTest, CopiesALargeCatalog) {
  std::vector<ImportRequest> requests(1000);
  for (size_t index = 0; index < requests.size(); ++index) {
    requests[index] = {fmt::format("/n/{}", index), 1, index,
                       [](uint64_t /*offset*/, MutableByteSpan bytes) { std::ranges::fill(bytes, 1); }};
  }
  cluster.stop_origin(0);
  const ImportTarget target{&cluster.get_origin(0).disk, kStoreDirectory};
  const auto manifests = import_contents(requests, {&target, 1}, kTestPrivateKey).value();
  cluster.restart_origin(0);
  for (const Manifest& imported : manifests) {
    if (cluster.get_origin(1).node->holds_content(imported.content_id)) continue;
    ASSERT_TRUE(cluster.wait_until_held(1, imported));
  }
}

TEST_F(ReplicationTest, ContinuesOnceAFullDiskHasSpace) {
  cluster.stop_origin(1);
  SimulatedFileSystem& disk = cluster.get_origin(1).disk = {};
  disk.set_capacity(content.size() / 2);
  cluster.restart_origin(1);
  EXPECT_FALSE(cluster.wait_until_held(1, manifest, 60s));
  EXPECT_THAT(cluster.get_metric(1, "rankcast_origin_replication_failures_total"),
              testing::AllOf(testing::Ge(2), testing::Le(7)));
  disk.set_capacity(std::nullopt);
  EXPECT_TRUE(cluster.wait_until_held(1, manifest, 5min));
}

TEST_F(ReplicationTest, NamePrefixesLimitPublishingAndReplication) {
  cluster.stop_origin(1);
  cluster.get_origin(1).disk = {};
  cluster.get_origin(1).options.name_prefixes = {"/studio/gam", "/tools"};
  cluster.restart_origin(1);
  EXPECT_THAT(cluster.publish_content(content, {0, 1}), has_error(ErrorCode::kUnavailable, "--prefix"));
  EXPECT_FALSE(cluster.wait_until_held(1, manifest, 10s));
  EXPECT_THAT(cluster.publish_content(Bytes(5), {0, 1}, "/tools/editor"), is_success());
}

TEST_F(ReplicationTest, BitRotFoundByAReadIsRepairedWhileTheFetchCompletes) {
  cluster.corrupt_file(0, payload_path, 3 * kGenerationBytes);
  EXPECT_TRUE(cluster.serves_content({0}, content));
  EXPECT_TRUE(wait_until_repaired(0));
  EXPECT_LE(cluster.get_metric(1, "rankcast_origin_requests_total", "disk_read"), 2);
}

TEST_F(ReplicationTest, ScrubFindsBitRotWithoutAnyFetch) {
  cluster.corrupt_file(0, payload_path, content.size() - 1);
  ASSERT_TRUE(wait_until_repaired(0));
  cluster.stop_origin(1);
  cluster.get_origin(0).disk.cut_power();
  cluster.restart_origin(0);
  EXPECT_TRUE(cluster.serves_content({0}, content));
}

TEST_F(ReplicationTest, ScrubKeepsToItsRate) {
  cluster.get_origin(0).options.scrub = {.interval = 1ms, .bytes_per_second = 1'000'000};
  cluster.restart_origin(0);
  cluster.get_network().run_for(20s);
  EXPECT_NEAR(cluster.get_metric(0, "rankcast_origin_scrubbed_bytes_total"), 20e6, 2e6);
}

TEST_F(ReplicationTest, TwoHoldersWithDifferentDamageRepairEachOther) {
  cluster.corrupt_file(0, payload_path, 0);
  cluster.corrupt_file(1, payload_path, kGenerationBytes);
  for (const size_t index : {0, 1}) {
    cluster.get_origin(index).options.scrub.interval = 2s;
    cluster.restart_origin(index);
  }
  cluster.get_network().run_for(10s);
  for (const size_t index : {0, 1})
    EXPECT_TRUE(cluster.get_origin(index).disk.read_file(payload_path) == content);
}

TEST_F(ReplicationTest, DamagedHashPageIsRepairedWithoutFetchingData) {
  cluster.corrupt_file(0, get_hash_pages_path(kStoreDirectory, manifest.content_id), 40);
  cluster.restart_origin(0);
  EXPECT_TRUE(cluster.serves_content({0}, content));
  EXPECT_LE(cluster.get_metric(1, "rankcast_origin_requests_total", "disk_read"), 1);
  EXPECT_LE(cluster.get_metric(0, "rankcast_slices_received_total"), 1);
}

TEST_F(ReplicationTest, DeletedPayloadFileIsRestored) {
  ASSERT_TRUE(cluster.get_origin(0).disk.remove_file(payload_path));
  EXPECT_TRUE(cluster.serves_content({0}, content));
  EXPECT_TRUE(wait_until_repaired(0));
}

TEST_F(ReplicationTest, RecordWithTwoDamagedCopiesIsRestoredWithoutFetchingData) {
  for (const auto& path : record_paths) cluster.corrupt_file(0, path, 50);
  cluster.restart_origin(0);
  EXPECT_EQ(cluster.get_metric(0, "rankcast_store_unreadable_records"), 1);
  EXPECT_TRUE(cluster.wait_until_held(0, manifest));
  EXPECT_EQ(cluster.get_metric(1, "rankcast_origin_requests_total", "disk_read"), 0);
  EXPECT_EQ(cluster.get_metric(0, "rankcast_store_unreadable_records"), 0);
}

TEST_F(ReplicationTest, RecordWithTwoDamagedCopiesIsRecoveredFromARouter) {
  const HostId router_host = cluster.add_host({0});
  const auto router = cluster.start_router(router_host, {0}, make_trust_store());
  cluster.get_network().run_for(1s);
  cluster.stop_origin(1);
  for (const auto& path : record_paths) cluster.corrupt_file(0, path, 50);
  cluster.restart_origin(0);
  cluster.wipe_origin(1);
  EXPECT_THAT(cluster.recover_history({0, 1}), is_success());
  EXPECT_TRUE(cluster.serves_content({0}, content));
  cluster.get_network().stop_node(router_host);
}

TEST_F(ReplicationTest, RestartAndScrubRewriteADamagedCopyOfARecordWithoutAPeer) {
  cluster.stop_origin(1);
  for (const auto& path : record_paths) {
    cluster.corrupt_file(0, path, 50);
    cluster.restart_origin(0);
    EXPECT_TRUE(cluster.serves_content({0}, content));
  }
  for (const auto& path : record_paths) cluster.get_origin(0).disk.flip_bit(path, 50, DiskLayer::kDevice);
  cluster.get_network().run_for(11min);
  cluster.get_origin(0).disk.cut_power();
  cluster.restart_origin(0);
  EXPECT_TRUE(cluster.serves_content({0}, content));
}

TEST_F(ReplicationTest, OnlyHolderWithDamageFailsExplicitlyAndIsRepairedWhenAPeerReturns) {
  cluster.stop_origin(1);
  cluster.corrupt_file(0, payload_path, 0);
  EXPECT_THAT(cluster.fetch_content({0}), has_error(ErrorCode::kUnavailable, ""));
  cluster.get_network().run_for(2min);
  EXPECT_EQ(cluster.get_metric(0, "rankcast_store_damaged_contents"), 1);
  cluster.restart_origin(1);
  EXPECT_TRUE(cluster.serves_content({0}, content));
  EXPECT_EQ(cluster.get_metric(0, "rankcast_store_damaged_contents"), 0);
}

TEST_F(ReplicationTest, RepublishRepairsDamageThatAllHoldersShare) {
  for (const size_t index : {0, 1}) cluster.corrupt_file(index, payload_path, 0);
  ASSERT_THAT(cluster.publish_content(content, {0, 1}), is_success());
  for (const size_t index : {0, 1})
    EXPECT_TRUE(cluster.get_origin(index).disk.read_file(payload_path) == content);
}

TEST_F(ReplicationTest, ContentOfARemovedKeyIsServedAgainAfterARepublishWithTheNewKey) {
  constexpr PrivateKey kNewKey{{7}};
  for (const size_t index : {0, 1}) {
    TestOrigin& origin = cluster.get_origin(index);
    origin.options.trust_store = make_trust_store(kNewKey);
    origin.node->set_trust_store(origin.options.trust_store);
    EXPECT_FALSE(origin.node->holds_content(manifest.content_id));
  }
  TestPublisher& publisher = cluster.add_publisher(content, {0, 1});
  publisher.options.private_key = kNewKey;
  ASSERT_THAT(cluster.finish_publish(publisher), is_success());
  EXPECT_LT(publisher.node->get_progress().origins[0].sent_bytes, 10'000);
  cluster.restart_origin(0);
  EXPECT_TRUE(cluster.serves_content({0}, content));
}

}  // namespace
}  // namespace rankcast::testbed
