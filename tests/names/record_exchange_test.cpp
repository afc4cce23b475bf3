// Routers that reach no read quorum copy each other's records.
#include <gtest/gtest.h>

#include "content/sequence_number.hpp"
#include "testbed/routing_network/routing_network.hpp"

namespace rankcast::testbed {
namespace {

struct RecordExchangeTest : testing::Test, RoutingNetwork {
  RecordExchangeTest() {
    announce_record(origin, publication);
    run_for(1s);
  }

  bool has_manifest(HostId host) {
    return get_agent(host).find_manifest(publication->get_manifest()->content_id) != nullptr;
  }

  RecordPointer publication = make_publication("/game/patch", "content");
  HostId origin = add_origin();
  HostId core = add_router();
  HostId regional = add_router();
  HostId edge = add_router();
  LinkId origin_link = connect_nodes(core, origin);
  LinkId core_link = connect_nodes(regional, core);
  LinkId edge_link = connect_nodes(edge, regional);
};

TEST_F(RecordExchangeTest, RestartedRoutersCopyEveryNameAndThenSendNothing) {
  for (int index = 0; index < 100; ++index)
    announce_record(origin, make_publication(fmt::format("/game/{}", index), "other"));
  run_for(1s);
  block_link(origin_link);
  run_for(2s);
  for (const HostId host : {regional, edge}) restart_node(host);
  run_for(3s);
  EXPECT_EQ(get_agent(edge).get_catalog().get_name_count(), 101);
  EXPECT_TRUE(has_manifest(edge));
  const double message_count = get_node(regional).get_metric("rankcast_routing_sent_messages_total");
  run_for(30s);
  EXPECT_EQ(get_node(regional).get_metric("rankcast_routing_sent_messages_total"), message_count);
  EXPECT_EQ(get_busy_loop_count(), 0);
}

TEST_F(RecordExchangeTest, RestartedRouterCopiesChannelsWithTheLongestNames) {
  const auto make_name = [](int index) { return fmt::format("/game/{:0{}}", index, kMaxNameBytes - 6); };
  for (int index = 1; index <= 64; ++index) {
    const ChannelPointer pointer = sign_channel_pointer(
        {.name = make_name(index), .target = {make_name(0), ContentId{}}}, kPublisherKey);
    announce_record(origin, std::make_shared<const NameRecord>(
                                sign_name_record(1, pointer, RecordStage::kCommitted, kPublisherKey)));
  }
  run_for(1s);
  block_link(origin_link);
  run_for(2s);
  restart_node(edge);
  run_for(3s);
  EXPECT_EQ(get_agent(edge).get_catalog().get_name_count(), 65);
}

TEST_F(RecordExchangeTest, AWithdrawalReachesRoutersThatMissedItAndSupersedesAStoredRecord) {
  block_link(core_link);
  announce_record(origin, make_withdrawal("/game/patch"));
  run_for(20s);
  block_link(origin_link);
  run_for(2s);
  ASSERT_TRUE(has_manifest(edge));
  unblock_link(core_link);
  run_for(3s);
  EXPECT_EQ(get_node(edge).revoked_contents.size(), 1);

  restart_node(edge);
  ASSERT_TRUE(run_until([&] { return get_agent(edge).has_exhausted_record_sources(get_time()); }, 5s));
  get_agent(edge).add_stored_records({publication.get(), 1});
  EXPECT_FALSE(has_manifest(edge));
}

TEST_F(RecordExchangeTest, UntrustedSignerKeepsATrustedManifestButReplacesNoRecord) {
  const auto sign_with_untrusted_key = [](const NameChange& change) {
    return sign_name_record(9, change, RecordStage::kCommitted, PrivateKey{{99}});
  };
  const RecordPointer withdrawal = make_withdrawal("/game/patch");
  announce_record(origin, withdrawal);
  run_for(1s);
  block_link(origin_link);
  run_for(3s);
  const RecordPointer repeated = make_publication("/game/repeated", "repeated");
  const Manifest untrusted = sign_manifest({.name = "/game/untrusted"}, PrivateKey{{99}});
  get_agent(edge).add_stored_records(std::array{sign_with_untrusted_key(repeated->change),
                                                sign_with_untrusted_key(publication->change),
                                                sign_with_untrusted_key(untrusted)});
  run_for(1s);
  for (const HostId host : {edge, core}) {
    const Catalog& catalog = get_agent(host).get_catalog();
    EXPECT_NE(catalog.find_manifest(repeated->get_manifest()->content_id), nullptr);
    EXPECT_EQ(catalog.get_records("/game/repeated").get_sequence_number(), 0);
    EXPECT_EQ(*catalog.get_records("/game/patch").find_current_record(), *withdrawal);
    EXPECT_EQ(catalog.get_name_count(), 2);
  }
}

TEST_F(RecordExchangeTest, StoredNamesThatTheOriginsLackAreRevokedAndNeverSentToThem) {
  block_link(origin_link);
  run_for(3s);
  get_agent(edge).add_stored_records(std::array{*make_publication("/previous/network", "old")});
  run_for(1s);
  EXPECT_EQ(get_agent(core).get_catalog().get_name_count(), 2);
  unblock_link(origin_link);
  run_for(3s);
  EXPECT_EQ(get_agent(edge).get_catalog().get_name_count(), 1);
  EXPECT_EQ(get_node(edge).revoked_contents.size(), 1);
  EXPECT_EQ(*get_node(origin).last_record, *publication);
}

/// Of three origins, only `lone_origin` stays reachable. It misses what `other_origin` announces.
struct MinorityRecordExchangeTest : testing::Test, RoutingNetwork {
  MinorityRecordExchangeTest() {
    for (const HostId origin : {lone_origin, other_origin}) announce_record(origin, publication);
    run_for(1s);
  }

