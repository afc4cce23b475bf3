// Every console makes progress behind a saturated backbone.
#include "tables/demand_weights.hpp"
#include "tests/forwarder/router_network.hpp"

namespace rankcast {
namespace {

using testbed::make_symmetric_link;

constexpr size_t kGenerationSlices = kGenerationSize * kStripeCount;

using StarvationTest = RouterNetworkTest;

/// The parameter is the cache size of each router.
class RouterChainTest : public RouterNetworkTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(RouterChainTest, ConsoleBehindManyMergesKeepsProgressing) {
  Uplink uplink{add_origin(170), make_symmetric_link(10, 10ms)};
  std::vector<ProbeNode*> probes;
  for (int tier = 0; tier < 4; ++tier) {
    const TestRouter& router = add_router({uplink}, {.cache_size_bytes = GetParam()});
    uplink = {router.host};
    probes.push_back(&add_probe(router));
    if (tier == 3) probes.push_back(&add_probe(router));
  }
  for (GenerationIndex index = 0; index < 160; ++index) probes[index / 40]->send_interest({get_key(index)});
  network.run_for(2s);
  std::vector<const ProbeNode::Request*> requests;
  for (GenerationIndex index = 160; index < 163; ++index)
    requests.push_back(&probes.back()->send_interest({get_key(index)}));
  for (const ProbeNode::Request* request : requests) {
    network.run_for(5s);  // The backlog of the other probes needs 35 s.
    EXPECT_EQ(request->verified_slice_count, kGenerationSlices);
  }
}

INSTANTIATE_TEST_SUITE_P(CacheSizes, RouterChainTest,
                         testing::Values(kMinCacheSizeBytes, uint64_t{64} << 20));

TEST_F(StarvationTest, ClientCannotClaimAStall) {
  const TestRouter& router = add_router({{add_origin(5)}});
  const ProbeNode::Request& request =
      add_probe(router).send_interest({.key = get_key(0), .is_expedited = true});
  network.run_for(3s);
  EXPECT_EQ(request.verified_slice_count, kGenerationSlices);
  EXPECT_EQ(router.get_metric("rankcast_pit_stalled_entries_total"), 0);
}

enum class ParentFault : uint8_t { kCrash, kCorruption };
class FailedUplinkTest : public RouterNetworkTest, public testing::WithParamInterface<ParentFault> {};
INSTANTIATE_TEST_SUITE_P(Faults, FailedUplinkTest,
                         testing::Values(ParentFault::kCrash, ParentFault::kCorruption));

TEST_P(FailedUplinkTest, SmallObjectPassesTheBacklog) {
  corruption.probability = 0;
  const testbed::HostId small_origin = add_origin(1, "/test/small");
  const testbed::HostId core = add_router({{small_origin}, {add_origin(200)}}).host;
  const TestRouter& fast_parent = add_router({{core}}, make_corrupting_options());
  const TestRouter& slow_parent = add_router({{core}});
  const TestRouter& edge = add_router({{fast_parent.host, make_symmetric_link(150, 150ms)},
                                       {slow_parent.host, make_symmetric_link(5, 10ms)}});
  ProbeNode& probe = add_probe(edge);
  network.run_for(1s);
  for (GenerationIndex index = 0; index < 200; ++index) probe.send_interest({get_key(index)});
  network.run_for(2s);
  if (GetParam() == ParentFault::kCrash) {
    network.stop_node(fast_parent.host);
  } else {
    corruption.probability = 0.005;
    ASSERT_TRUE(network.run_until([&] { return edge.get_metric("rankcast_quarantines_total") > 0; }, 2s));
  }
  network.run_for(2s);
  add_client({{edge.host, kAccessLink}}, "/test/small");
  complete_fetches(2500ms);  // One generation needs 0.45 s.
}

TEST_F(StarvationTest, ConsoleKeepsItsSessionWhileItsRouterWaits) {
  const TestRouter& router = add_router({{add_origin(1), make_symmetric_link(0.12, 20ms)}});
  add_client({{router.host, kAccessLink}});
  network.run_for(3s);
  const double miss_count = router.get_metric("rankcast_cache_misses_total");
  network.run_for(12s);  // The generation needs 18 s.
  EXPECT_EQ(router.get_metric("rankcast_cache_misses_total"), miss_count);
  complete_fetches();
}

TEST_F(StarvationTest, StalledMissKeepsItsSlicesWhenItsConsoleReconnects) {
  const TestRouter& router = add_router({{add_origin(1), make_symmetric_link(0.4, 20ms)}});
  ProbeNode& first_session = add_probe(router);
  ProbeNode& second_session = add_probe(router);
  first_session.send_interest({get_key(0)});
  network.run_for(4s);  // The generation needs 5.5 s.
  first_session.close_face();
  network.run_for(200ms);
  const ProbeNode::Request& request = second_session.send_interest({get_key(0)});
  network.run_for(3s);
  EXPECT_EQ(request.verified_slice_count, kGenerationSlices);
}

struct SharedAddressCase {
  GenerationIndex generation_count = 0;  ///< That the consoles of the address request together.
  uint64_t cache_size_bytes = 0;
  Duration max_wait;
};

class SharedAddressTest : public RouterNetworkTest, public testing::WithParamInterface<SharedAddressCase> {};

// The uplink delivers 3.5 generations per second, and the stalled misses of ten other consoles saturate it.
TEST_P(SharedAddressTest, EachConsoleWaitsForOneGenerationOfEachOther) {
  const auto [generation_count, cache_size_bytes, max_wait] = GetParam();
  const TestRouter& router =
      add_router({{add_origin(200), make_symmetric_link(8, 20ms)}}, {.cache_size_bytes = cache_size_bytes});
  std::vector<ProbeNode*> other_probes(10);
  for (ProbeNode*& probe : other_probes) probe = &add_probe(router);
  const std::vector<ProbeNode*> probes = add_probes_behind_nat(router, 40);
  for (GenerationIndex index = 40; index < 200; ++index)
    other_probes[index % other_probes.size()]->send_interest({get_key(index)});
  network.run_for(4s);
  std::vector<const ProbeNode::Request*> requests;
  requests.reserve(probes.size());
  for (GenerationIndex index = 0; index < probes.size(); ++index)
    requests.push_back(&probes[index]->send_interest({get_key(index % generation_count)}));
  network.run_for(max_wait);
  for (const ProbeNode::Request* request : requests)
    ASSERT_EQ(request->verified_slice_count, kGenerationSlices);
}

INSTANTIATE_TEST_SUITE_P(Demands, SharedAddressTest,
                         testing::Values(SharedAddressCase{1, 64 << 20, 6s},
                                         SharedAddressCase{40, 64 << 20, 21s},
                                         SharedAddressCase{40, 4 << 20, 21s}));

TEST_F(RouterNetworkTest, ConsolesOfTheOnlyAddressStallAfterOnePeriod) {
  const TestRouter& router = add_router({{add_origin(40), make_symmetric_link(2, 20ms)}});
  for (GenerationIndex index = 0; ProbeNode * probe : add_probes_behind_nat(router, 10))
    probe->send_interest({get_key(index++)});
  network.run_for(2500ms);
  EXPECT_GE(router.get_metric("rankcast_pit_stalled_entries_total"), 5);
}

class SaturatedUplinkTest : public RouterNetworkTest {
 public:
  /// Returns a router that reaches `count` different contents of at least 4 MiB.
  testbed::HostId add_core(size_t count) {
    while (names.size() < count) names.push_back("/test/title" + std::to_string(names.size()));
    return add_router({{add_origin(16, names)}}).host;
  }

