// Catching up, starting a network, and the documented procedures that change the set of origins.
#include <nlohmann/json.hpp>

#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

class MembershipTest : public testing::Test {
 protected:
  void stop_origins(const OriginIndexes& indexes) {
    for (const size_t index : indexes) cluster.stop_origin(index);
  }

  void restart_with_count(const OriginIndexes& indexes, uint16_t origin_count) {
    for (const size_t index : indexes) {
      cluster.get_origin(index).options.origin_count = origin_count;
      cluster.restart_origin(index);
      cluster.get_network().run_for(5s);
    }
  }

  void start_pair_with_unresolved_peers() {
    stop_origins({0, 1, 2, 3});
    for (const size_t index : {0, 1}) {
      TestOrigin& origin = cluster.get_origin(index);
      origin.options.origin_count = 0;
      cluster.wipe_origin(index);
      origin.node->set_peers({cluster.get_endpoints({1 - index}).front().address}, 2);
    }
  }

  /// Adds the origin `origin_count` to that many others, which keep their option. Returns their backups.
  std::vector<SimulatedFileSystem> back_up_during_addition(uint16_t origin_count) {
    stop_origins({0, 1, 2, 3});
    for (size_t index = 0; index <= origin_count; ++index) {
      cluster.get_origin(index).options.origin_count = index < origin_count ? origin_count : origin_count + 1;
      cluster.wipe_origin(index);
      cluster.get_network().run_for(5s);
    }
    std::vector<SimulatedFileSystem> backups(origin_count);
    for (size_t index = 0; index < origin_count; ++index) {
      EXPECT_EQ(get_stored_count(index), origin_count + 1);
      backups[index].copy_from(cluster.get_origin(index).disk);
    }
    return backups;
  }

  void restore_origin(size_t index, const SimulatedFileSystem& backup) {
    cluster.stop_origin(index);
    cluster.get_origin(index).disk.copy_from(backup);
    cluster.restart_origin(index);
    cluster.get_network().run_for(5s);
  }

  int get_stored_count(size_t index) {
    return cluster.get_origin(index).node->get_status()["voting"]["origin_count"].get<int>();
  }

  bool is_voting(size_t index) { return cluster.get_metric(index, "rankcast_origin_voting") > 0; }

  void expect_name_is_immutable_and_others_can_be_published(const OriginIndexes& indexes) {
    EXPECT_THAT(cluster.publish_content(Bytes(7), indexes), has_error(ErrorCode::kConflict, ""));
    EXPECT_THAT(cluster.publish_content(Bytes(7), indexes, "/other"), is_success());
    EXPECT_TRUE(cluster.serves_content(indexes, content));
  }

  void expect_no_decision(const OriginIndexes& indexes) {
    EXPECT_THAT(cluster.publish_content(Bytes(7), indexes), has_error(ErrorCode::kUnavailable, "majority"));
    EXPECT_THAT(cluster.unpublish_name({kTestName}, indexes), has_error(ErrorCode::kUnavailable, "majority"));
    EXPECT_THAT(cluster.fetch_content(indexes, "/unknown"), has_error(ErrorCode::kUnavailable, ""));
  }

  OriginCluster cluster{4};
  Bytes content = make_content(1000);
};

TEST_F(MembershipTest, ThreeOfFourEmptyOriginsStartANetworkThatTheLastOneJoins) {
  cluster.stop_origin(3);
  EXPECT_THAT(cluster.unpublish_name({kTestName}, {0}),
              has_error(ErrorCode::kUnavailable, "has not caught up"));
  ASSERT_THAT(cluster.publish_content(content, {0, 1}), is_success());
  restart_with_count({3}, 4);
  cluster.stop_origin(0);
  expect_name_is_immutable_and_others_can_be_published({2, 3});
}

TEST_F(MembershipTest, WipedOriginStartsNoNetworkWithOneThatHasNeverJoined) {
  stop_origins({0, 1, 2, 3});
  restart_with_count({1, 2}, 3);
  expect_no_decision({1, 2});
}

TEST_F(MembershipTest, WipedOriginsWithoutACountStartNoNetworkWhileTheirPeersAreDown) {
  stop_origins({0, 1, 2, 3});
  for (const size_t index : {2, 3}) {
    cluster.get_origin(index).options.origin_count = 0;
    cluster.wipe_origin(index);
  }
  expect_no_decision({2, 3});
}

