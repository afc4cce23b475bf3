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
