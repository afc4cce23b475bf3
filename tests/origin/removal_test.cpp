// Unpublish and purge.
#include "store/record.hpp"
#include "store/store_paths.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

class RemovalTest : public testing::Test {
 protected:
  bool has_payload(size_t index) { return cluster.get_stored_bytes(index) >= content.size() / 2; }

  OriginCluster cluster{3};
  Bytes content = make_content(600'000);
  Manifest manifest = cluster.publish_content(content, {0, 1, 2}).value();
};

TEST_F(RemovalTest, UnpublishFreesAllDisksAndTheName) {
  ASSERT_TRUE(cluster.serves_content({0}, content));
  ASSERT_THAT(cluster.unpublish_name({kTestName}, {0, 1}), is_success());
  EXPECT_FALSE(has_payload(0));
  EXPECT_TRUE(cluster.wait_until([&] { return !has_payload(2); }));
  EXPECT_THAT(cluster.fetch_content({0, 1, 2}), has_error(ErrorCode::kNotFound, ""));
  EXPECT_THAT(cluster.unpublish_name({kTestName}, {0, 1}), is_success());

  const Bytes replacement = make_content(1000, 2);
  ASSERT_THAT(cluster.publish_content(replacement, {0, 1}), is_success());
  cluster.restart_origin(0);
  EXPECT_TRUE(cluster.serves_content({0}, replacement));
}

TEST_F(RemovalTest, ReturningOriginCannotUndoAnUnpublishEvenAfterAPowerLoss) {
  cluster.stop_origin(2);
  ASSERT_THAT(cluster.unpublish_name({kTestName}, {0, 1, 2}), is_success());
  for (const size_t index : {0, 1, 2}) {
    cluster.get_origin(index).disk.cut_power();
    cluster.restart_origin(index);
  }
  EXPECT_FALSE(cluster.wait_until_held(0, manifest, 10s));
  for (const size_t index : {0, 1, 2}) EXPECT_FALSE(has_payload(index));
  EXPECT_THAT(cluster.fetch_content({0, 1, 2}), has_error(ErrorCode::kNotFound, ""));
}

TEST_F(RemovalTest, OriginThatMissedAnUnpublishAndARepublishHoldsTheContentAgain) {
  cluster.stop_origin(2);
  ASSERT_THAT(cluster.unpublish_name({kTestName}, {0, 1}), is_success());
  ASSERT_THAT(cluster.publish_content(content, {0, 1}), is_success());
  cluster.restart_origin(2);
  cluster.get_network().run_for(10s);
  cluster.isolate_origins();
  EXPECT_TRUE(cluster.serves_content({2}, content));
}

TEST_F(RemovalTest, UnpublishKeepsContentThatAnotherNameUses) {
  ASSERT_THAT(cluster.publish_content(content, {0, 1}, "/other"), is_success());
  ASSERT_THAT(cluster.unpublish_name({kTestName}, {0, 1}), is_success());
  cluster.isolate_origins();
  EXPECT_TRUE(cluster.serves_content({0}, content, "/other"));
}

TEST_F(RemovalTest, UnpublishWorksOnAFullDisk) {
  for (const size_t index : {0, 1})
    cluster.get_origin(index).disk.set_capacity(cluster.get_origin(index).disk.get_used_bytes());
  cluster.restart_origin(0);
  ASSERT_THAT(cluster.unpublish_name({kTestName}, {0, 1}), is_success());
  EXPECT_FALSE(has_payload(0));
}

TEST_F(RemovalTest, RefusedUnpublishChangesNothing) {
  EXPECT_THAT(cluster.unpublish_name({kTestName}, {0, 1}, PrivateKey{{9}}),
              has_error(ErrorCode::kUntrusted, ""));
  EXPECT_THAT(cluster.unpublish_name({"/unknown"}, {0, 1}), has_error(ErrorCode::kNotFound, "not published"));
  EXPECT_THAT(cluster.unpublish_name({kTestName, ContentId{}}, {0, 1}),
              has_error(ErrorCode::kNotFound, "not published"));
  EXPECT_TRUE(cluster.serves_content({0}, content));
}

TEST_F(RemovalTest, ManifestFromAClockThatIsAheadCanBeUnpublishedAndReplaced) {
  TestPublisher& publisher = cluster.add_publisher(content, {0, 1}, "/future");
  publisher.options.timestamp += 1h / 1us;
  ASSERT_THAT(cluster.finish_publish(publisher), is_success());
  EXPECT_THAT(cluster.unpublish_name({"/future"}, {0, 1}), is_success());
  EXPECT_THAT(cluster.fetch_content({0, 1, 2}, "/future"), has_error(ErrorCode::kNotFound, ""));
  ASSERT_THAT(cluster.publish_content(Bytes(5), {0, 1}, "/future"), is_success());
  EXPECT_TRUE(cluster.serves_content({0}, Bytes(5), "/future"));
}

TEST_F(RemovalTest, UnpublishWithoutAMajorityChangesNothing) {
  for (const size_t index : {1, 2}) cluster.stop_origin(index);
  EXPECT_THAT(cluster.unpublish_name({kTestName}, {0}),
              has_error(ErrorCode::kUnavailable, "majority of 2 of the 3"));
  EXPECT_TRUE(cluster.serves_content({0}, content));
}

TEST_F(RemovalTest, UnpublishThatFailsAfterItsVoteSaysSoAndIsCompletedByTheNextPublish) {
  for (const size_t index : {0, 1, 2}) cluster.fail_record_writes(index, ".tombstone");
  EXPECT_THAT(cluster.unpublish_name({kTestName}, {0}),
              has_error(ErrorCode::kUnavailable, "may still take effect"));
  for (const size_t index : {0, 1, 2}) {
    cluster.get_origin(index).disk.set_fault_injector({});
    cluster.restart_origin(index);
  }
  ASSERT_THAT(cluster.publish_content(Bytes(5), {0, 1}), is_success());
  EXPECT_TRUE(cluster.serves_content({2}, Bytes(5)));
}

TEST_F(RemovalTest, VoteOfOneOriginProtectsTheCopyOfAnother) {
  cluster.fail_record_writes(1, ".vote");
  EXPECT_THAT(cluster.publish_content(Bytes(5), {0, 1}, "/failed"),
              has_error(ErrorCode::kUnavailable, "may still take effect"));
  cluster.get_origin(1).disk.set_fault_injector({});
  cluster.get_origin(1).disk.cut_power();
  cluster.restart_origin(1);
  cluster.get_network().run_for(1s);
  EXPECT_EQ(cluster.purge_uploads(1).value().upload_count, 0);
}

TEST_F(RemovalTest, FailedPublishCannotTakeEffectAfterAnUnpublishHasFoundNothing) {
  cluster.enable_witnesses();
  cluster.isolate_origins();
  cluster.fail_record_writes(1, ".vote");
  EXPECT_THAT(cluster.publish_content(Bytes(5), {0, 1}, "/failed"),
              has_error(ErrorCode::kUnavailable, "may still take effect"));
  cluster.get_origin(1).disk.set_fault_injector({});
  cluster.restart_origin(1);
  for (int run_index = 0; run_index < 2; ++run_index)
    EXPECT_THAT(cluster.unpublish_name({"/failed"}, {1, 2}),
                has_error(ErrorCode::kNotFound, "not published"));
  EXPECT_THAT(cluster.publish_content(Bytes(6), {0, 1}, "/failed"), is_success());
}

TEST(FailedPublishTest, CannotTakeEffectAfterAnUnpublishHasFoundNothing) {
  // Only publishers connect origin 0 with the others, so the unpublish cannot see its vote.
  OriginCluster cluster(4);
  for (const size_t index : {1, 2, 3}) {
    std::vector<SocketAddress>& peers = cluster.get_origin(index).options.peers;
    ASSERT_TRUE(cluster.wait_until_voting(0) && cluster.wait_until_voting(index));
    peers.erase(peers.begin());
    cluster.get_origin(index).node->set_peers(peers);
  }
  cluster.fail_record_writes(1, ".vote");
  EXPECT_THAT(cluster.publish_content(Bytes(5), {0, 1}, "/failed"),
              has_error(ErrorCode::kUnavailable, "may still take effect"));
  cluster.get_network().run_for(10s);  // The routes through the publisher expire.
  cluster.get_origin(1).disk.set_fault_injector({});
  cluster.restart_origin(1);
  for (int run_index = 0; run_index < 2; ++run_index)
    EXPECT_THAT(cluster.unpublish_name({"/failed"}, {1, 2}),
                has_error(ErrorCode::kNotFound, "not published"));
  EXPECT_THAT(cluster.publish_content(Bytes(6), {0, 1}, "/failed"), is_success());
}

TEST_F(RemovalTest, UnpublishWorksAfterPublishesHaveFailedOnAFullDisk) {
  for (const size_t index : {0, 1, 2})
    cluster.get_origin(index).disk.set_capacity(cluster.get_origin(index).disk.get_used_bytes());
  int alias_count = 0;
  while (cluster.publish_content(content, {0, 1}, fmt::format("/alias/{}", alias_count)))
    ASSERT_LT(++alias_count, 64);
  EXPECT_THAT(cluster.publish_content(content, {0, 1}), has_error(ErrorCode::kUnavailable, "No space left"));
  EXPECT_THAT(cluster.unpublish_name({kTestName}, {0}), is_success());
}

TEST_F(RemovalTest, FullOriginThatHasMissedManyRecordsVotesForTheUnpublishThatFreesIt) {
  cluster.enable_witnesses();
  cluster.get_origin(2).disk.set_capacity(cluster.get_origin(2).disk.get_used_bytes());
  for (int index = 0; index < 40; ++index)
    ASSERT_THAT(cluster.publish_content(Bytes(5), {0, 1}, fmt::format("/new/{}", index)), is_success());
  cluster.restart_origin(2);
  cluster.stop_origin(0);
  ASSERT_THAT(cluster.unpublish_name({kTestName}, {1}), is_success());
  EXPECT_FALSE(cluster.get_origin(2).node->holds_content(manifest.content_id));
}

TEST_F(RemovalTest, UnpublishStaysInEffectWhenItsKeyLeavesTheTrustStore) {
  constexpr PrivateKey kOtherKey{{7}};
  cluster.stop_origin(2);
  TrustStore trust_store = make_trust_store();
  trust_store.add_key(derive_public_key(kOtherKey));
  for (const size_t index : {0, 1}) cluster.get_origin(index).node->set_trust_store(trust_store);
  ASSERT_THAT(cluster.unpublish_name({kTestName}, {0}, kOtherKey), is_success());
  for (const size_t index : {0, 1, 2}) cluster.restart_origin(index);
  EXPECT_THAT(cluster.fetch_content({2}), has_error(ErrorCode::kNotFound, "unpublished"));
  EXPECT_EQ(cluster.purge_uploads(2).value().size_bytes, content.size());
  EXPECT_THAT(cluster.publish_content(Bytes(5), {1, 2}), is_success());
}

TEST_F(RemovalTest, AnyNumberOfUnpublishesThatFreeNothingWorkOnADiskThatStaysFull) {
  constexpr int kNameCount = 80;
  for (int index = 0; index < kNameCount; ++index)
    ASSERT_THAT(cluster.publish_content(Bytes(5), {0, 1, 2}, fmt::format("/alias/{}", index)), is_success());
  for (const size_t index : {0, 1, 2}) {
    SimulatedFileSystem& disk = cluster.get_origin(index).disk;
    disk.set_capacity(disk.get_used_bytes());
    cluster.restart_origin(index);
  }
  for (int index = 0; index < kNameCount; ++index) {
    for (const size_t origin_index : {0, 1, 2})
      cluster.get_origin(origin_index)
          .disk.set_capacity(cluster.get_origin(origin_index).disk.get_used_bytes());
    ASSERT_THAT(cluster.unpublish_name({fmt::format("/alias/{}", index)}, {0}), is_success());
    // A name for stored content needs only records, which must not use up the space for unpublishes.
    if (index < 20) std::ignore = cluster.publish_content(content, {0, 1}, fmt::format("/new/{}", index));
  }
}

TEST_F(RemovalTest, PurgeRemovesOnlyAbandonedUploadsUnderItsPrefix) {
  SimulatedFileSystem& disk = cluster.get_origin(0).disk;
  const uint64_t used_bytes = disk.get_used_bytes();
  cluster.stop_origin(1);
  const Bytes upload = make_content(300'000, 2);
  TestPublisher& publisher = cluster.start_publisher(cluster.add_publisher(upload, {0, 1}, "/failed/upload"));
  cluster.get_network().run_for(3s);
  EXPECT_EQ(cluster.purge_uploads(0).value().upload_count, 0);
  ASSERT_FALSE(cluster.finish_publish(publisher));
  cluster.get_network().run_for(1h);

  EXPECT_EQ(cluster.purge_uploads(0, {.name_prefix = "/studio"}).value().upload_count, 0);
  const PurgeReport dry_run_report = cluster.purge_uploads(0, {.is_dry_run = true}).value();
  EXPECT_EQ(dry_run_report.size_bytes, upload.size());
  EXPECT_EQ(dry_run_report.uploads.at(0).name, "/failed/upload");
  EXPECT_EQ(cluster.purge_uploads(0).value(), dry_run_report);
  EXPECT_EQ(disk.get_used_bytes(), used_bytes);
  EXPECT_TRUE(cluster.serves_content({0}, content));
}

/// A publisher has uploaded `upload` as kName, and waits before its vote.
class SupersededUploadTest : public testing::Test {
 protected:
  static constexpr const char* kName = "/upload";

  void SetUp() override {
    publisher.options.defers_vote = true;
    ++publisher.options.timestamp;
    cluster.start_publisher(publisher);
    ASSERT_TRUE(cluster.wait_until([this] { return publisher.node->is_vote_deferred(); }));
  }

  void disconnect_publisher() {
    cluster.get_network().set_packet_filter(
        [host = publisher.host](const SentPacket& packet) { return packet.source != host; });
  }

  size_t count_remaining_copies() {
    cluster.get_network().run_for(1min);
    return std::ranges::count_if(OriginIndexes{0, 1, 2}, [this](size_t index) {
      return cluster.get_stored_bytes(index) >= upload.size() / 2;
    });
  }

  OriginCluster cluster{3};
  Bytes upload = make_content(600'000);
  TestPublisher& publisher = cluster.add_publisher(upload, {0, 1}, kName);
};

TEST_F(SupersededUploadTest, UnpublishErasesContentThatAKilledPublishStillReserves) {
  disconnect_publisher();
  ASSERT_THAT(cluster.publish_content(upload, {0, 1}, kName), is_success());
  ASSERT_THAT(cluster.unpublish_name({kName}, {0, 1}), is_success());
  EXPECT_EQ(count_remaining_copies(), 0);
}

TEST_F(SupersededUploadTest, UnpublishErasesTheUploadOfAPublishThatIsKilledLater) {
  EXPECT_THAT(cluster.unpublish_name({kName}, {0, 1}), has_error(ErrorCode::kNotFound, "not published"));
  EXPECT_EQ(count_remaining_copies(), 2);
  disconnect_publisher();
  EXPECT_EQ(count_remaining_copies(), 0);
}

TEST_F(SupersededUploadTest, OtherNameKeepsTheContent) {
  ASSERT_THAT(cluster.publish_content(upload, {0, 1}, "/upload/other"), is_success());
  ASSERT_THAT(cluster.publish_content(Bytes(5), {0, 1}, kName), is_success());
  disconnect_publisher();
  EXPECT_EQ(count_remaining_copies(), 3);
  EXPECT_EQ(cluster.purge_uploads(0).value().upload_count, 0);
  EXPECT_TRUE(cluster.serves_content({0}, upload, "/upload/other"));
}

TEST_F(SupersededUploadTest, UploadCanBeResumedAfterARecordThatChangesNothing) {
  ASSERT_THAT(cluster.change_name(make_fence_request(kName, kTestPrivateKey), {0}), is_success());
  disconnect_publisher();
  EXPECT_EQ(count_remaining_copies(), 2);
}

TEST_F(RemovalTest, PurgeRemovesFilesWithoutARecordUnlessARecordIsUnreadable) {
  ASSERT_TRUE(cluster.get_origin(0).disk.write_file(get_payload_path(kStoreDirectory, {}), Bytes(9)));
  EXPECT_EQ(cluster.purge_uploads(0).value().size_bytes, 9);

  for (const auto& directory : {get_record_directory(kStoreDirectory), get_mirror_directory(kStoreDirectory)})
    cluster.corrupt_file(0, directory / get_record_file_name(UploadRecord{manifest}), 50);
  cluster.isolate_origins();
  EXPECT_THAT(cluster.purge_uploads(0), has_error(ErrorCode::kUnavailable, "has not caught up"));
  EXPECT_TRUE(has_payload(0));
}

}  // namespace
}  // namespace rankcast::testbed