TEST_F(MembershipTest, OriginsWithoutACountOrPeersStartNoNetwork) {
  stop_origins({0, 1, 2, 3});
  for (const size_t index : {0, 1, 2, 3}) {
    cluster.get_origin(index).options.origin_count = 0;
    cluster.get_origin(index).options.peers.clear();
    cluster.wipe_origin(index);
  }
  const HostId router_host = cluster.add_host({2, 3});
  const auto router = cluster.start_router(router_host, {2, 3}, make_trust_store());
  for (const OriginIndexes& pair : {OriginIndexes{0, 1}, OriginIndexes{2, 3}})
    EXPECT_THAT(cluster.publish_content(content, pair), has_error(ErrorCode::kUnavailable, "--origin-count"));
  restart_with_count({0}, 4);
  EXPECT_THAT(cluster.publish_content(content, {0, 1, 2, 3}), is_success());
  cluster.get_network().stop_node(router_host);
}

TEST_F(MembershipTest, WipedMajorityStartsNoNetworkWhileARouterKnowsARecord) {
  ASSERT_THAT(cluster.publish_content(content, {0, 3}), is_success());
  const HostId router_host = cluster.add_host({0});
  const auto router = cluster.start_router(router_host, {0}, make_trust_store());
  cluster.get_network().run_for(1s);
  cluster.stop_origin(3);
  for (const size_t index : {0, 1, 2}) cluster.wipe_origin(index);
  expect_no_decision({0, 1, 2});
  cluster.restart_origin(3);
  expect_name_is_immutable_and_others_can_be_published({0, 1});
  cluster.get_network().stop_node(router_host);
}

TEST_F(MembershipTest, RestoredMajorityWaitsForTheOnlyIntactStore) {
  cluster.get_network().run_for(1s);
  std::array<SimulatedFileSystem, 3> backups;
  for (const size_t index : {0, 1, 2}) backups[index].copy_from(cluster.get_origin(index).disk);
  ASSERT_THAT(cluster.publish_content(content, {0, 3}), is_success());
  stop_origins({0, 1, 2, 3});
  for (const size_t index : {0, 1, 2}) cluster.get_origin(index).disk.copy_from(backups[index]);
  restart_with_count({0, 1, 2}, 4);
  expect_no_decision({0, 1, 2});
  cluster.restart_origin(3);
  expect_name_is_immutable_and_others_can_be_published({0, 1});
}

TEST_F(MembershipTest, RestoredMajorityKeepsTheCountOfAnAdditionWhileTheNewOriginIsDown) {
  const auto backups = back_up_during_addition(3);
  ASSERT_THAT(cluster.publish_content(content, {0, 3}), is_success());
  stop_origins({0, 1, 2, 3});
  for (const size_t index : {0, 1, 2}) restore_origin(index, backups[index]);
  expect_no_decision({0, 1, 2});
  cluster.restart_origin(3);
  expect_name_is_immutable_and_others_can_be_published({0, 1});
}

TEST_F(MembershipTest, RestoreDuringAnAdditionDoesNotTrustASnapshot) {
  const auto backups = back_up_during_addition(3);
  SimulatedFileSystem snapshot;
  snapshot.copy_from(cluster.get_origin(1).disk, CopyKind::kSnapshot);
  cluster.stop_origin(2);
  ASSERT_THAT(cluster.publish_content(content, {0, 3}), is_success());
  stop_origins({0, 1, 3});
  cluster.get_origin(1).disk.copy_from(snapshot, CopyKind::kSnapshot);
  restart_with_count({1, 2}, 3);
  restore_origin(0, backups[0]);
  expect_no_decision({0, 1, 2});
  cluster.restart_origin(3);
  expect_name_is_immutable_and_others_can_be_published({0, 1});
}

TEST_F(MembershipTest, RestoredStoresDropTheCountOfARetiredOriginBesideAnIntactOne) {
  for (const uint16_t origin_count : {2, 3}) {
    const auto backups = back_up_during_addition(origin_count);
    const OriginIndexes indexes = origin_count == 2 ? OriginIndexes{0, 1} : OriginIndexes{0, 1, 2};
    restart_with_count(indexes, origin_count + 1);
    cluster.stop_origin(origin_count);
    restart_with_count(indexes, origin_count);
    ASSERT_THAT(cluster.publish_content(content, {0, 1}), is_success());
    for (size_t index = 1; index < origin_count; ++index) cluster.stop_origin(index);
    for (size_t index = 1; index < origin_count; ++index) restore_origin(index, backups[index]);
    restart_with_count({1}, origin_count);
    for (const size_t index : indexes) EXPECT_EQ(get_stored_count(index), origin_count);
    expect_name_is_immutable_and_others_can_be_published({0, 1});
  }
}

