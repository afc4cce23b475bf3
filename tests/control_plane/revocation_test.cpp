#include <gmock/gmock.h>

#include "testbed/routing_network/routing_network.hpp"

namespace rankcast::testbed {
namespace {

struct NodeRevocationTest : testing::Test, RoutingNetwork {
  HostId add_child(HostId parent) {
    const HostId host = add_router();
    connect_nodes(host, parent);
    return host;
  }

  void revoke_node(HostId host, const NetworkKey& network_key = kNetworkKey) {
    get_agent(origin).add_revocation(make_node_revocation(network_key, get_node_name(host)));
  }

  void rotate_network_key(HostId host) {
    FaceTable& faces = get_node(host).faces;
    faces.set_identity(
        make_simulated_identity(kNewNetworkKey, faces.get_options().role, get_node_name(host)));
    run_for(1s);
  }

  size_t count_origins(HostId host) { return get_agent(host).list_remote_origins().size(); }

  static constexpr NetworkKey kNewNetworkKey{{7}};
  HostId origin = add_origin();
};

TEST_F(NodeRevocationTest, Reaches600RoutersOverLossyLinksWithinTwoSeconds) {
  std::vector<HostId> parents{origin, add_origin(), add_origin(), add_origin()};
  std::vector<HostId> routers;
  for (const size_t tier_size : {8, 48, 544}) {
    std::vector<HostId> tier;
    for (size_t index = 0; index < tier_size; ++index) {
      tier.push_back(routers.emplace_back(add_router()));
      for (const size_t parent_index : {index, index + 1})
        connect_nodes(tier.back(), parents[parent_index % parents.size()],
                      make_symmetric_link(1000, 40ms, 0.08, 4));
    }
    parents = tier;
  }
  run_for(1500ms);
  const HostId stolen = routers.back();
  routers.pop_back();
  ASSERT_EQ(count_origins(stolen), 4U);
  revoke_node(stolen);
  const NodeCertificate certificate = get_node(stolen).faces.get_options().identity->get_certificate();
  const auto has_revocation = [&](HostId host) {
    return get_node(host).faces.get_revocations().is_revoked(certificate);
  };
  Duration elapsed_time{};
  for (; elapsed_time < 2s && !std::ranges::all_of(routers, has_revocation); elapsed_time += 10ms)
    run_for(10ms);
  EXPECT_LT(elapsed_time, 2s);
  RecordProperty("elapsed_ms", static_cast<int>(elapsed_time / 1ms));
  run_for(500ms);
  EXPECT_EQ(count_origins(stolen), 0U);
}

TEST_F(NodeRevocationTest, RestartedRouterGivesARevokedNodeNoRoute) {
  const HostId core = add_child(origin);
  const HostId stolen = add_child(core);
  run_for(1s);
  revoke_node(stolen);
  run_for(1s);
  restart_node(core);
  restart_node(stolen);
  EXPECT_FALSE(run_until([&] { return count_origins(stolen) > 0; }, 3s));
  EXPECT_THAT(get_agent(stolen).list_service_errors(),
              testing::Contains(testing::Field(&ServiceError::reason, "revoked_identity")));
}

TEST_F(NodeRevocationTest, RevokedOriginLosesItsRoutesAlsoAfterARotation) {
  const HostId router = add_child(origin);
  const HostId stolen = add_origin();
  connect_nodes(router, stolen);
  run_for(1s);
  for (const HostId host : {stolen, router, origin}) rotate_network_key(host);
  ASSERT_EQ(count_origins(router), 2U);
  revoke_node(stolen, kNewNetworkKey);
  run_for(1s);
  EXPECT_EQ(count_origins(router), 1U);
  EXPECT_EQ(count_origins(origin), 0U);
  EXPECT_EQ(get_node(router).get_metric("rankcast_routing_neighbors"), 1);
}

TEST_F(NodeRevocationTest, RevocationOfTheNextRootAppliesWhenARouterRotates) {
  const HostId core = add_child(origin);
  const HostId stolen = add_child(core);
  run_for(1s);
  rotate_network_key(origin);
  revoke_node(stolen, kNewNetworkKey);
  run_for(1s);
  EXPECT_EQ(count_origins(stolen), 1U);
  rotate_network_key(core);
  EXPECT_EQ(count_origins(stolen), 0U);
}

TEST_F(NodeRevocationTest, NodesThatStartDuringARotationGetRoutesWhenItEnds) {
  const HostId core = add_child(origin);
  const HostId old_edge = add_child(core);
  run_for(1s);
  rotate_network_key(core);
  const HostId new_edge = add_child(core);
  const HostId new_origin = add_origin();
  connect_nodes(core, new_origin);
  for (const HostId host : {new_edge, new_origin, origin, old_edge}) rotate_network_key(host);
  EXPECT_EQ(count_origins(new_edge), 2U);
  EXPECT_EQ(count_origins(old_edge), 2U);
}

TEST_F(NodeRevocationTest, RevocationOfTheNextRootCrossesARouterThatLacksIt) {
  const HostId core = add_child(origin);
  const HostId edge = add_child(core);
  const HostId stolen = add_child(edge);
  run_for(1s);
  for (const HostId host : {origin, edge}) rotate_network_key(host);
  revoke_node(stolen, kNewNetworkKey);
  run_for(1s);
  EXPECT_EQ(count_origins(stolen), 0U);
}

/// The steps, in every order: the origin, the parent and the stolen router rotate, the last one with another
/// name, and the operator revokes the name that it then has, with the key that the origin then has.
TEST(NodeRevocationOrderTest, RevokedRouterIsCutOffInEveryOrder) {
  std::array steps{0, 1, 2, 3};
  do {
    RoutingNetwork network;
    const std::array hosts{network.add_origin(), network.add_router(), network.add_router()};
    network.connect_nodes(hosts[1], hosts[0]);
    network.connect_nodes(hosts[2], hosts[1]);
    NetworkKey origin_key = RoutingNetwork::kNetworkKey;
    std::string stolen_name = network.get_node_name(hosts[2]);
    bool is_revoked = false;
    for (const int step : steps) {
      network.run_for(1s);
      if (step == 3) {
        network.get_agent(hosts[0]).add_revocation(make_node_revocation(origin_key, stolen_name));
        is_revoked = true;
        continue;
      }
      if (step == 0) origin_key = NetworkKey{{7}};
      if (step == 2 && !is_revoked) stolen_name = "renamed";
      FaceTable& faces = network.get_node(hosts.at(step)).faces;
      faces.set_identity(
          make_simulated_identity(NetworkKey{{7}}, faces.get_options().role,
                                  step == 2 ? stolen_name : network.get_node_name(hosts.at(step))));
    }
    network.run_for(5s);
    EXPECT_THAT(network.get_agent(hosts[2]).list_remote_origins(), testing::IsEmpty())
        << testing::PrintToString(steps);
    EXPECT_EQ(network.get_agent(hosts[1]).list_remote_origins().size(), 1U) << testing::PrintToString(steps);
  } while (std::ranges::next_permutation(steps).found);
}

}  // namespace
}  // namespace rankcast::testbed
