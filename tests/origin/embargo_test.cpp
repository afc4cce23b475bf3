#include "store/store_paths.hpp"
#include "tests/origin/release_fixture.hpp"

namespace rankcast::testbed {
namespace {

/// The parameter is the number of origins. Origins 0 and 1 receive the upload.
class EmbargoTest : public testing::TestWithParam<size_t>, public ReleaseFixture {
 protected:
  explicit EmbargoTest(Duration rtt = 4ms) : ReleaseFixture(GetParam(), rtt) {}

  void SetUp() override {
    for (const size_t index : all_origins) {
      cluster.get_origin(index).options.get_unix_time = [this, index](TimePoint /*now*/) {
        return get_unix_time(clock_errors[index]);
      };
      cluster.restart_origin(index);
    }
    ASSERT_THAT(publish_under_embargo(), is_success());
  }

  Result<Manifest> publish_under_embargo() {
    TestPublisher& publisher = cluster.add_publisher(encrypt_frame(key, make_content(1000)), {0, 1});
    publisher.options.embargo_salt = Digest{};
    return cluster.finish_publish(publisher);
  }

  [[nodiscard]] uint64_t get_unix_time(Duration offset) const {
    return cluster.get_timestamp() + ((48h + offset) / 1us);
  }

  Result<RecordSet> release_name(uint64_t release_time = kImmediateRelease,
                                 const PrivateKey& private_key = kTestPrivateKey) {
    return cluster.change_name(make_release_request({kTestName}, release_time, private_key), all_origins);
  }

  /// Returns the release time.
  TimePoint schedule_release(Duration delay) {
    const TimePoint release_time = network.get_time() + delay;
    EXPECT_THAT(release_name(get_unix_time(delay)), is_success());
    return release_time;
  }

  void expect_release_at(TimePoint expected_time, const OriginIndexes& indexes) {
    EXPECT_EQ(resolve_name(kTestName, add_router(indexes), {EmbargoPolicy::kWait}).value().get_release_key(),
              key);
    EXPECT_THAT(to_seconds(network.get_time() - expected_time),
                testing::AllOf(testing::Ge(0), testing::Lt(1.5)));
  }

