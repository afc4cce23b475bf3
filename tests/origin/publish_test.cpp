// Publishing: results, failures of the publisher and of origins, and conflicts.
#include "store/store_paths.hpp"
#include "testbed/import/in_memory_manifest.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

const Bytes kContent = make_content(600'000);
const Bytes kOtherContent = make_content(600'000, 2);

/// Takes about 3 s over kSlowLink, so that a test can intervene.
const Bytes kLargeContent = make_content(8'000'000, 3);
const LinkParameters kSlowLink = make_symmetric_link(24, 10ms);

TEST(PublishTest, BoundarySizesAreServedByEitherOrigin) {
  OriginCluster cluster(2);
  for (const size_t size_bytes : {size_t{0}, size_t{1}, kSegmentBytes - 1, kSegmentBytes, kSegmentBytes + 1,
                                  kGenerationBytes - 1, kGenerationBytes, kGenerationBytes + 1}) {
    const Bytes content = make_content(size_bytes);
    const std::string name = fmt::format("/size/{}", size_bytes);
    const Result<Manifest> manifest = cluster.publish_content(content, {0, 1}, name);
    ASSERT_THAT(manifest, is_success());
    EXPECT_EQ(*manifest, make_manifest(name, manifest->timestamp, content, kTestPrivateKey));
    EXPECT_TRUE(cluster.serves_content({size_bytes % 2}, content, name));
  }
}

TEST(PublishTest, AllReachableOriginsHoldTheContentAtSuccessDespiteLoss) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    OriginCluster cluster(4, seed, make_symmetric_link(50, 40ms, 0.1));
    const Result<Manifest> manifest = cluster.publish_content(kContent, {0, 1, 2, 3});
    ASSERT_THAT(manifest, is_success());
    for (size_t index = 0; index < 4; ++index)
      EXPECT_TRUE(cluster.get_origin(index).node->holds_content(manifest->content_id)) << seed;
  }
}

TEST(PublishTest, DeadThirdOriginDoesNotBlockSuccessAndReplicatesLater) {
  OriginCluster cluster(3);
  cluster.get_network().run_for(1s);
  cluster.stop_origin(2);
  const Result<Manifest> manifest = cluster.publish_content(kContent, {2, 0, 1});
  ASSERT_THAT(manifest, is_success());
  EXPECT_LT(cluster.get_network().get_elapsed_time(), 2500ms);
  cluster.restart_origin(2);
  EXPECT_TRUE(cluster.wait_until_held(2, *manifest));
}

