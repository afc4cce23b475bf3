#include "client/channel_state.hpp"
#include "origin_client/listing_node.hpp"
#include "tests/origin/release_fixture.hpp"

namespace rankcast::testbed {
namespace {

constexpr const char* kChannel = "/game/stable";

class ChannelTest : public testing::Test, public ReleaseFixture {
 protected:
  ChannelTest() : ReleaseFixture(3) {}

  void SetUp() override {
    ASSERT_THAT(cluster.publish_content(make_content(1000, 1), {0, 1}, "/game/1"), is_success());
    ASSERT_THAT(cluster.publish_content(make_content(1000, 2), {0, 1}, "/game/2"), is_success());
    ASSERT_THAT(set_channel("/game/1"), is_success());
  }

  Result<RecordSet> set_channel(const std::string& target_name, const std::string& channel_name = kChannel) {
    return cluster.change_name(make_target_lookup_request({target_name}, kTestPrivateKey), all_origins)
        .and_then([&](const RecordSet& records) {
          return cluster.change_name(
              make_channel_request(channel_name, {target_name}, records, 1, kTestPrivateKey), all_origins);
        });
  }

  NameChangeRequest make_set_request(const std::string& target_name) {
    const RecordSet records =
        cluster.change_name(make_lookup_request(target_name, kTestPrivateKey), all_origins).value();
    return make_channel_request(kChannel, {target_name}, records, 1, kTestPrivateKey);
  }

  static NameChangeRequest make_unforced_unpublish_request(const std::string& name) {
    NameChangeRequest request = make_unpublish_request({name}, 2, kTestPrivateKey);
    request.proposer_options.check_channels = [](const RecordSet& /*records*/,
                                                 const std::set<std::string>& channel_names) -> Result<> {
      if (channel_names.empty()) return {};
      return make_error(ErrorCode::kConflict, "the name has a channel");
    };
    return request;
  }

  ResolveOptions load_console_state() {
    return {
        .load_channel_records = [this] { return load_channel_records(console_disk, "/state", kChannel); },
        .save_channel_record =
            [this](const NameRecord& record) { return save_channel_record(console_disk, "/state", record); }};
  }

