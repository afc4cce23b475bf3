// Longer paths, peers and scheduling by demand, with real clients in virtual time.
#include "tests/forwarder/router_network.hpp"

namespace rankcast {
namespace {

using testbed::make_symmetric_link;

class DetourTest : public RouterNetworkTest {
 public:
  /// Returns a ring of routers that each have one link to `parent`.
  std::vector<TestRouter*> add_ring(size_t count, const Uplink& parent, const RouterOptions& options = {}) {
    const testbed::LinkParameters peer_link = make_symmetric_link(1000, 4ms);
    std::vector<TestRouter*> ring;
    for (size_t index = 0; index < count; ++index) {
      std::vector<Uplink> uplinks{parent};
      if (index > 0) uplinks.push_back({ring.back()->host, peer_link});
      if (index == count - 1) uplinks.push_back({ring.front()->host, peer_link});
      ring.push_back(&add_router(uplinks, options));
    }
    network.run_for(1s);
    return ring;
  }

  double count_group_copies(const std::vector<TestRouter*>& ring) {
    double copy_count = 0;
    for (const TestRouter* router : ring) copy_count += count_copies({router->links[0]});
    return copy_count;
  }
};

/// The parameter is the number of routers that the fast path adds.
class LongerPathTest : public DetourTest, public testing::WithParamInterface<int> {};

TEST_P(LongerPathTest, ReplacesASlowShortestPath) {
  const TestRouter& core = add_router({{add_origin(80)}});
  testbed::HostId parent = core.host;
  for (int count = 0; count < GetParam(); ++count) parent = add_router({{parent}}).host;
  const TestRouter& edge = add_router({{core.host, make_symmetric_link(5, 10ms)}, {parent}});
  network.run_for(1s);
  add_client({{edge.host, kAccessLink}});
  complete_fetches(4500ms);  // The access link needs 3.5 s, and the shortest path 35 s.
}

INSTANTIATE_TEST_SUITE_P(ExtraHops, LongerPathTest, testing::Values(1, 2, 3, 4, 5, 12));

TEST_F(DetourTest, ThinUplinksOfPeersAddUp) {
  const auto ring = add_ring(5, {add_router({{add_origin(200)}}).host, make_symmetric_link(12, 20ms)});
  for (const TestRouter* router : ring) add_client({{router->host, kAccessLink}});
  complete_fetches(12s);  // The access link needs 8.8 s, and one uplink 37 s.
  EXPECT_LE(count_group_copies(ring), 1.12);
}

TEST_F(DetourTest, MembersDoNotBypassTheOwnerForTheCacheOfAScarceParent) {
  const auto ring = add_ring(4, {add_router({{add_origin(256), make_symmetric_link(40, 20ms)}}).host});
  for (const TestRouter* router : ring) {
    add_client({{router->host, kAccessLink}});
    network.run_for(3s);
  }
  complete_fetches();
  EXPECT_LE(count_group_copies(ring), 1.3);  // Bypassing the owners costs 2.2 copies.
}

TEST_F(DetourTest, UplinksOfTwoPeersAddUpForTheConsoleOfOne) {
  const Uplink parent{add_router({{add_origin(200)}}).host, make_symmetric_link(25, 20ms)};
  const TestRouter& peer = add_router({parent});
  const TestRouter& edge = add_router({parent, {peer.host}});
  network.run_for(1s);
  add_client({{edge.host, kAccessLink}});
  complete_fetches(11s);  // Both uplinks need 8.8 s, and one 17.6 s.
}

TEST_F(DetourTest, FacesTakeTurnsOnASaturatedLinkToAPeer) {
  const testbed::HostId parent = add_router({{add_origin(200)}}).host;
  const TestRouter& peer = add_router({{parent}});
  add_client({{peer.host}});
  complete_fetches();
  const TestRouter& edge =
      add_router({{parent, make_symmetric_link(5, 20ms)}, {peer.host, make_symmetric_link(50, 4ms)}});
  ProbeNode& greedy_probe = add_probe(edge);
  ProbeNode& late_probe = add_probe(edge);
  for (GenerationIndex index = 0; index < 190; ++index) greedy_probe.send_interest({get_key(index)});
  network.run_for(500ms);
  std::vector<const ProbeNode::Request*> requests;
  for (GenerationIndex index = 190; index < 200; ++index)
    requests.push_back(&late_probe.send_interest({get_key(index)}));
  network.run_for(2s);  // The earlier Interests need 7.6 s.
  for (const ProbeNode::Request* request : requests)
    EXPECT_EQ(request->verified_slice_count, kGenerationSize * kStripeCount);
}

TEST_F(DetourTest, SmallCachesOfPeersAddUpAndAFailureCostsOneShare) {
  const auto ring = add_ring(4, {add_origin(200)}, {.cache_size_bytes = 24 << 20});
  const auto fetch_through = [&](const TestRouter* router) {
    add_client({{router->host, kAccessLink}});
    complete_fetches();
  };
  for (const TestRouter* router : {ring[0], ring[2]}) fetch_through(router);
  EXPECT_EQ(ring[0]->get_metric("rankcast_routing_group_peers"), 3);
  EXPECT_LE(count_group_copies(ring), 1.15);

  network.stop_node(ring[3]->host);
  network.run_for(2s);
  EXPECT_EQ(ring[1]->get_metric("rankcast_routing_group_peers"), 2);
  for (const TestRouter* router : {ring[0], ring[2]}) fetch_through(router);
  EXPECT_LE(count_group_copies(ring), 1.5);
}

TEST_F(DetourTest, RestartedMemberOwnsTheSameShare) {
  const auto ring = add_ring(4, {add_router({{add_origin(100)}}).host}, {.cache_size_bytes = 12 << 20});
  ring[2]->options.faces.member_id = NodeId{7};
  std::array<double, 3> copy_counts{};
  for (double& copy_count : copy_counts) {
    restart_router(*ring[2]);
    network.run_for(2s);
    add_client({{ring[0]->host, kAccessLink}});
    complete_fetches();
    copy_count = count_copies({ring[0]->links[0], ring[1]->links[0], ring[3]->links[0]});
  }
  EXPECT_NEAR(copy_counts.back(), copy_counts.front(), 0.05);
}

TEST_F(DetourTest, RestartedMemberGetsItsShareFromItsSuccessors) {
  const auto ring = add_ring(3, {add_router({{add_origin(200)}}).host}, {.cache_size_bytes = 36 << 20});
  ring[2]->options.faces.member_id = NodeId{7};
  network.stop_node(ring[2]->host);
  network.run_for(2s);
  for (const TestRouter* router : {ring[0], ring[1]}) add_client({{router->host, kAccessLink}});
  complete_fetches();
  const double copy_count = count_group_copies(ring);

  restart_router(*ring[2]);
  network.run_for(2s);
  for (const TestRouter* router : ring) {
    add_client({{router->host, kAccessLink}});
    complete_fetches();
  }
  EXPECT_EQ(ring[2]->get_metric("rankcast_routing_group_peers"), 2);
  EXPECT_NEAR(count_group_copies(ring), copy_count, 0.03);  // A share is 0.35 copies.
}

TEST_F(DetourTest, RoutersWithOneMemberIdStillFormAGroup) {
  const auto ring = add_ring(4, {add_router({{add_origin(10)}}).host}, {.faces = {.member_id = NodeId{7}}});
  network.run_for(2s);
  for (const TestRouter* router : ring) EXPECT_EQ(router->get_metric("rankcast_routing_group_peers"), 3);
}

TEST_F(DetourTest, MemberKeepsItsShareWhileItsUplinkIsDown) {
  const auto ring = add_ring(4, {add_router({{add_origin(100)}}).host}, {.cache_size_bytes = 12 << 20});
  add_client({{ring[0]->host, kAccessLink}});
  complete_fetches();
  network.block_link(ring[2]->links[0]);
  network.run_for(2s);
  for (const TestRouter* router : ring) EXPECT_EQ(router->get_metric("rankcast_routing_group_peers"), 3);
  add_client({{ring[2]->host, kAccessLink}});
  complete_fetches();
  EXPECT_LE(count_group_copies(ring), 1.15);
}

TEST_F(DetourTest, MemberWithoutAnUplinkFetchesItsShareThroughItsPeers) {
  const auto ring = add_ring(4, {add_router({{add_origin(100)}}).host});
  network.block_link(ring[2]->links[0]);
  network.run_for(2s);
  for (const TestRouter* router : ring) add_client({{router->host, kAccessLink}});
  complete_fetches(5500ms);  // The access link needs 4.4 s.
  EXPECT_LE(count_group_copies(ring), 1.3);
}

TEST_F(DetourTest, MemberWaitsForAnOwnerWhoseUplinkIsSaturated) {
  const auto ring = add_ring(3, {add_router({{add_origin(60)}}).host, make_symmetric_link(8, 20ms)});
  std::vector<ProbeNode*> probes;
  probes.reserve(ring.size());
  for (const TestRouter* router : ring) probes.push_back(&add_probe(*router));
  std::vector<const ProbeNode::Request*> requests;
  for (GenerationIndex index = 0; index < 60; ++index) {
    for (ProbeNode* probe : probes) requests.push_back(&probe->send_interest({get_key(index)}));
    network.run_for(50ms);
  }
  network.run_for(5s);
  for (const ProbeNode::Request* request : requests)
    EXPECT_EQ(request->verified_slice_count, kGenerationSize * kStripeCount);
  EXPECT_LE(count_group_copies(ring), 1.15);
}

struct WindowCase {
  Duration interest_interval;
  bool is_urgent = false;
};

class LargeWindowTest : public DetourTest, public testing::WithParamInterface<WindowCase> {};

TEST_P(LargeWindowTest, SlowConsoleDoesNotDisplaceTheShareOfItsRouter) {
  const auto ring = add_ring(4, {add_router({{add_origin(160)}}).host}, {.cache_size_bytes = 16 << 20});
  add_client({{ring[2]->host}});
  complete_fetches();
  const double copy_count = count_group_copies(ring);
  ProbeNode& probe = add_probe(*ring[0]);
  probe.limit_rate(2000);
  const TimePoint end_time = network.get_time() + 9600ms;  // The probe needs 9 s.
  std::vector<const ProbeNode::Request*> requests;
  for (GenerationIndex index = 0; index < 80; ++index) {
    requests.push_back(&probe.send_interest({.key = get_key(index), .is_urgent = GetParam().is_urgent}));
    // The router paces a content from its first answered miss.
    network.run_for(index < 4 ? 20ms : GetParam().interest_interval);
  }
  probe.cancel_request(*requests.back());
  requests.pop_back();
  network.run_for(end_time - network.get_time());
  for (const ProbeNode::Request* request : requests)
    EXPECT_EQ(request->verified_slice_count, kGenerationSize * kStripeCount);
  add_client({{ring[2]->host}});
  complete_fetches();
  EXPECT_NEAR(count_group_copies(ring), copy_count, 0.01);
}

// A console that fails over sends its whole window at once, and as urgent.
INSTANTIATE_TEST_SUITE_P(Arrivals, LargeWindowTest,
                         testing::Values(WindowCase{20ms}, WindowCase{0ms}, WindowCase{0ms, true}));

TEST_F(RouterNetworkTest, ClientMayWaitForTheWindowOfATenGigabitPath) {
  const TestRouter& edge = add_router({{add_origin(4), make_symmetric_link(1, 20ms)}});
  ProbeNode& probe = add_probe(edge);
  for (GenerationIndex index = 0; index < 1000; ++index) probe.send_interest({get_key(index % 4)}, 1);
  network.run_for(200ms);
  EXPECT_EQ(edge.get_metric("rankcast_pit_interests_total"), 1000);
}

TEST_F(RouterNetworkTest, MissesThatWaitForTheUplinkEvictNothing) {
  const testbed::HostId origin = add_origin(100);
  const TestRouter& edge =
      add_router({{origin, make_symmetric_link(20, 20ms)}}, {.cache_size_bytes = 16 << 20});
  ProbeNode& probe = add_probe(edge);
  for (GenerationIndex index = 0; index < 64; ++index) probe.send_interest({get_key(index)});
  network.run_for(9s);
  const double generation_count = edge.get_metric("rankcast_cache_generations");
  for (GenerationIndex index = 64; index < 100; ++index) probe.send_interest({get_key(index)});
  network.run_for(500ms);
  EXPECT_GE(edge.get_metric("rankcast_cache_generations"), generation_count - 10);
}

TEST_F(DetourTest, PeersWithTheSmallestCacheDoNotDeadlock) {
  const auto ring =
      add_ring(4, {add_origin(30), make_symmetric_link(20, 20ms)}, {.cache_size_bytes = kMinCacheSizeBytes});
  for (const TestRouter* router : ring) {
    add_client({{router->host, kAccessLink}});
    network.run_for(300ms);
  }
  complete_fetches(15s);
}

TEST_F(DetourTest, ADetourDoesNotWaitForAnInterestOfTheSameLevel) {
  const testbed::HostId origin = add_origin(8);
  const TestRouter& edge = add_router({{add_router({{origin, make_symmetric_link(1, 10ms)}}).host}});
  ProbeNode& client = add_probe(edge);
  ProbeNode& peer = add_probe(edge, Role::kRouter);
  client.send_interest({get_key(0)});
  network.run_for(50ms);
  const auto& lower = peer.send_interest({.key = get_key(0), .distance = 1, .detour_budget = 4});
  const auto& higher = peer.send_interest({.key = get_key(0), .distance = 2, .detour_budget = 1});
  network.run_for(5s);
  EXPECT_EQ(lower.nack_reason, NackReason::kUnavailable);
  EXPECT_EQ(edge.get_drop_count("detour_conflict"), 1);
  EXPECT_EQ(higher.verified_slice_count, kGenerationSize * kStripeCount);
}

TEST_F(RouterNetworkTest, ASaturatedUplinkIsSharedByWeightAcrossTiersAndStarvesNoContent) {
  const testbed::HostId popular_origin = add_origin(60, "/test/popular");
  const ContentId popular_id = manifest.content_id;
  const TestRouter& core = add_router({{popular_origin}, {add_origin(60)}});
  const TestRouter& regional = add_router({{core.host, make_symmetric_link(20, 20ms)}});
  ProbeNode& crowd = add_probe(add_router({{regional.host}}), Role::kRouter);
  ProbeNode& console = add_probe(add_router({{regional.host}}));
  std::vector<const ProbeNode::Request*> popular_requests;
  std::vector<const ProbeNode::Request*> other_requests;
  for (GenerationIndex index = 0; index < 60; ++index) {
    popular_requests.push_back(&crowd.send_interest({.key = {popular_id, index}, .weight = 1000}));
    other_requests.push_back(&console.send_interest({.key = get_key(index), .weight = UINT16_MAX}));
  }
  network.run_for(6s);
  const auto is_answered = [](const ProbeNode::Request* request) {
    return request->verified_slice_count > 0;
  };
  EXPECT_GE(std::ranges::count_if(popular_requests, is_answered), 45);
  EXPECT_GE(std::ranges::count_if(other_requests, is_answered), 3);
}

TEST_F(RouterNetworkTest, ASmallObjectPassesTheBacklogOfBothTiers) {
  const testbed::HostId small_origin = add_origin(1, "/test/small");
  const ContentId small_id = manifest.content_id;
  const TestRouter& core = add_router({{small_origin}, {add_origin(200)}});
  const TestRouter& edge = add_router({{add_router({{core.host, make_symmetric_link(40, 20ms)}}).host}});
  ProbeNode& bulk = add_probe(edge);
  ProbeNode& console = add_probe(edge);
  for (GenerationIndex index = 0; index < 200; ++index) bulk.send_interest({get_key(index)});
  network.run_for(2s);
  const ProbeNode::Request& request = console.send_interest({{small_id, 0}});
  network.run_for(200ms);
  EXPECT_EQ(request.verified_slice_count, kGenerationSize * kStripeCount);
}

struct LateReaderCase {
  GenerationIndex generation_count = 0;
  double rate_mbps = 0;
  double max_copy_count =
      0;  ///< The first window, which is requested in order, weighs more in a short content.
};

class LateReaderTest : public RouterNetworkTest, public testing::WithParamInterface<LateReaderCase> {};

TEST_P(LateReaderTest, JoinsThePassOfAnEarlierOne) {
  const auto [generation_count, rate_mbps, max_copy_count] = GetParam();
  const testbed::LinkParameters link = make_symmetric_link(rate_mbps, 10ms);
  const TestRouter& router =
      add_router({{add_origin(generation_count)}},
                 {.worker_count = 2, .cache_size_bytes = generation_count * kGenerationBytes / 4});
  add_client({{router.host, link}});
  network.run_for(2500ms);  // 45% of its fetch.
  add_client({{router.host, link}});
  complete_fetches();
  EXPECT_LE(count_copies(router.links), max_copy_count);
}

INSTANTIATE_TEST_SUITE_P(Sizes, LateReaderTest,
                         testing::Values(LateReaderCase{512, 200, 1.55}, LateReaderCase{256, 100, 1.62}));

TEST_F(RouterNetworkTest, LateReadersJoinThePassesOfContentsThatFitTheCacheOnlyAlone) {
  const std::vector<std::string> names{"/test/title0", "/test/title1", "/test/title2"};
  const testbed::LinkParameters link = make_symmetric_link(100, 10ms);
  const TestRouter& router =
      add_router({{add_origin(256, names)}}, {.cache_size_bytes = 270 * kGenerationBytes});
  for (int wave = 0; wave < 2; ++wave) {
    for (const std::string& name : names) add_client({{router.host, link}}, name);
    network.run_for(3500ms);  // 60% of a fetch.
  }
  complete_fetches();
  EXPECT_LE(count_copies(router.links), 3 * 1.5);  // Ascending reads cost 3 * 1.92.
}

}  // namespace
}  // namespace rankcast
