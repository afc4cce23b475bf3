#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "testbed/routing_network/routing_network.hpp"

namespace rankcast::testbed {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

/// Starts with one origin that holds one publication, and one router that names it.
struct RoutingAgentTest : testing::Test, RoutingNetwork {
  RoutingAgentTest() { announce_record(origin, publication); }

  HostId add_router_below(std::initializer_list<HostId> parents) {
    const HostId host = add_router();
    for (const HostId parent : parents) connect_nodes(host, parent);
    return host;
  }

  HostId add_holder_above(HostId child) {
    const HostId host = add_origin();
    announce_record(host, publication);
    connect_nodes(child, host);
    return host;
  }

  std::vector<HostId> get_next_hops(HostId host) { return list_next_hops(host, content_id); }

  bool is_published(HostId host) {
    return !get_agent(host).get_catalog().get_records("/game/patch").list_manifests().empty();
  }

  RecordPointer publication = make_publication("/game/patch", "content");
  ContentId content_id = publication->get_manifest()->content_id;
  RecordPointer tombstone = make_withdrawal("/game/patch");
  HostId origin = add_origin();
  HostId router = add_router();
  LinkId origin_link = connect_nodes(router, origin);
};

TEST_F(RoutingAgentTest, ButterflyUsesBothInputsOfTheMiddleRouter) {
  const HostId right = add_router_below({origin});
  const HostId middle = add_router_below({router, right});
  const HostId bottom = add_router_below({middle});
  run_for(500ms);
  EXPECT_THAT(get_next_hops(router), ElementsAre(origin));
  EXPECT_THAT(get_next_hops(middle), ElementsAre(router, right));
  EXPECT_THAT(get_next_hops(bottom), ElementsAre(middle));
  EXPECT_EQ(get_agent(bottom).get_route(content_id).distance, 3);
}

TEST_F(RoutingAgentTest, RoutesLeadToAllNearestHoldersOnly) {
  const HostId second_holder = add_holder_above(router);
  connect_nodes(router, add_origin());
  add_holder_above(add_router_below({router}));
  run_for(500ms);
  EXPECT_THAT(get_next_hops(router), ElementsAre(origin, second_holder));
}

TEST_F(RoutingAgentTest, IdleNetworkSendsNoRoutingMessage) {
  run_for(1s);
  const double message_count = get_node(router).get_metric("rankcast_routing_sent_messages_total");
  run_for(60s);
  EXPECT_EQ(get_node(router).get_metric("rankcast_routing_sent_messages_total"), message_count);
  EXPECT_EQ(get_busy_loop_count(), 0U);
}

TEST_F(RoutingAgentTest, RingReversesWhileALinkIsDown) {
  const HostId child = add_router_below({router, add_router_below({add_router_below({origin})})});
  run_for(1s);
  block_link(origin_link);
  run_for(2s);
  EXPECT_THAT(get_next_hops(router), ElementsAre(child));
  unblock_link(origin_link);
  run_for(500ms);
  EXPECT_THAT(get_next_hops(router), ElementsAre(origin));
  EXPECT_THAT(get_next_hops(child), ElementsAre(router));
}

TEST_F(RoutingAgentTest, QuarantineSelectsALongerPathUntilItEnds) {
  const HostId detour = add_router_below({origin, router});
  run_for(1s);
  get_agent(router).quarantine_face(get_time(), get_agent(router).get_route(content_id).next_hops.at(0),
                                    get_time() + 5s);
  run_for(200ms);
  EXPECT_THAT(get_next_hops(router), ElementsAre(detour));
  run_for(5s);
  EXPECT_THAT(get_next_hops(router), ElementsAre(origin));
}

TEST_F(RoutingAgentTest, QuarantinedNeighborIsTheLastResort) {
  run_for(1s);
  get_agent(router).quarantine_face(get_time(), get_agent(router).get_route(content_id).next_hops.at(0),
                                    get_time() + 5s);
  run_for(200ms);
  EXPECT_THAT(get_next_hops(router), ElementsAre(origin));
}

TEST_F(RoutingAgentTest, MutualPeersUseOneFaceAndEitherSuffices) {
  get_agent(origin).set_peers({get_address(router), get_address(router)});
  run_for(1s);
  EXPECT_EQ(get_node(router).faces.list_faces().size(), 2U);
  EXPECT_THAT(get_next_hops(router), ElementsAre(origin));
  get_agent(router).set_peers({});
  run_for(100ms);
  EXPECT_THAT(get_next_hops(router), ElementsAre(origin));
  get_agent(origin).set_peers({});
  run_for(100ms);
  EXPECT_THAT(get_next_hops(router), IsEmpty());
}

TEST_F(RoutingAgentTest, ReloadingTheSamePeersKeepsTheirFaces) {
  run_for(1s);
  const Route route = get_agent(router).get_route(content_id);
  get_agent(router).set_peers({get_address(origin)});
  run_for(1s);
  EXPECT_EQ(get_agent(router).get_route(content_id), route);
}

TEST_F(RoutingAgentTest, OriginRelaysTheCatalogButIsNoNextHopForContentThatItLacks) {
  const HostId empty_origin = add_origin();
  connect_nodes(empty_origin, origin);
  const HostId edge = add_router_below({empty_origin});
  run_for(1s);
  EXPECT_THAT(get_node(empty_origin).last_record, testing::Pointee(*publication));
  EXPECT_THAT(get_next_hops(empty_origin), ElementsAre(origin));
  EXPECT_NE(get_agent(edge).find_manifest(content_id), nullptr);
  EXPECT_THAT(get_next_hops(edge), IsEmpty());
  announce_record(empty_origin, publication);
  run_for(100ms);
  EXPECT_THAT(get_next_hops(edge), ElementsAre(empty_origin));
}

TEST_F(RoutingAgentTest, OriginInACrashLoopLeavesNoState) {
  const HostId edge = add_router_below({router});
  for (int restart_index = 0; restart_index < 300; ++restart_index) {
    restart_node(origin);
    announce_record(origin, publication);
    run_for(1s);
    ASSERT_THAT(get_next_hops(edge), ElementsAre(router));
    ASSERT_EQ(get_agent(edge).get_status()["catalog"]["entry_count"], 1);
  }
}

TEST_F(RoutingAgentTest, ManifestOutlivesTheOutageOfItsHolders) {
  run_for(1s);
  stop_node(origin);
  run_for(600s);
  EXPECT_THAT(get_next_hops(router), IsEmpty());
  EXPECT_NE(get_agent(router).find_manifest(content_id), nullptr);
}

TEST_F(RoutingAgentTest, RestartedRoutersRouteBeforeALargeCatalogHasLoaded) {
  constexpr int kNameCount = 2000;
  const HostId second_holder = add_holder_above(router);
  for (int index = 1; index < kNameCount; ++index) {
    publication = make_publication(fmt::format("/game/{}", index), std::to_string(index));
    for (const HostId host : {origin, second_holder}) announce_record(host, publication);
  }
  content_id = publication->get_manifest()->content_id;
  const HostId edge = add_router_below({router});
  while (get_next_hops(edge).empty() && get_elapsed_time() < 1s) run_for(10ms);
  EXPECT_LE(get_elapsed_time(), 200ms);
  EXPECT_THAT(get_next_hops(router), ElementsAre(origin, second_holder));
  EXPECT_FALSE(get_agent(edge).is_catalog_synchronized());

  ASSERT_TRUE(run_until([&] { return get_agent(edge).is_catalog_synchronized(); }, 10s));
  EXPECT_EQ(get_agent(edge).get_status()["catalog"]["entry_count"], 2 * kNameCount);
  EXPECT_EQ(get_node(edge).get_metric("rankcast_catalog_signature_checks_total"), kNameCount);
}

TEST_F(RoutingAgentTest, TwoDamagedHoldersRepairInTurn) {
  const HostId second_router = add_router_below({router});
  const HostId second_holder = add_holder_above(second_router);
  run_for(1s);
  for (const HostId host : {origin, second_holder}) get_agent(host).mark_content_damaged(content_id);
  run_for(5s);
  const bool is_first_withdrawn = !get_next_hops(origin).empty();
  const HostId withdrawn = is_first_withdrawn ? origin : second_holder;
  const HostId announced = is_first_withdrawn ? second_holder : origin;
  EXPECT_EQ(get_agent(withdrawn).get_route(content_id).distance, 3);
  EXPECT_THAT(get_next_hops(router), ElementsAre(is_first_withdrawn ? second_router : origin));

  get_agent(withdrawn).mark_content_repaired(content_id);
  run_for(3s);
  EXPECT_THAT(get_next_hops(router), ElementsAre(is_first_withdrawn ? origin : second_router));
  get_agent(announced).mark_content_repaired(content_id);
  run_for(1s);
  EXPECT_THAT(get_next_hops(router), ElementsAre(origin));
  EXPECT_THAT(get_next_hops(second_router), ElementsAre(second_holder));
}

TEST_F(RoutingAgentTest, RejectionsFromBeforeAWithdrawalDoNotEndIt) {
  const HostId second_holder = add_holder_above(router);
  run_for(1s);
  get_agent(origin).mark_content_damaged(content_id);
  for (int step = 0; step < 10; ++step) {
    run_for(100ms);
    get_agent(origin).end_withdrawal(get_time(), content_id);
    ASSERT_THAT(get_next_hops(router), ElementsAre(second_holder));
  }
}

TEST_F(RoutingAgentTest, DamagedHolderServesWhenNoOtherIsReachable) {
  const HostId second_holder = add_holder_above(router);
  get_agent(origin).mark_content_damaged(content_id);
  run_for(1s);
  EXPECT_THAT(get_next_hops(router), ElementsAre(second_holder));
  stop_node(second_holder);
  run_for(2s);
  EXPECT_THAT(get_next_hops(router), ElementsAre(origin));
}

TEST_F(RoutingAgentTest, ContentIsRevokedWithItsLastName) {
  announce_record(origin, make_publication("/game/alias", "content"));
  announce_record(origin, tombstone);
  run_for(1s);
  EXPECT_FALSE(is_published(router));
  EXPECT_THAT(get_next_hops(router), ElementsAre(origin));
  EXPECT_THAT(get_node(router).revoked_contents, IsEmpty());
  announce_record(origin, make_withdrawal("/game/alias"));
  run_for(1s);
  EXPECT_EQ(get_agent(router).find_manifest(content_id), nullptr);
  EXPECT_THAT(get_node(router).revoked_contents, Contains(content_id));
}

TEST_F(RoutingAgentTest, ContentIsRevokedWhenItsKeyLeavesTheTrustStore) {
  run_for(1s);
  EXPECT_THAT(get_agent(router).list_service_errors(), IsEmpty());
  get_agent(router).set_trust_store({});
  run_for(1s);
  EXPECT_THAT(get_node(router).revoked_contents, ElementsAre(content_id));
  EXPECT_THAT(get_agent(router).list_service_errors(),
              ElementsAre(testing::Field(&ServiceError::reason, "untrusted_catalog")));
}

TEST_F(RoutingAgentTest, UnreachableOriginIsAServiceErrorAndRevokesNothing) {
  run_for(1s);
  EXPECT_THAT(get_agent(origin).list_service_errors(), IsEmpty());
  stop_node(origin);
  run_for(60s);
  EXPECT_THAT(get_node(router).revoked_contents, IsEmpty());
  EXPECT_THAT(get_agent(router).list_service_errors(),
              ElementsAre(testing::Field(&ServiceError::reason, "no_route")));
}

TEST_F(RoutingAgentTest, RouterKeepsAndReportsATombstoneWhoseHolderIsDown) {
  const HostId partitioned = add_holder_above(router);
  const HostId crashed = add_holder_above(router);
  run_for(1s);
  partition_host(partitioned);
  stop_node(crashed);
  run_for(120s);
  announce_record(origin, tombstone);
  run_for(1s);
  stop_node(origin);
  run_for(2s);

  restart_node(crashed);
  announce_record(crashed, publication);
  EXPECT_FALSE(run_until([&] { return is_published(router); }, 2s));
  EXPECT_THAT(get_node(crashed).reported_record, testing::Pointee(*tombstone));
  stop_node(crashed);
  run_for(2s);
  reconnect_host(partitioned);
  run_for(2s);
  EXPECT_THAT(get_node(partitioned).reported_record, testing::Pointee(*tombstone));
}

TEST_F(RoutingAgentTest, LaterManifestPublishesAnUnpublishedNameAgain) {
  announce_record(origin, tombstone);
  run_for(1s);
  EXPECT_FALSE(is_published(router));
  announce_record(origin, make_publication("/game/patch", "content", 3));
  run_for(1s);
  EXPECT_THAT(get_next_hops(router), ElementsAre(origin));
}

TEST_F(RoutingAgentTest, AlteredAndUncommittedRecordsHaveNoEffect) {
  NameRecord renumbered = *make_withdrawal("/game/patch", 1);
  renumbered.sequence_number = 9;
  NameRecord renamed = *publication;
  std::get<Manifest>(renamed.change).name = "/game/altered";
  const NameRecord proposal = sign_name_record(1, make_publication("/game/proposed", "other")->change,
                                               RecordStage::kProposed, kPublisherKey);
  const HostId faulty_origin = add_origin();
  connect_nodes(router, faulty_origin);
  for (const NameRecord& record : {renumbered, renamed, proposal})
    announce_record(faulty_origin, std::make_shared<const NameRecord>(record));
  get_agent(origin).add_local_vote({.proposal = proposal});
  run_for(1s);
  EXPECT_TRUE(is_published(router));
  EXPECT_EQ(get_agent(router).get_status()["catalog"]["name_count"], 1);
}

TEST_F(RoutingAgentTest, RecordKeepsItsPositionWhenItsKeyIsNotTrusted) {
  announce_record(add_holder_above(router), make_withdrawal("/game/patch", 2, PrivateKey{{9}}));
  run_for(1s);
  EXPECT_EQ(get_agent(router).find_manifest(content_id), nullptr);
}

TEST_F(RoutingAgentTest, TrustStoreReloadAppliesToKnownEntries) {
  const HostId edge = add_router_below({router});
  get_agent(router).set_trust_store({});
  run_for(1s);
  EXPECT_EQ(get_agent(router).find_manifest(content_id), nullptr);
  EXPECT_NE(get_agent(edge).find_manifest(content_id), nullptr);
  const size_t change_count = get_node(router).route_change_count;
  get_agent(router).set_trust_store(make_trust_store());
  run_for(1ms);
  EXPECT_THAT(get_next_hops(router), ElementsAre(origin));
  EXPECT_GT(get_node(router).route_change_count, change_count);
}

TEST_F(RoutingAgentTest, NetworkKeyOfEitherNodeCanChangeFirst) {
  run_for(1s);
  for (const HostId host : {origin, router}) {
    get_node(host).faces.set_identity(
        make_simulated_identity({{7}}, get_node(host).faces.get_options().role));
    run_for(1s);
    EXPECT_THAT(get_next_hops(router), ElementsAre(origin));
  }
  restart_node(router);
  get_node(router).faces.set_identity(make_simulated_identity({{7}}, Role::kRouter));
  run_for(1s);
  EXPECT_THAT(get_next_hops(router), ElementsAre(origin));
}

TEST_F(RoutingAgentTest, StatusReportsAConflictFromStoreFormat1) {
  const RecordPointer other = make_publication("/game/old", "other content", 0);
  announce_record(origin, make_publication("/game/old", "content", 0));
  announce_record(add_holder_above(router), other);
  run_for(1s);
  const nlohmann::json conflicts = get_agent(router).get_status()["conflicts"];
  ASSERT_EQ(conflicts.size(), 1U);
  EXPECT_EQ(conflicts[0]["name"], "/game/old");
  EXPECT_EQ(conflicts[0]["content_ids"][0],
            to_string(std::min(content_id, other->get_manifest()->content_id)));
}

TEST(CatalogReplication, ConvergesOnRandomLossyGraphsWithRestarts) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Random random(seed);
    RoutingNetwork network({.seed = seed});
    std::vector<HostId> hosts{network.add_origin()};
    while (hosts.size() < 10) {
      const HostId router = network.add_router();
      for (const size_t index :
           std::set{random.sample_below(hosts.size()), random.sample_below(hosts.size())}) {
        network.connect_nodes(router, hosts[index],
                              make_symmetric_link(100, 2ms * (1 + random.sample_below(40)), 0.1, 4));
      }
      hosts.push_back(router);
    }
    std::map<std::string, bool> is_published;
    for (int step = 0; step < 100; ++step) {
      const std::string name = fmt::format("/{}", random.sample_below(50));
      const uint64_t sequence_number = step + 1;
      const RecordPointer publication = RoutingNetwork::make_publication(name, name, sequence_number);
      is_published[name] = !is_published[name];
      network.announce_record(hosts[0], is_published[name]
                                            ? publication
                                            : RoutingNetwork::make_withdrawal(name, sequence_number));
      const HostId router = hosts[1 + random.sample_below(hosts.size() - 1)];
      network.get_agent(router).get_route(publication->get_manifest()->content_id);
      if (step % 4 == 0) network.restart_node(router);
      network.run_for(1ms * random.sample_below(200));
    }
    network.run_for(5s);
    for (const HostId host : hosts) {
      for (const auto& [name, expected] : is_published) {
        ASSERT_EQ(!network.get_agent(host).get_catalog().get_records(name).list_manifests().empty(), expected)
            << "seed " << seed;
      }
    }
  }
}

}  // namespace
}  // namespace rankcast::testbed