TEST_F(MembershipTest, RestoredStoresThatAllCountARetiredOriginRetireItAgain) {
  const auto backups = back_up_during_addition(3);
  stop_origins({0, 1, 2, 3});
  for (const size_t index : {0, 1, 2}) restore_origin(index, backups[index]);
  restart_with_count({0, 1, 2}, 4);
  restart_with_count({0, 1, 2}, 3);
  cluster.stop_origin(2);
  EXPECT_THAT(cluster.publish_content(content, {0, 1}), is_success());
}

TEST_F(MembershipTest, ReplacedStoreThatReturnsDoesNotCountAsIntact) {
  stop_origins({0, 1, 2, 3});
  restart_with_count({0, 1, 2}, 3);
  const SimulatedFileSystem replaced_disk = cluster.get_origin(1).disk;
  cluster.wipe_origin(1);
  cluster.get_network().run_for(1s);
  cluster.stop_origin(2);
  ASSERT_THAT(cluster.publish_content(content, {0, 1}), is_success());
  stop_origins({0, 1});
  cluster.get_origin(1).disk = replaced_disk;
  restart_with_count({1, 2}, 3);
  expect_no_decision({1, 2});
  cluster.restart_origin(0);
  expect_name_is_immutable_and_others_can_be_published({1, 2});
}

TEST_F(MembershipTest, SnapshotDoesNotVoteWithARunningOriginThatHasMissedThePublish) {
  stop_origins({0, 1, 2, 3});
  restart_with_count({0, 1, 2}, 3);
  SimulatedFileSystem snapshot;
  snapshot.copy_from(cluster.get_origin(0).disk, CopyKind::kSnapshot);
  const HostId lagging_host = cluster.get_origin(2).host;
  cluster.get_network().set_packet_filter([&](const SentPacket& packet) {
    return packet.source != lagging_host && packet.destination != lagging_host;
  });
  ASSERT_THAT(cluster.publish_content(content, {0, 1}), is_success());
  stop_origins({0, 1});
  cluster.get_network().set_packet_filter({});
  cluster.get_origin(0).disk.copy_from(snapshot, CopyKind::kSnapshot);
  cluster.restart_origin(0);
  expect_no_decision({0, 2});
  cluster.restart_origin(1);
  expect_name_is_immutable_and_others_can_be_published({0, 2});
}

TEST_F(MembershipTest, ReplacedOriginThatKeptRunningFormsNoMajorityWithALaggingOne) {
  stop_origins({0, 1, 2, 3});
  restart_with_count({0, 1, 2}, 3);
  const auto isolate_origin = [this](size_t index) {
    cluster.get_network().set_packet_filter(
        [this, host = cluster.get_origin(index).host,
         replaced_host = cluster.get_origin(2).host](const SentPacket& packet) {
          return packet.source != host && packet.destination != host && packet.source != replaced_host &&
                 packet.destination != replaced_host;
        });
  };
  isolate_origin(2);
  cluster.get_network().run_for(5s);
  restart_with_count({3}, 3);
  isolate_origin(1);
  ASSERT_THAT(cluster.publish_content(content, {0, 3}), is_success());
  stop_origins({0, 3});
  cluster.get_network().set_packet_filter({});
  EXPECT_THAT(cluster.publish_content(Bytes(7), {1, 2}), has_error(ErrorCode::kUnavailable, "majority"));
  cluster.stop_origin(2);
  restart_with_count({0, 3}, 3);
  cluster.stop_origin(0);
  expect_name_is_immutable_and_others_can_be_published({1, 3});
}

TEST_F(MembershipTest, ReplacementCopiesTheContentOfARemovedKey) {
  ASSERT_THAT(cluster.publish_content(content, {0, 1}), is_success());
  for (const size_t index : {0, 1, 2, 3}) {
    cluster.get_origin(index).options.trust_store = make_trust_store(PrivateKey{{9}});
    cluster.get_origin(index).node->set_trust_store(cluster.get_origin(index).options.trust_store);
  }
  for (const size_t index : {0, 1, 2, 3}) {
    cluster.wipe_origin(index);
    ASSERT_TRUE(cluster.wait_until([&] {
      return is_voting(index) && cluster.get_metric(index, "rankcast_origin_replication_backlog") == 0;
    }));
  }
  for (const size_t index : {0, 1, 2, 3}) {
    cluster.get_origin(index).options.trust_store = make_trust_store();
    cluster.get_origin(index).node->set_trust_store(make_trust_store());
  }
  cluster.isolate_origins();
  for (const size_t index : {0, 1, 2, 3}) EXPECT_TRUE(cluster.serves_content({index}, content));
}