TEST(PublishTest, OneReachableOriginFailsAndServesNothingUntilARerun) {
  OriginCluster cluster(2);
  cluster.stop_origin(1);
  EXPECT_THAT(cluster.publish_content(kContent, {0, 1}), has_error(ErrorCode::kUnavailable, "no response"));
  EXPECT_THAT(cluster.publish_content(kContent, {0}), has_error(ErrorCode::kUnavailable, "repeat --origin"));
  EXPECT_FALSE(cluster.fetch_content({0}));
  cluster.restart_origin(0);
  cluster.restart_origin(1);
  EXPECT_THAT(cluster.fetch_content({0, 1}), has_error(ErrorCode::kNotFound, ""));

  TestPublisher& rerun = cluster.add_publisher(kContent, {0, 1});
  ASSERT_THAT(cluster.finish_publish(rerun), is_success());
  EXPECT_LT(rerun.node->get_progress().origins[0].sent_bytes, 10'000);
  EXPECT_TRUE(cluster.serves_content({0}, kContent));
}

TEST(PublishTest, OneOriginNamedTwiceFails) {
  OriginCluster cluster(2);
  EXPECT_THAT(cluster.publish_content(kContent, {0, 0}), has_error(ErrorCode::kUnavailable, "same store ID"));
  EXPECT_THAT(cluster.fetch_content({0, 1}), has_error(ErrorCode::kNotFound, ""));
  EXPECT_THAT(cluster.publish_content(kContent, {0, 0, 1}), is_success());
}

TEST(PublishTest, CopiedStoreCountsOnceUntilItsIdentityIsDeleted) {
  OriginCluster cluster(2);
  cluster.stop_origin(1);
  cluster.get_origin(1).disk.copy_from(cluster.get_origin(0).disk);
  cluster.restart_origin(1);
  EXPECT_THAT(cluster.publish_content(kContent, {0, 1}),
              has_error(ErrorCode::kUnavailable, "copy of its store"));
  EXPECT_FALSE(cluster.fetch_content({0, 1}));
  ASSERT_TRUE(cluster.get_origin(1).disk.remove_file(std::filesystem::path(kStoreDirectory) / "identity"));
  cluster.restart_origin(1);
  EXPECT_THAT(cluster.publish_content(kContent, {0, 1}), is_success());
}

TEST(PublishTest, UntrustedKeysStoreNothing) {
  OriginCluster cluster(2);
  cluster.get_network().run_for(1s);
  const uint64_t used_bytes = cluster.get_origin(0).disk.get_used_bytes();
  TestPublisher& wrong_signer = cluster.add_publisher(kContent, {0, 1});
  wrong_signer.options.private_key = {{9}};
  EXPECT_THAT(cluster.finish_publish(wrong_signer), has_error(ErrorCode::kUntrusted, "not authorized"));
  TestPublisher& wrong_network = cluster.add_publisher(kContent, {0, 1});
  wrong_network.options.faces.identity = enroll_self({{9}}, Role::kPublisher);
  EXPECT_THAT(cluster.finish_publish(wrong_network), has_error(ErrorCode::kUntrusted, "--network-key"));
  EXPECT_EQ(cluster.get_origin(0).disk.get_used_bytes(), used_bytes);
}

TEST(PublishTest, KilledPublisherLeavesNothingFetchableAndARerunResumes) {
  OriginCluster cluster(2, 1, kSlowLink);
  const TestPublisher& killed = cluster.start_publisher(cluster.add_publisher(kLargeContent, {0, 1}));
  ASSERT_TRUE(cluster.wait_until_stored(killed, kLargeContent.size() * 6 / 10));
  cluster.get_network().stop_node(killed.host);
  cluster.restart_origin(1);
  EXPECT_THAT(cluster.fetch_content({0, 1}), has_error(ErrorCode::kNotFound, ""));

  TestPublisher& rerun = cluster.add_publisher(kLargeContent, {0, 1});
  ASSERT_THAT(cluster.finish_publish(rerun), is_success());
  for (const OriginStatus& origin : rerun.node->get_progress().origins)
    EXPECT_LT(origin.sent_bytes, kLargeContent.size() * 45 / 100);
  EXPECT_TRUE(cluster.serves_content({1}, kLargeContent));
}

TEST(PublishTest, KilledPublisherDoesNotReserveTheName) {
  OriginCluster cluster(2, 1, kSlowLink);
  const TestPublisher& killed = cluster.start_publisher(cluster.add_publisher(kLargeContent, {0, 1}));
  ASSERT_TRUE(cluster.wait_until_stored(killed, 1));
  cluster.get_network().stop_node(killed.host);
  ASSERT_THAT(cluster.publish_content(kContent, {0, 1}), is_success());
  EXPECT_TRUE(cluster.serves_content({0, 1}, kContent));
}

TEST(PublishTest, PausedPublisherContinuesUnlessItsNameWasTaken) {
  for (const bool is_name_taken : {false, true}) {
    OriginCluster cluster(2, 1, kSlowLink);
    TestPublisher& paused = cluster.start_publisher(cluster.add_publisher(kLargeContent, {0, 1}));
    ASSERT_TRUE(cluster.wait_until_stored(paused, 1));
    cluster.get_network().pause_node(paused.host);
    cluster.get_network().run_for(5s);
    ASSERT_THAT(cluster.publish_content(kContent, {0, 1}, is_name_taken ? kTestName : "/other"),
                is_success());
    cluster.get_network().resume_node(paused.host);
    EXPECT_NE(cluster.finish_publish(paused).has_value(), is_name_taken);
    EXPECT_TRUE(cluster.serves_content({0, 1}, is_name_taken ? kContent : kLargeContent));
  }
}

TEST(PublishTest, FailureDuringTheCommitSaysSoAndTakesEffect) {
  OriginCluster cluster(2);
  const Manifest manifest = make_manifest(kTestName, 1, kContent, kTestPrivateKey);
  TestPublisher& publisher = cluster.start_publisher(cluster.add_publisher(kContent, {0, 1}));
  ASSERT_TRUE(
      cluster.wait_until([&] { return publisher.node->get_progress().phase == PublishPhase::kVoting; }));
  SimulatedFileSystem& disk = cluster.get_origin(1).disk;
  cluster.fail_record_writes(1, ".publication");
  EXPECT_THAT(cluster.finish_publish(publisher), has_error(ErrorCode::kUnavailable, "may still take effect"));
  disk.set_fault_injector({});
  disk.cut_power();
  cluster.stop_origin(0);
  cluster.restart_origin(1);
  EXPECT_EQ(cluster.purge_uploads(1).value().upload_count, 0);
  cluster.restart_origin(0);
  EXPECT_TRUE(cluster.wait_until_held(1, manifest));
  EXPECT_TRUE(cluster.serves_content({1}, kContent));
}

TEST(PublishTest, SourceThatChangesDuringTheUploadFails) {
  Bytes altered = kLargeContent;
  altered.at(altered.size() - 1) ^= 1;
  Bytes extended = kLargeContent;
  extended.push_back(0);
  for (const Bytes& replacement :
       {altered, extended, Bytes(kLargeContent.begin(), kLargeContent.end() - 1)}) {
    OriginCluster cluster(2, 1, kSlowLink);
    TestPublisher& publisher = cluster.start_publisher(cluster.add_publisher(kLargeContent, {0, 1}));
    ASSERT_TRUE(cluster.wait_until_stored(publisher, 1));
    ASSERT_TRUE(publisher.disk.write_file(kSourcePath, replacement));
    EXPECT_THAT(cluster.finish_publish(publisher), has_error(ErrorCode::kIo, "changed"));
    EXPECT_THAT(cluster.fetch_content({0, 1}), has_error(ErrorCode::kNotFound, ""));
  }
}

TEST(PublishTest, SourceThatGrowsDuringHashingFails) {
  OriginCluster cluster(2);
  TestPublisher& publisher = cluster.start_publisher(cluster.add_publisher(kLargeContent, {0, 1}));
  ASSERT_TRUE(cluster.wait_until([&] { return publisher.node->get_progress().hashed_bytes > 0; }));
  ASSERT_TRUE(publisher.disk.open_file(kSourcePath, OpenMode::kReadWrite)
                  .value()
                  ->set_size(kLargeContent.size() + 1));
  EXPECT_THAT(cluster.finish_publish(publisher), has_error(ErrorCode::kIo, "changed"));
}

TEST(PublishTest, FullDiskFailsFreesItsSpaceAndPermitsARerun) {
  OriginCluster cluster(2);
  SimulatedFileSystem& disk = cluster.get_origin(1).disk;
  cluster.get_network().run_for(1s);
  const uint64_t used_bytes = disk.get_used_bytes();
  disk.set_capacity(used_bytes + (kContent.size() / 2));
  EXPECT_THAT(cluster.publish_content(kContent, {0, 1}), has_error(ErrorCode::kUnavailable, "No space left"));
  EXPECT_THAT(cluster.fetch_content({0, 1}), has_error(ErrorCode::kNotFound, ""));
  EXPECT_EQ(disk.get_used_bytes(), used_bytes);
  disk.set_capacity(std::nullopt);
  EXPECT_THAT(cluster.publish_content(kContent, {0, 1}), is_success());
}

TEST(PublishTest, DiskThatDiscardsAWriteGivesNoReceipt) {
  OriginCluster cluster(2);
  size_t write_count = 0;
  cluster.get_origin(1).disk.set_fault_injector(
      [&](DiskOperation operation, const std::filesystem::path& path) {
        const bool is_payload_write = operation == DiskOperation::kWrite && path.extension() == ".data";
        return is_payload_write && ++write_count == 5 ? DiskFault::kSkip : DiskFault::kNone;
      });
  EXPECT_THAT(cluster.publish_content(kLargeContent, {0, 1}),
              has_error(ErrorCode::kUnavailable, "has SHA-256"));
}

TEST(ConflictTest, NameIsImmutableEvenOnOriginsThatReturnEmpty) {
  OriginCluster cluster(3);
  ASSERT_THAT(cluster.publish_content(kContent, {0, 1, 2}), is_success());
  EXPECT_THAT(cluster.publish_content(kContent, {0, 1}), is_success());
  EXPECT_THAT(cluster.publish_content(kOtherContent, {0, 1}),
              has_error(ErrorCode::kConflict, "different content"));
  for (const size_t index : {0, 1}) {
    cluster.stop_origin(index);
    cluster.get_origin(index).disk = {};
    cluster.restart_origin(index);
  }
  EXPECT_THAT(cluster.publish_content(Bytes(1), {0, 1}),
              has_error(ErrorCode::kConflict, "different content"));
}

TEST(ConflictTest, ExactlyOneOfThreeRacingPublishersSucceeds) {
  LinkParameters link = make_symmetric_link(200, 4ms, 0.05);
  link.uplink.jitter = 20ms;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    const OriginIndexes indexes = seed % 2 == 0 ? OriginIndexes{0, 1} : OriginIndexes{0, 1, 2, 3};
    OriginCluster cluster(indexes.size(), seed, link);
    cluster.get_network().run_for(1s);
    std::array<TestPublisher*, 3> publishers{};
    for (size_t index = 0; index < publishers.size(); ++index) {
      publishers[index] =
          &cluster.start_publisher(cluster.add_publisher(make_content(20'000, index), indexes));
    }
    std::vector<Bytes> published_contents;
    for (TestPublisher* publisher : publishers) {
      if (const Result<Manifest> result = cluster.finish_publish(*publisher)) {
        published_contents.push_back(publisher->disk.read_file(kSourcePath).value());
      } else {
        EXPECT_THAT(result, has_error(ErrorCode::kConflict, "cannot publish"));
      }
    }
    ASSERT_EQ(published_contents.size(), 1);
    EXPECT_TRUE(cluster.serves_content(indexes, published_contents.front()));
  }
}

TEST(ConflictTest, RacingPublishersOfTheSameBytesAllSucceed) {
  OriginCluster cluster(2);
  TestPublisher& same_name = cluster.start_publisher(cluster.add_publisher(kContent, {0, 1}));
  TestPublisher& other_name = cluster.start_publisher(cluster.add_publisher(kContent, {0, 1}, "/other"));
  EXPECT_THAT(cluster.publish_content(kContent, {1, 0}), is_success());
  EXPECT_THAT(cluster.finish_publish(same_name), is_success());
  EXPECT_THAT(cluster.finish_publish(other_name), is_success());
  EXPECT_TRUE(cluster.serves_content({0}, kContent, "/other"));
}

TEST(ConflictTest, SixRacingPublishersOfTheSameBytesAllSucceedOnLossyLinks) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    OriginCluster cluster(3, seed, make_symmetric_link(200, 4ms, 0.05));
    std::array<TestPublisher*, 6> publishers{};
    for (size_t index = 0; index < publishers.size(); ++index) {
      publishers[index] = &cluster.add_publisher(Bytes(100), {index % 3, (index + 1) % 3});
      publishers[index]->options.timestamp += index;
      cluster.start_publisher(*publishers[index]);
    }
    for (TestPublisher* publisher : publishers)
      EXPECT_THAT(cluster.finish_publish(*publisher), is_success()) << seed;
  }
}

TEST(ConflictTest, RestartsOfAnOriginDoNotLengthenTheBallotBackoff) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    OriginCluster cluster(2, seed);
    cluster.fail_record_writes(1, ".vote");
    TestPublisher& publisher = cluster.start_publisher(cluster.add_publisher(Bytes(100), {0, 1}));
    for (int remaining_count = 10; remaining_count > 0; --remaining_count) {
      cluster.get_network().run_for(3s);
      ASSERT_FALSE(publisher.node->get_result());
      if (remaining_count == 1) cluster.get_origin(1).disk.set_fault_injector({});
      cluster.restart_origin(1);
    }
    const TimePoint restart_time = cluster.get_network().get_time();
    EXPECT_THAT(cluster.finish_publish(publisher), is_success());
    EXPECT_LT(to_seconds(cluster.get_network().get_time() - restart_time), 1) << seed;
  }
}

TEST(ConflictTest, HalfOfTheOriginsCannotPublish) {
  OriginCluster cluster(4);
  cluster.isolate_origins();
  EXPECT_THAT(cluster.publish_content(kContent, {0, 1}),
              has_error(ErrorCode::kUnavailable, "majority of 3 of the 4"));
  ASSERT_THAT(cluster.publish_content(kOtherContent, {1, 2, 3}), is_success());
  EXPECT_THAT(cluster.publish_content(kContent, {0, 1, 2}),
              has_error(ErrorCode::kConflict, "different content"));
  EXPECT_TRUE(cluster.serves_content({0, 1, 2, 3}, kOtherContent));
}

}  // namespace
}  // namespace rankcast::testbed