  /// Runs the network, and updates `max_gap`.
  void measure_gaps(Duration duration) {
    for (Duration elapsed_time{}; elapsed_time < duration; elapsed_time += 100ms) {
      network.run_for(100ms);
      for (const TestClient* client : clients) {
        if (client->node->get_result() && *client->node->get_result()) continue;
        const uint64_t verified_bytes = client->node->get_progress().verified_bytes;
        auto& [last_bytes, gap] = progress_[client];
        gap = std::exchange(last_bytes, verified_bytes) == verified_bytes ? gap + 100ms : 0s;
        max_gap = std::max(max_gap, gap);
      }
    }
  }

  std::vector<std::string> names;
  std::vector<TestClient*> clients;
  Duration max_gap{};  ///< The longest time in which one of `clients` has verified no generation.

 private:
  std::map<const TestClient*, std::pair<uint64_t, Duration>> progress_;
};

TEST_F(SaturatedUplinkTest, ShortOutagesDoNotRestartTheWaitOfAConsole) {
  const TestRouter& edge = add_router({{add_core(4), make_symmetric_link(2, 30ms)}});
  while (clients.size() < 4)
    clients.push_back(&add_client({{edge.host, kAccessLink}}, names[clients.size()]));
  for (int cycle = 0; cycle < 15; ++cycle) {
    measure_gaps(2300ms);
    network.block_link(edge.links[0]);
    measure_gaps(700ms);
    network.unblock_link(edge.links[0]);
  }
  EXPECT_LT(to_seconds(max_gap), 12);  // The four consoles get a generation every 7 s on average.
}

TEST_F(SaturatedUplinkTest, WaitingConsoleUsesFourOfItsRouters) {
  const TestRouter& parent = add_router({{add_core(8), make_symmetric_link(2, 30ms)}});
  std::vector<const TestRouter*> edges(10);
  for (const TestRouter*& edge : edges) edge = &add_router({{parent.host}});
  while (clients.size() < 8) {
    std::vector<Uplink> uplinks;
    uplinks.reserve(edges.size());
    for (size_t index = 0; index < edges.size(); ++index)
      uplinks.push_back({edges[(clients.size() + index) % edges.size()]->host, kAccessLink});
    TestClient& client = *clients.emplace_back(&add_client(uplinks, names[clients.size()]));
    std::vector<NetworkPath> routers;
    for (const testbed::LinkId link : client.links) {
      routers.push_back(network.get_uplink_path(link));
      if (routers.size() > 1) client.node->remove_path(routers.size() - 1);
    }
    client.node->set_path_routers(0, routers);
  }
  for (int step = 0; step < 8; ++step) {
    measure_gaps(5s);
    double face_count = 0;
    for (const TestRouter* edge : edges)
      face_count += edge->get_metric("rankcast_faces", {{"role", "client"}});
    EXPECT_LE(face_count,
              4.5 * static_cast<double>(clients.size()));  // A replaced face can still be closing.
  }
  EXPECT_LT(to_seconds(max_gap), 16);  // The eight consoles get a generation every 9 s on average.
}

TEST(DemandWeightsTest, ClientWeightExcludesTheWeightsOfNeighbors) {
  DemandWeights weights;
  weights.add_demand({.id = {{0, FaceId{1}}}, .interest = {.weight = 30}});
  for (const FaceId face_id : {FaceId{2}, FaceId{3}, FaceId{3}, FaceId{4}})
    weights.add_demand({.id = {{0, face_id}}, .client_address = IpAddress{}});
  weights.remove_demand({.id = {{0, FaceId{4}}}, .client_address = IpAddress{}});
  EXPECT_EQ(weights.get_weight({}), 32);
  EXPECT_EQ(weights.get_client_weight({}), 2);
}

}  // namespace
}  // namespace rankcast