  HostId router = add_router(all_origins);
  SimulatedFileSystem console_disk;
};

TEST_F(ChannelTest, SwitchesRollsBackAndSurvivesPowerLoss) {
  EXPECT_TRUE(cluster.serves_content({2}, make_content(1000, 1), kChannel));
  ASSERT_THAT(set_channel("/game/2"), is_success());
  EXPECT_TRUE(cluster.serves_content({2}, make_content(1000, 2), kChannel));
  EXPECT_EQ(set_channel("/game/1").value().get_sequence_number(), 3);
  network.stop_node(router);
  for (const size_t index : all_origins) cluster.stop_origin(index);
  cluster.get_origin(0).disk.cut_power();
  cluster.restart_origin(0);
  EXPECT_TRUE(cluster.serves_content({0}, make_content(1000, 1), kChannel));
}

TEST_F(ChannelTest, ReadLeavesTheVoteOfAKilledCommandAndALookupCompletesIt) {
  kill_after_votes(make_set_request("/game/2"), all_origins);
  EXPECT_EQ(cluster.change_name(make_read_request(kChannel, kTestPrivateKey), all_origins)
                .value()
                .get_sequence_number(),
            1);
  EXPECT_EQ(resolve_name(kChannel, router).value().name, "/game/1");
  EXPECT_EQ(cluster.change_name(make_lookup_request(kChannel, kTestPrivateKey), all_origins)
                .value()
                .get_sequence_number(),
            2);
}

TEST_F(ChannelTest, OnlyOneOfASetAndAConcurrentUnpublishOfItsTargetSucceeds) {
  const NameChangeRequest unpublish_request = make_unforced_unpublish_request("/game/2");
  std::set<std::pair<bool, bool>> outcomes;
  for (Duration delay = -60ms; delay <= 60ms; delay += 3ms) {
    ASSERT_THAT(set_channel("/game/1"), is_success());
    ASSERT_THAT(cluster.publish_content(make_content(1000, 2), {0, 1}, "/game/2"), is_success());
    const NameChangeRequest set_request = make_set_request("/game/2");
    const NameChangeNode* set = &start_name_change(delay < 0ms ? unpublish_request : set_request);
    network.run_for(std::chrono::abs(delay));
    const NameChangeNode* unpublish = &start_name_change(delay < 0ms ? set_request : unpublish_request);
    if (delay < 0ms) std::swap(set, unpublish);
    ASSERT_TRUE(cluster.wait_until([&] { return set->get_result() && unpublish->get_result(); }));
    outcomes.emplace(set->get_result()->has_value(), unpublish->get_result()->has_value());
    EXPECT_EQ(resolve_name(kChannel, router).value_or(Manifest{}).name,
              *set->get_result() ? "/game/2" : "/game/1");
  }
  EXPECT_THAT(outcomes, testing::IsSupersetOf({std::pair(true, false), std::pair(false, true)}));
  EXPECT_FALSE(outcomes.contains({true, true}));
}

TEST_F(ChannelTest, LongestNamesReachNewRoutersAndWipedOrigins) {
  const auto make_name = [](int index) { return fmt::format("/game/{:0{}}", index, kMaxNameBytes - 6); };
  ASSERT_THAT(cluster.publish_content(make_content(1000, 3), {0, 1}, make_name(0)), is_success());
  for (int index = 1; index <= 64; ++index)
    ASSERT_THAT(set_channel(make_name(0), make_name(index)), is_success());
  cluster.wipe_origin(2);
  network.run_for(5s);
  EXPECT_EQ(cluster.get_metric(2, "rankcast_origin_voting"), 1);
  EXPECT_TRUE(cluster.serves_content({2}, make_content(1000, 3), make_name(64)));
}

TEST_F(ChannelTest, ChannelsAndPublishedNamesDoNotReplaceEachOther) {
  EXPECT_THAT(set_channel("/game/2", "/game/1"), has_error(ErrorCode::kConflict, "not a channel"));
  EXPECT_THAT(cluster.publish_content(Bytes(7), {0, 1}, kChannel),
              has_error(ErrorCode::kConflict, "is a channel"));
  EXPECT_THAT(set_channel(kChannel, "/game/beta"), has_error(ErrorCode::kInvalidArgument, "is a channel"));
  EXPECT_THAT(set_channel("/game/3"), has_error(ErrorCode::kNotFound, "/game/3"));
  EXPECT_EQ(resolve_name(kChannel, router).value().name, "/game/1");
  ASSERT_THAT(cluster.unpublish_name({kChannel}, all_origins), is_success());
  EXPECT_THAT(resolve_name(kChannel, router), has_error(ErrorCode::kNotFound, "unpublished"));
  EXPECT_THAT(cluster.publish_content(Bytes(7), {0, 1}, kChannel), is_success());
}

TEST_F(ChannelTest, DoesNotFollowItsTargetToOtherContent) {
  ASSERT_THAT(cluster.unpublish_name({"/game/1"}, all_origins), is_success());
  EXPECT_THAT(resolve_name(kChannel, router),
              has_error(ErrorCode::kNotFound, "its target /game/1 was unpublished"));
  ASSERT_THAT(cluster.publish_content(Bytes(7), {0, 1}, "/game/1"), is_success());
  EXPECT_THAT(resolve_name(kChannel, router), has_error(ErrorCode::kNotFound, "different content"));
}

TEST_F(ChannelTest, FollowsARenewedTargetButNotARepublishedOne) {
  ASSERT_THAT(cluster.publish_content(make_content(1000, 1), {0, 1}, "/game/1"), is_success());
  EXPECT_THAT(resolve_name(kChannel, router), is_success());
  for (int round = 0; round < 2; ++round) {
    ASSERT_THAT(cluster.unpublish_name({"/game/1"}, all_origins), is_success());
    ASSERT_THAT(cluster.publish_content(make_content(1000, 1), {0, 1}, "/game/1"), is_success());
    EXPECT_THAT(resolve_name(kChannel, router), has_error(ErrorCode::kNotFound, "after the channel was set"));
    ASSERT_THAT(set_channel("/game/1"), is_success());
    EXPECT_THAT(resolve_name(kChannel, router), is_success());
  }
}

TEST_F(ChannelTest, VersionExceedsThoseThatARestoreOfAllOriginsHasLost) {
  std::array<SimulatedFileSystem, 3> backups;
  for (const size_t index : all_origins) backups.at(index).copy_from(cluster.get_origin(index).disk);
  for (int restore = 0; restore < 2; ++restore) {
    for (int change = 0; change < 3; ++change) ASSERT_THAT(set_channel("/game/1"), is_success());
    EXPECT_EQ(resolve_name(kChannel, router, load_console_state()).value().name, "/game/1");
    network.stop_node(router);
    for (const size_t index : all_origins) cluster.stop_origin(index);
    network.run_for(5s);
    for (const size_t index : all_origins) {
      cluster.get_origin(index).disk.copy_from(backups.at(index));
      cluster.restart_origin(index);
    }
    ASSERT_THAT(cluster.recover_history(all_origins), is_success());
    router = add_router(all_origins);
    ASSERT_THAT(set_channel("/game/2"), is_success());
    EXPECT_EQ(resolve_name(kChannel, router, load_console_state()).value().name, "/game/2");
  }
}

TEST_F(ChannelTest, VersionsStayConsecutiveWhileAReadQuorumOfStoresIsIntact) {
  cluster.enable_witnesses();
  for (const size_t index : all_origins) cluster.stop_origin(index);
  cluster.wipe_origin(0);
  for (const size_t index : {1, 2}) cluster.restart_origin(index);
  EXPECT_EQ(set_channel("/game/2").value().get_sequence_number(), 2);
}

TEST_F(ChannelTest, VersionExceedsThoseThatARebootIntoASnapshotAndALostDiskHaveLost) {
  SimulatedFileSystem snapshot;
  snapshot.copy_from(cluster.get_origin(0).disk, CopyKind::kSnapshot);
  cluster.stop_origin(2);
  for (int change = 0; change < 3; ++change) ASSERT_THAT(set_channel("/game/1"), is_success());
  network.stop_node(router);
  for (const size_t index : {0, 1}) cluster.stop_origin(index);
  cluster.get_origin(0).disk.copy_from(snapshot, CopyKind::kSnapshot);
  cluster.wipe_origin(1);
  for (const size_t index : {0, 2}) cluster.restart_origin(index);
  EXPECT_GT(set_channel("/game/2").value().get_sequence_number(), 4);
}

TEST_F(ChannelTest, OnlyAForcedUnpublishCompletesAVoteAgainstALiveTargetWhileAnOriginIsDown) {
  kill_after_votes(make_unpublish_request({"/game/1"}, 1, kTestPrivateKey), all_origins);
  cluster.stop_origin(2);
  EXPECT_THAT(cluster.change_name(make_unforced_unpublish_request("/game/1"), {0, 1}),
              has_error(ErrorCode::kConflict, "has a channel"));
  EXPECT_THAT(cluster.change_name(make_fence_request("/game/1", kTestPrivateKey), {0, 1}),
              has_error(ErrorCode::kUnavailable, "all 3 origins"));
  EXPECT_THAT(resolve_name(kChannel, router), is_success());
  NameChangeRequest forced_request = make_unpublish_request({"/game/1"}, 3, kTestPrivateKey);
  forced_request.proposer_options.check_channels = [](const auto&... /*arguments*/) { return Result<>{}; };
  EXPECT_THAT(cluster.change_name(forced_request, {0, 1}), is_success());
}

TEST_F(ChannelTest, SetBetweenThePrepareAndTheAcceptOfAnUnfinishedUnpublishKeepsItsTarget) {
  const NameChangeRequest set_request = make_set_request("/game/2");
  NameChangeRequest killed_request = make_unpublish_request({"/game/2"}, 1, kTestPrivateKey);
  // The first check of the channels runs just before the accept.
  killed_request.proposer_options.check_channels = [this](const auto&... /*arguments*/) {
    disconnect_host(command_host, {0, 1});
    return Result<>{};
  };
  kill_after_votes(killed_request, {2});

  bool has_prepared = false;
  NameChangeRequest request = make_unforced_unpublish_request("/game/2");
  request.proposer_options.check_channels =
      [&, check = request.proposer_options.check_channels](const auto&... arguments) {
        if (!std::exchange(has_prepared, true)) {
          network.set_packet_filter([this](const SentPacket& packet) {
            return packet.source != command_host && packet.source != cluster.get_origin(2).host;
          });
        }
        return check(arguments...);
      };
  const NameChangeNode& unpublish = start_name_change(request);
  ASSERT_TRUE(cluster.wait_until([&] { return has_prepared; }));
  ASSERT_THAT(cluster.change_name(set_request, {0, 1}), is_success());
  disconnect_host(command_host, {});
  ASSERT_TRUE(cluster.wait_until([&] { return unpublish.get_result().has_value(); }));
  EXPECT_THAT(*unpublish.get_result(), has_error(ErrorCode::kConflict, "has a channel"));
  EXPECT_TRUE(cluster.serves_content({0}, make_content(1000, 2), kChannel));
}

/// One origin has the vote of a killed `channel set`, whose target the others have unpublished without it.
class WithdrawnTargetVoteTest : public ChannelTest {
 protected:
  void SetUp() override {
    ChannelTest::SetUp();
    NameChangeRequest request = make_set_request("/game/2");
    request.proposer_options.check_channels = [this](const auto&... /*arguments*/) {
      disconnect_host(command_host, {0, 1});
      return Result<>{};
    };
    kill_after_votes(request, {2});
    cluster.stop_origin(2);
    ASSERT_THAT(cluster.change_name(make_unforced_unpublish_request("/game/2"), {0, 1}), is_success());
    cluster.restart_origin(2);
    ASSERT_TRUE(cluster.wait_until_voting(2));
  }