  void disconnect_other_origin() {
    block_link(other_link);
    run_for(20s);
  }

  /// The origin has `publication`, and has not caught up.
  void restart_incomplete_origin(HostId origin) {
    stop_node(origin);
    RoutingNode& node = *restarted_origins.emplace_back(std::make_unique<RoutingNode>(
        make_face_options(Role::kOrigin, get_node_name(origin)), make_trust_store()));
    node.agent.start_origin({.store_id = make_store_id(compute_sha256(as_byte_span(get_node_name(origin)))),
                             .origin_count = 3,
                             .label = get_node_name(origin)});
    node.agent.add_local_record(publication, HoldingState::kHeld);
    start_node(origin, node);
  }

  void store_record(HostId host, const RecordPointer& record) {
    get_agent(host).add_stored_records({record.get(), 1});
  }

  bool has_manifest(HostId host, const RecordPointer& record) {
    return get_agent(host).find_manifest(record->get_manifest()->content_id) != nullptr;
  }

  RecordPointer publication = make_publication("/game/1.0", "content");
  RecordPointer later_publication = make_publication("/game/1.1", "hotfix");
  HostId lone_origin = add_origin(3);
  HostId other_origin = add_origin(3);
  HostId parent = add_router();
  HostId edge = add_router();
  LinkId lone_link = connect_nodes(parent, lone_origin);
  LinkId other_link = connect_nodes(parent, other_origin);
  LinkId edge_link = connect_nodes(edge, parent);
  std::vector<std::unique_ptr<RoutingNode>> restarted_origins;
};

TEST_F(MinorityRecordExchangeTest, RestartedRouterCopiesARollbackThatTheOriginHasMissed) {
  announce_record(other_origin, later_publication);
  announce_record(other_origin, make_withdrawal("/game/1.0"));
  run_for(1s);
  disconnect_other_origin();
  for (const bool is_origin_current : {true, false}) {
    if (!is_origin_current) restart_incomplete_origin(lone_origin);
    run_for(20s);
    ASSERT_EQ(get_agent(parent).list_remote_origins().size(), 1);
    ASSERT_EQ(get_agent(parent).is_catalog_synchronized(), is_origin_current);
    restart_node(edge);
    EXPECT_TRUE(run_until([&] { return get_agent(edge).has_exhausted_record_sources(get_time()); }, 5s));
    EXPECT_FALSE(has_manifest(edge, publication));
    EXPECT_TRUE(has_manifest(edge, later_publication));
  }
  run_for(5s);
  const double message_count = get_node(edge).get_metric("rankcast_routing_sent_messages_total");
  run_for(30s);
  EXPECT_EQ(get_node(edge).get_metric("rankcast_routing_sent_messages_total"), message_count);
  EXPECT_EQ(get_busy_loop_count(), 0);
}

TEST_F(MinorityRecordExchangeTest, RouterThatHasHadAReadQuorumCopiesNoLostRecord) {
  disconnect_other_origin();
  restart_node(edge);
  store_record(edge, later_publication);
  run_for(10s);
  EXPECT_FALSE(has_manifest(parent, later_publication));
}

TEST_F(MinorityRecordExchangeTest, RestartedRouterCopiesNoRecordFromBeforeTheEpochOfACurrentOrigin) {
  announce_record(lone_origin, make_publication("/game/recovered", "recovered", kSlotsPerEpoch + 1));
  disconnect_other_origin();
  store_record(parent, later_publication);
  restart_node(edge);
  run_for(10s);
  EXPECT_TRUE(has_manifest(edge, publication));
  EXPECT_FALSE(has_manifest(edge, later_publication));
}

TEST_F(MinorityRecordExchangeTest, ReadQuorumDropsACopiedRecordOfAnEarlierEpoch) {
  for (const HostId origin : {lone_origin, other_origin}) restart_incomplete_origin(origin);
  run_for(20s);
  store_record(parent, make_withdrawal("/game/1.0"));
  run_for(5s);
  EXPECT_FALSE(has_manifest(edge, publication));
  for (const auto& node : restarted_origins) {
    node->agent.set_voter_status({.state = VoterState::kCurrent,
                                  .is_discovering = false,
                                  .origin_count = 3,
                                  .max_round = kSlotsPerEpoch});
  }
  run_for(5s);
  for (const HostId host : {parent, edge}) EXPECT_TRUE(has_manifest(host, publication));
}

}  // namespace
}  // namespace rankcast::testbed