  ReleaseKey key = derive_release_key(kTestPrivateKey, kTestName, {});
  std::map<size_t, Duration> clock_errors;
};

TEST_P(EmbargoTest, FetchFailsUntilTheReleaseWhichOneOriginThenServes) {
  const HostId router = add_router(all_origins);
  EXPECT_THAT(resolve_name(kTestName, router), has_error(ErrorCode::kUntrusted, "under embargo"));
  EXPECT_TRUE(resolve_name(kTestName, router, {EmbargoPolicy::kAccept}).value().is_embargoed());
  network.stop_node(router);
  ASSERT_THAT(release_name(), is_success());
  for (const size_t index : all_origins) cluster.stop_origin(index);
  cluster.get_origin(1).disk.cut_power();
  cluster.restart_origin(1);
  EXPECT_EQ(resolve_name(kTestName, add_router({1})).value().get_release_key(), key);
}

TEST_P(EmbargoTest, OneFastClockReleasesNothingEarly) {
  clock_errors[0] = 24h;
  const TimePoint release_time = schedule_release(30s);
  network.run_for(5s);
  cluster.wipe_origin(0);
  expect_release_at(release_time, all_origins);
}

TEST_P(EmbargoTest, FastClockOfAnOriginThatRestartsAloneReleasesNothing) {
  schedule_release(1h);
  for (const size_t index : all_origins) cluster.stop_origin(index);
  clock_errors[0] = 24h;
  cluster.restart_origin(0);
  network.run_for(30s);
  EXPECT_THAT(resolve_name(kTestName, add_router({0})),
              has_error(ErrorCode::kUntrusted, "under embargo until"));
}

TEST_P(EmbargoTest, ScheduleSurvivesPowerLossAndAStoppedOrigin) {
  const TimePoint release_time = schedule_release(30s);
  for (const size_t index : all_origins) {
    cluster.get_origin(index).disk.cut_power();
    cluster.restart_origin(index);
  }
  network.run_for(10s);
  cluster.stop_origin(0);
  expect_release_at(release_time, {1});
}

TEST_P(EmbargoTest, KeySurvivesTheReplacementOfEveryDiskAndNoPacketShowsIt) {
  const TimePoint release_time = schedule_release(60s);
  TimePoint exposure_time = kNoDeadline;
  network.set_packet_filter([&](const SentPacket& packet) {
    if (std::ranges::search(packet.datagram, key.bytes))
      exposure_time = std::min(exposure_time, network.get_time());
    return true;
  });
  for (const size_t index : all_origins) {
    cluster.wipe_origin(index);
    network.run_for(10s);
    EXPECT_EQ(cluster.get_metric(index, "rankcast_origin_embargoed_names"), 1);
    EXPECT_EQ(cluster.get_metric(index, "rankcast_origin_missing_release_keys"), 0);
  }
  ASSERT_THAT(publish_under_embargo(), is_success());
  expect_release_at(release_time, all_origins);
  EXPECT_TRUE(exposure_time >= release_time && exposure_time < network.get_time());
}

TEST_P(EmbargoTest, ReleaseIsNotUndoneByARepeatedPublishOrASchedule) {
  ASSERT_THAT(release_name(), is_success());
  EXPECT_THAT(publish_under_embargo(), is_success());
  EXPECT_THAT(release_name(get_unix_time(1h)), has_error(ErrorCode::kConflict, "already public"));
  EXPECT_EQ(resolve_name(kTestName, add_router(all_origins)).value().get_release_key(), key);
  EXPECT_THAT(release_name(), is_success());
}

TEST_P(EmbargoTest, VoteOfAKilledPostponementOrUnpublishDelaysTheRelease) {
  schedule_release(10s);
  const TimePoint release_time = network.get_time() + 30s;
  kill_after_votes(make_release_request({kTestName}, get_unix_time(30s), kTestPrivateKey), all_origins);
  expect_release_at(release_time, all_origins);

  ASSERT_THAT(cluster.unpublish_name({kTestName}, all_origins), is_success());
  ASSERT_THAT(publish_under_embargo(), is_success());
  schedule_release(10s);
  kill_after_votes(make_unpublish_request({kTestName}, 1, kTestPrivateKey), all_origins);
  network.run_for(30s);
  EXPECT_THAT(resolve_name(kTestName, add_router(all_origins)),
              has_error(ErrorCode::kUntrusted, "under embargo"));
}

TEST_P(EmbargoTest, AnyTrustedKeyCanReleaseAndNoOtherKeyCan) {
  constexpr PrivateKey kOtherKey{{9}};
  EXPECT_THAT(release_name(kImmediateRelease, kOtherKey), has_error(ErrorCode::kUntrusted, ""));
  for (const size_t index : all_origins)
    cluster.get_origin(index).node->set_trust_store(make_trust_store(kOtherKey));
  EXPECT_EQ(release_name(kImmediateRelease, kOtherKey).value().find_manifest({kTestName})->get_release_key(),
            key);
}

TEST_P(EmbargoTest, UnpublishErasesTheKey) {
  const auto list_record_files = [&] {
    return cluster.get_origin(0).disk.list_directory(get_record_directory(kStoreDirectory)).value();
  };
  EXPECT_THAT(list_record_files(), testing::Contains(testing::EndsWith(".key")));
  ASSERT_THAT(cluster.unpublish_name({kTestName}, all_origins), is_success());
  EXPECT_THAT(list_record_files(), testing::Not(testing::Contains(testing::EndsWith(".key"))));
}

TEST_P(EmbargoTest, RestartErasesTheKeysThatAFailedRemovalOrWriteHasLeft) {
  SimulatedFileSystem& disk = cluster.get_origin(0).disk;
  const std::filesystem::path directory = get_record_directory(kStoreDirectory);
  disk.set_fault_injector([](DiskOperation operation, const std::filesystem::path& path) {
    return operation == DiskOperation::kRemove && path.extension() == ".key" ? DiskFault::kIoError
                                                                             : DiskFault::kNone;
  });
  ASSERT_THAT(cluster.unpublish_name({kTestName}, all_origins), is_success());
  ASSERT_THAT(disk.list_directory(directory).value(), testing::Contains(testing::EndsWith(".key")));
  ASSERT_TRUE(disk.write_file(directory / "key.tmp", key.bytes));
  disk.set_fault_injector({});
  cluster.restart_origin(0);
  network.run_for(1s);
  for (const auto& copy_directory : {directory, get_mirror_directory(kStoreDirectory)})
    EXPECT_THAT(disk.list_directory(copy_directory).value(),
                testing::Each(testing::Not(testing::HasSubstr("key"))));
}

TEST_P(EmbargoTest, PublishFailsUnlessTwoOriginsStoreTheKey) {
  ASSERT_THAT(cluster.unpublish_name({kTestName}, all_origins), is_success());
  cluster.fail_record_writes(1, ".key");
  EXPECT_THAT(publish_under_embargo(), has_error(ErrorCode::kUnavailable, "fewer than 2 origins"));
}

INSTANTIATE_TEST_SUITE_P(OriginCounts, EmbargoTest, testing::Values(2, 4));

class EmbargoMajorityTest : public EmbargoTest {};

TEST_P(EmbargoMajorityTest, OriginThatHasVotedButMissedTheCommitErasesTheWithdrawnKey) {
  const OriginIndexes other_origins(all_origins.begin() + 1, all_origins.end());
  const auto list_record_files = [&] {
    return cluster.get_origin(0).disk.list_directory(get_record_directory(kStoreDirectory)).value();
  };
  for (const bool is_name_reused : {false, true}) {
    ASSERT_THAT(cluster.unpublish_name({kTestName}, all_origins), is_success());
    TestPublisher& publisher = cluster.add_publisher(encrypt_frame(key, make_content(1000)), all_origins);
    publisher.options.embargo_salt = Digest{};
    cluster.start_publisher(publisher);
    ASSERT_TRUE(cluster.wait_until(
        [&] { return testing::Value(list_record_files(), testing::Contains(testing::EndsWith(".vote"))); }));
    cluster.stop_origin(0);
    ASSERT_THAT(list_record_files(), testing::Contains(testing::EndsWith(".key")));
    ASSERT_THAT(cluster.finish_publish(publisher), is_success());
    ASSERT_THAT(cluster.unpublish_name({kTestName}, other_origins), is_success());
    if (is_name_reused) {
      ASSERT_THAT(cluster.publish_content(Bytes(5), other_origins), is_success());
    }
    cluster.restart_origin(0);
    network.run_for(3s);
    EXPECT_THAT(list_record_files(), testing::Each(testing::Not(testing::EndsWith(".key"))))
        << is_name_reused;
    EXPECT_EQ(cluster.get_metric(0, "rankcast_store_uncertified_uploads"), 0) << is_name_reused;
  }
}

TEST_P(EmbargoMajorityTest, OneSlowClockDelaysNothing) {
  clock_errors[1] = -24h;
  expect_release_at(schedule_release(10s), {1});
}

TEST_P(EmbargoMajorityTest, OriginThatMissesAPostponementReleasesNothingEarly) {
  schedule_release(20s);
  network.run_for(5s);
  disconnect_host(cluster.get_origin(0).host, all_origins);
  ASSERT_THAT(cluster.change_name(make_release_request({kTestName}, get_unix_time(1h), kTestPrivateKey), {1}),
              is_success());
  network.run_for(30s);
  EXPECT_THAT(resolve_name(kTestName, add_router({0})), has_error(ErrorCode::kUntrusted, "under embargo"));
}

INSTANTIATE_TEST_SUITE_P(OriginCounts, EmbargoMajorityTest, testing::Values(3, 4));

/// Each answer arrives after the next read of the clocks has started.
class DistantEmbargoTest : public EmbargoTest {
 protected:
  DistantEmbargoTest() : EmbargoTest(300ms) {}

  void expect_release_within(Duration duration) {
    network.run_for(duration);
    EXPECT_THAT(resolve_name(kTestName, add_router({0})), is_success());
  }
};

TEST_P(DistantEmbargoTest, ReleaseAtShortNoticeHappens) {
  schedule_release(3s);
  expect_release_within(3s);
}

TEST_P(DistantEmbargoTest, OverdueReleaseHappensAfterARestartOfAllOrigins) {
  schedule_release(30s);
  for (const size_t index : all_origins) cluster.stop_origin(index);
  network.run_for(40s);
  for (const size_t index : all_origins) cluster.restart_origin(index);
  expect_release_within(10s);
}

INSTANTIATE_TEST_SUITE_P(OriginCounts, DistantEmbargoTest, testing::Values(2, 3));

}  // namespace
}  // namespace rankcast::testbed