  Result<RecordSet> cancel_switch() {
    return cluster.change_name(make_switch_cancellation_request(kChannel, 5, kTestPrivateKey), {1, 2});
  }
};

TEST_F(WithdrawnTargetVoteTest, IsCancelledWhileAllOriginsAreUp) {
  EXPECT_EQ(cancel_switch().value().find_channel_pointer()->target.name, "/game/1");
  EXPECT_EQ(resolve_name(kChannel, router).value().name, "/game/1");
}

TEST_F(WithdrawnTargetVoteTest, BlocksAScheduleButNoSetWhileAnOriginIsDown) {
  cluster.stop_origin(0);
  EXPECT_THAT(cancel_switch(), has_error(ErrorCode::kUnavailable, "target that is unpublished"));
  EXPECT_EQ(resolve_name(kChannel, router).value().name, "/game/1");
  EXPECT_THAT(set_channel("/game/1"), is_success());
  EXPECT_EQ(resolve_name(kChannel, router).value().name, "/game/1");
}

TEST_F(ChannelTest, ListingWaitsWhileTheCatalogOfARouterLoads) {
  const RecordSet records = cluster.change_name(make_read_request("/game/1", kTestPrivateKey), {0}).value();
  for (int index = 0; index < 140; ++index) {
    ASSERT_THAT(cluster.change_name(make_channel_request(fmt::format("/branch/{}", index), {"/game/1"},
                                                         records, 1, kTestPrivateKey),
                                    {0}),
                is_success());
  }
  const HostId router_host = network.add_host();
  network.add_link(router_host, cluster.get_origin(0).host, make_symmetric_link(100, 1400ms));
  routers.push_back(cluster.start_router(router_host, {0}, make_trust_store()));
  network.run_for(4s);
  const HostId host = network.add_host();
  network.add_link(host, router_host, make_symmetric_link(100, 4ms));
  ListingNode listing({.faces = cluster.make_face_options(Role::kClient),
                       .endpoints = {{network.get_address(router_host), "router"}},
                       .trust_store = make_trust_store(),
                       .query = std::string("/game"),
                       .timeout = 5s});
  const TimePoint start_time = network.get_time();
  network.start_node(host, listing);
  ASSERT_TRUE(cluster.wait_until([&] { return listing.get_result().has_value(); }));
  EXPECT_THAT(*listing.get_result(), is_success());
  EXPECT_GT(network.get_time() - start_time, 5s);
  network.stop_node(host);
}

TEST_F(ChannelTest, FetchCommitsNoRecordThatAConcurrentFetchHasReplaced) {
  const HostId stale_router = add_router(all_origins);
  network.run_for(1s);
  disconnect_host(stale_router, all_origins);
  const NameRecord newer_record = *set_channel("/game/2").value().get_records().front();
  network.run_for(10s);
  // The other fetch saves its record after this one has started, or after it has saved its own.
  for (const size_t saved_file_count : {0, 1}) {
    console_disk = SimulatedFileSystem();
    ResolveOptions options = load_console_state();
    options.load_channel_records = [&, load_records = options.load_channel_records] {
      const auto records = load_records();
      if (records.value().size() == saved_file_count) {
        EXPECT_THAT(save_channel_record(console_disk, "/state", newer_record), is_success());
      }
      return records;
    };
    EXPECT_THAT(resolve_name(kChannel, stale_router, options),
                has_error(ErrorCode::kUnavailable, "has seen version 2"));
  }
}

TEST_F(ChannelTest, WarmRouterRefusesAKeyWhileAMajorityOfTheOriginsRejectsIt) {
  cluster.get_origin(0).node->set_trust_store({});
  EXPECT_THAT(resolve_name(kChannel, router), is_success());
  cluster.get_origin(1).options.trust_store = {};
  cluster.restart_origin(1);
  cluster.stop_origin(2);
  network.run_for(5s);
  for (const char* name : {kChannel, "/game/2"})
    EXPECT_THAT(resolve_name(name, router), has_error(ErrorCode::kUntrusted, "does not trust"));
  cluster.get_origin(0).node->set_trust_store(make_trust_store());
  network.run_for(1s);
  EXPECT_THAT(resolve_name(kChannel, router), is_success());
}

TEST_F(ChannelTest, ConsolesThatStartDuringASwitchGetOneOfBothVersions) {
  const Manifest manifest = cluster.publish_content(Bytes(7), {0, 1}, "/game/3").value();
  RecordSet target_records;
  target_records.add_record(std::make_shared<const NameRecord>(NameRecord{1, manifest}));
  NameChangeNode node({cluster.make_face_options(Role::kPublisher), cluster.get_endpoints(all_origins),
                       make_channel_request(kChannel, {"/game/3"}, target_records, 1, kTestPrivateKey)});
  const HostId host = cluster.add_host(all_origins);
  network.start_node(host, node);
  while (!node.get_result()) {
    start_console(kChannel, {router});
    network.run_for(1ms);
  }
  network.stop_node(host);
  EXPECT_EQ(resolve_name(kChannel, router).value().name, "/game/3");
  EXPECT_GT(consoles.size(), 20);
  for (const FetchNode& console : consoles)
    EXPECT_THAT(wait_for_manifest(console, 500ms).value().name, testing::AnyOf("/game/1", "/game/3"));
}

TEST_F(ChannelTest, LaterRunRefusesTheOlderRecordOfAStaleRouter) {
  const HostId stale_router = add_router(all_origins);
  network.run_for(1s);
  disconnect_host(stale_router, all_origins);
  ASSERT_THAT(set_channel("/game/2"), is_success());
  EXPECT_EQ(resolve_name(kChannel, stale_router, load_console_state()).value().name, "/game/1");
  EXPECT_EQ(resolve_name(kChannel, router, load_console_state()).value().name, "/game/2");
  console_disk.cut_power();
  EXPECT_THAT(resolve_name(kChannel, stale_router, load_console_state()),
              has_error(ErrorCode::kUnavailable, "has seen version 2"));
  ASSERT_THAT(set_channel("/game/1"), is_success());
  EXPECT_EQ(resolve_name(kChannel, router, load_console_state()).value().name, "/game/1");
  EXPECT_EQ(console_disk.list_directory("/state").value().size(), 2);  // The newest record and the first one.
}

TEST_F(ChannelTest, SavedRecordOfAnUntrustedKeyIsIgnored) {
  constexpr PrivateKey kOtherKey{{9}};
  const ChannelPointer pointer = sign_channel_pointer({kChannel, {"/game/9", ContentId{}}}, kOtherKey);
  ASSERT_THAT(save_channel_record(console_disk, "/state",
                                  sign_name_record(9, pointer, RecordStage::kCommitted, kOtherKey)),
              is_success());
  EXPECT_EQ(resolve_name(kChannel, router, load_console_state()).value().name, "/game/1");
}

TEST_F(ChannelTest, FetchFailsIfItCannotSaveTheVersion) {
  console_disk.set_capacity(0);
  EXPECT_THAT(resolve_name(kChannel, router, load_console_state()),
              has_error(ErrorCode::kIo, "--state-directory"));
}

TEST_F(ChannelTest, WaitingConsoleOutlastsItsTimeoutAndAWithdrawnTarget) {
  const FetchNode& console = start_console(kChannel, {router}, {.after_channel_version = 1});
  network.run_for(30s);
  ASSERT_THAT(cluster.unpublish_name({"/game/1"}, all_origins), is_success());
  network.run_for(30s);
  EXPECT_TRUE(console.get_resolution().is_waiting);
  ASSERT_THAT(set_channel("/game/2"), is_success());
  EXPECT_EQ(wait_for_manifest(console, 50ms).value().name, "/game/2");
  EXPECT_EQ(console.get_resolution().channel_version, 2);
}

TEST_F(ChannelTest, WaitingConsoleLeavesARouterThatLosesTheOrigins) {
  const FetchNode& console =
      start_console(kChannel, {router, add_router(all_origins)}, {.after_channel_version = 1});
  network.run_for(30s);
  disconnect_host(router, all_origins);
  network.run_for(30s);
  ASSERT_THAT(set_channel("/game/2"), is_success());
  EXPECT_EQ(wait_for_manifest(console, 5s).value().name, "/game/2");
}

TEST_F(ChannelTest, HistoryKeepsTheLastRecordsAcrossAPowerLoss) {
  for (size_t index = 0; index < kMaxHistoryEntries; ++index)
    ASSERT_THAT(set_channel("/game/2"), is_success());
  network.run_for(1s);
  cluster.stop_origin(2);
  cluster.get_origin(2).disk.cut_power();
  cluster.restart_origin(2);
  const std::vector<NameRecord> history =
      cluster.send_store_request(2, HistoryRequest{kChannel}).value().history;
  ASSERT_EQ(history.size(), kMaxHistoryEntries);
  EXPECT_EQ(history.front().sequence_number, 2);
  EXPECT_EQ(history.back().sequence_number, kMaxHistoryEntries + 1);
}

/// Origins 0 and 1 have a switch of the channel to kTestName, which is under embargo.
class ScheduledSwitchTest : public ChannelTest {
 protected:
  void SetUp() override {
    ChannelTest::SetUp();
    ASSERT_THAT(publish_target(), is_success());
    const RecordSet target_records =
        cluster.change_name(make_lookup_request(kTestName, kTestPrivateKey), all_origins).value();
    const RecordSet records =
        cluster.change_name(make_switch_cancellation_request(kChannel, 1, kTestPrivateKey), all_origins)
            .value();
    scheduled_switch = {make_scheduled_switch(records, {kTestName}, target_records, kTestPrivateKey)};
    store_switch();
  }