TEST_F(MembershipTest, OneOfThreeOriginsCanBeRetired) {
  stop_origins({0, 1, 2, 3});
  restart_with_count({0, 1, 2}, 3);
  ASSERT_THAT(cluster.publish_content(content, {0, 1}), is_success());
  cluster.stop_origin(2);
  for (const size_t index : {0, 1}) {
    restart_with_count({index}, 2);
    EXPECT_TRUE(is_voting(index));
  }
  expect_name_is_immutable_and_others_can_be_published({0, 1});
}

TEST_F(MembershipTest, OriginsWithoutACountWaitForPeersWithoutAnAddress) {
  start_pair_with_unresolved_peers();
  expect_no_decision({0, 1});
}

TEST_F(MembershipTest, OriginsWithoutACountKeepWaitingAfterTheirLinkHasFailed) {
  start_pair_with_unresolved_peers();
  for (const bool is_link_up : {true, false, true}) {
    cluster.get_network().set_packet_filter(
        [is_link_up](const SentPacket& /*packet*/) { return is_link_up; });
    cluster.get_network().run_for(30s);
  }
  expect_no_decision({0, 1});
}

TEST_F(MembershipTest, MajorityVotesAfterAllOriginsLosePower) {
  ASSERT_THAT(cluster.publish_content(content, {0, 1}), is_success());
  stop_origins({0, 1, 2, 3});
  for (const size_t index : {1, 2, 3}) cluster.get_origin(index).disk.cut_power();
  restart_with_count({1, 2, 3}, 4);
  expect_name_is_immutable_and_others_can_be_published({2, 3});
}

TEST_F(MembershipTest, CountThatIsMissingOrTooLowIsLearnedDurably) {
  for (const uint16_t configured_count : {0, 2}) {
    for (const size_t index : {0, 1, 2, 3}) {
      cluster.get_origin(index).options.origin_count = configured_count;
      cluster.wipe_origin(index);
    }
    ASSERT_THAT(cluster.publish_content(content, {0, 1}), is_success());
    cluster.get_network().run_for(1s);
    stop_origins({0, 1, 2, 3});
    restart_with_count({0, 1}, configured_count);
    expect_no_decision({0, 1});
  }
}

TEST_F(MembershipTest, AddedOriginVotesAndRaisesTheMajority) {
  stop_origins({0, 1, 2, 3});
  restart_with_count({0, 1, 2}, 3);
  ASSERT_THAT(cluster.publish_content(content, {0, 1}), is_success());
  restart_with_count({3, 0, 1, 2}, 4);
  cluster.stop_origin(0);
  expect_name_is_immutable_and_others_can_be_published({2, 3});
  cluster.stop_origin(3);
  expect_no_decision({1, 2});
}

TEST_F(MembershipTest, RetiredOriginLowersTheMajority) {
  ASSERT_THAT(cluster.publish_content(content, {2, 3}), is_success());
  cluster.stop_origin(3);
  restart_with_count({0, 1, 2}, 3);
  cluster.stop_origin(2);
  expect_name_is_immutable_and_others_can_be_published({0, 1});
}

TEST_F(MembershipTest, EveryOriginCanBeReplacedInTurn) {
  const Manifest manifest = cluster.publish_content(content, {0, 1}).value();
  for (const size_t index : {0, 1, 2, 3}) {
    cluster.wipe_origin(index);
    ASSERT_TRUE(cluster.wait_until([&] { return is_voting(index); }) &&
                cluster.wait_until_held(index, manifest));
  }
  cluster.stop_origin(0);
  expect_name_is_immutable_and_others_can_be_published({2, 3});
}

TEST_F(MembershipTest, SurvivorsOfALostMajorityContinueWithALowerCount) {
  ASSERT_THAT(cluster.publish_content(content, {0, 1, 2, 3}), is_success());
  stop_origins({2, 3});
  cluster.wipe_origin(1);
  expect_no_decision({0, 1});
  EXPECT_FALSE(is_voting(1));
  restart_with_count({0, 1}, 2);
  expect_name_is_immutable_and_others_can_be_published({0, 1});
}

}  // namespace
}  // namespace rankcast::testbed