  virtual void store_switch() {
    for (const size_t index : {0, 1})
      ASSERT_THAT(cluster.send_store_request(index, scheduled_switch), is_success());
  }

  Result<Manifest> publish_target() {
    TestPublisher& publisher = cluster.add_publisher(Bytes(7), {0, 1, 2});
    publisher.options.embargo_salt = Digest{};
    return cluster.finish_publish(publisher);
  }

  void release_target() {
    ASSERT_THAT(cluster.change_name(make_release_request({kTestName}, kImmediateRelease, kTestPrivateKey),
                                    all_origins),
                is_success());
    network.run_for(1s);
  }

  void expect_switch_at_the_release(const testing::Matcher<uint64_t>& next_version = 4) {
    network.run_for(1min);
    EXPECT_EQ(resolve_name(kChannel, router, load_console_state()).value().name, "/game/1");
    const FetchNode& console = start_console(kChannel, {router}, {.after_channel_version = 2});
    release_target();
    EXPECT_EQ(wait_for_manifest(console, 1ms).value().name, kTestName);
    EXPECT_EQ(resolve_name(kChannel, router, load_console_state()).value().name, kTestName);
    EXPECT_THAT(set_channel("/game/1").value().get_sequence_number(), next_version);
    EXPECT_EQ(resolve_name(kChannel, router, load_console_state()).value().name, "/game/1");
  }

  ScheduledSwitch scheduled_switch;
};

/// The switch is stored after the release of its target, and after an origin has accepted its unpublish.
class LateSwitchTest : public ScheduledSwitchTest {
 protected:
  void store_switch() override {}

  void store_switch_after_votes(const OriginIndexes& voter_indexes) {
    release_target();
    for (const size_t index : all_origins) {
      if (std::ranges::count(voter_indexes, index) == 0) cluster.fail_record_writes(index, ".vote");
    }
    kill_after_votes(make_unforced_unpublish_request(kTestName), voter_indexes);
    ScheduledSwitchTest::store_switch();
    network.run_for(10s);
  }
};

TEST_F(LateSwitchTest, SwitchWaitsForAnUnpublishThatAMajorityHasAccepted) {
  store_switch_after_votes({1, 2});
  EXPECT_EQ(resolve_name(kChannel, router).value().name, "/game/1");
}

TEST_F(LateSwitchTest, SwitchFollowsTheCancellationOfTheUnpublish) {
  store_switch_after_votes(all_origins);
  EXPECT_EQ(resolve_name(kChannel, router).value().name, "/game/1");
  ASSERT_THAT(cluster.change_name(make_lookup_request(kTestName, kTestPrivateKey), all_origins),
              is_success());
  network.run_for(1s);
  EXPECT_EQ(resolve_name(kChannel, router).value().name, kTestName);
}

TEST_F(LateSwitchTest, VoteOfAMinorityDelaysNoSwitch) {
  store_switch_after_votes({0});
  EXPECT_EQ(resolve_name(kChannel, router).value().name, kTestName);
}

/// Only origin 1 has the switch, and is stopped.
class SingleHolderSwitchTest : public ScheduledSwitchTest {
 protected:
  void store_switch() override {
    cluster.enable_witnesses();
    const std::set other_hosts{cluster.get_origin(0).host, cluster.get_origin(2).host};
    network.set_packet_filter(
        [other_hosts](const SentPacket& packet) { return !other_hosts.contains(packet.destination); });
    ASSERT_THAT(cluster.send_store_request(1, scheduled_switch), is_success());
    cluster.stop_origin(1);
    network.set_packet_filter({});
    for (const size_t index : {0, 2})
      ASSERT_FALSE(cluster.send_store_request(index, HistoryRequest{kChannel}).value().scheduled_switch);
  }
};

TEST_F(SingleHolderSwitchTest, HolderSwitchesAtTheReleaseAfterAPowerLoss) {
  cluster.get_origin(1).disk.cut_power();
  cluster.restart_origin(1);
  ASSERT_TRUE(cluster.wait_until_voting(1));
  cluster.stop_origin(0);
  expect_switch_at_the_release();
}

TEST_F(SingleHolderSwitchTest, HolderSwitchesAtTheReleaseAfterARestartWhileAnotherOriginIsDown) {
  cluster.stop_origin(0);
  cluster.restart_origin(1);
  expect_switch_at_the_release();
}

TEST_F(SingleHolderSwitchTest, HolderThatLosesPowerWhileAnotherOriginIsDownSwitchesOnceThatIsReplaced) {
  cluster.stop_origin(0);
  cluster.get_origin(1).disk.cut_power();
  cluster.restart_origin(1);
  network.run_for(1min);
  EXPECT_EQ(cluster.get_metric(1, "rankcast_origin_voting"), 0);
  cluster.wipe_origin(0);
  // The rebooted store may be a snapshot, so the lost disk starts an epoch.
  expect_switch_at_the_release(
      testing::Truly([](uint64_t version) { return get_slot(version) == 4 && get_epoch(version) > 0; }));
}

TEST_F(ScheduledSwitchTest, LaterChangeCancelsItAlsoOnAnOriginThatWasDown) {
  cluster.stop_origin(0);
  ASSERT_THAT(set_channel("/game/2"), is_success());
  release_target();
  cluster.restart_origin(0);
  network.run_for(5s);
  EXPECT_EQ(resolve_name(kChannel, add_router({0})).value().name, "/game/2");
  EXPECT_FALSE(cluster.send_store_request(0, HistoryRequest{kChannel}).value().scheduled_switch);
}

TEST_F(ScheduledSwitchTest, SurvivesTheReplacementOfEveryDisk) {
  for (const size_t index : all_origins) {
    cluster.wipe_origin(index);
    network.run_for(10s);
  }
  release_target();
  EXPECT_EQ(resolve_name(kChannel, router).value().name, kTestName);
}

TEST_F(ScheduledSwitchTest, LeavesItsVersionToAChosenVote) {
  kill_after_votes(make_set_request("/game/2"), all_origins);
  release_target();
  EXPECT_EQ(resolve_name(kChannel, router).value().name, "/game/1");
  EXPECT_EQ(set_channel("/game/1").value().get_sequence_number(), 4);
}

TEST_F(ScheduledSwitchTest, SetSucceedsWhileAVoteAndTheSwitchEachLackTheirQuorum) {
  const NameChangeRequest request = make_set_request("/game/2");
  cluster.stop_origin(2);
  const Signature signature =
      std::get<ChannelPointer>(request.proposer_options.choose_change({}).value()).signature;
  network.set_packet_filter([&](const SentPacket& packet) {
    return packet.source != command_host || packet.destination != cluster.get_origin(1).host ||
           !std::ranges::search(packet.datagram, signature);
  });
  kill_after_votes(request, {0});
  release_target();
  EXPECT_EQ(resolve_name(kChannel, router).value().name, "/game/1");
  EXPECT_EQ(set_channel("/game/2").value().get_sequence_number(), 4);
  EXPECT_EQ(resolve_name(kChannel, router).value().name, "/game/2");
  EXPECT_THAT(cluster.send_store_request(0, HistoryRequest{kChannel}).value().history,
              testing::Each(testing::Field(&NameRecord::sequence_number, testing::Ne(3))));
}

TEST_F(ScheduledSwitchTest, DoesNotFollowARepublishedTarget) {
  ASSERT_THAT(cluster.unpublish_name({kTestName}, all_origins), is_success());
  ASSERT_THAT(publish_target(), is_success());
  release_target();
  EXPECT_EQ(resolve_name(kChannel, router).value().name, "/game/1");
}

TEST_F(ScheduledSwitchTest, OriginRefusesAnUntrustedSigner) {
  const NameRecord record =
      sign_name_record(9, scheduled_switch.record.change, RecordStage::kCommitted, PrivateKey{{9}});
  EXPECT_THAT(cluster.send_store_request(0, ScheduledSwitch{record}),
              has_error(ErrorCode::kUntrusted, "untrusted key"));
}

}  // namespace
}  // namespace rankcast::testbed
