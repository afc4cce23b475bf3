// Merging and the default answer policy, with real clients in virtual time.
#include "testbed/baselines/full_rank_only.hpp"
#include "tests/forwarder/router_network.hpp"

namespace rankcast {
namespace {

using testbed::make_symmetric_link;

class AnswerPolicyTest : public RouterNetworkTest {
 public:
  /// Returns the slower client's goodput as a fraction of its min-cut of 2 x 20 Mbit/s.
  double measure_butterfly(const RouterOptions& options, Duration second_client_delay,
                           double reverse_rate_mbps = 20) {
    testbed::LinkParameters link = make_symmetric_link(20, 20ms);
    link.uplink = make_symmetric_link(reverse_rate_mbps, 20ms).uplink;
    const testbed::HostId origin = add_origin(400);
    const TestRouter& left = add_router({{origin, link}}, options);
    const TestRouter& right = add_router({{origin, link}}, options);
    const TestRouter& mixer = add_router({{left.host, link}, {right.host, link}}, options);
    const TestRouter& relay = add_router({{mixer.host, link}}, options);
    add_client({{left.host, link}, {relay.host, link}});
    network.run_for(second_client_delay);
    const TestClient& client = add_client({{right.host, link}, {relay.host, link}});
    const TimePoint start_time = network.get_time();
    complete_fetches();
    EXPECT_LE(get_rank_waste(client), 0.005);
    return 8.0 * static_cast<double>(manifest.size_bytes) / to_seconds(network.get_time() - start_time) /
           40e6;
  }
};

TEST_F(AnswerPolicyTest, ButterflyReachesEightyPercentOfMinCut) {
  EXPECT_GE(measure_butterfly({}, 0s), 0.80);
}

TEST_F(AnswerPolicyTest, ButterflyNeedsNoReverseDirections) { EXPECT_GE(measure_butterfly({}, 0s, 1), 0.80); }

TEST_F(AnswerPolicyTest, ButterflyServesLaggingClientFromPartialResults) {
  EXPECT_GE(measure_butterfly({}, 1s), 0.80);
}

TEST_F(AnswerPolicyTest, ButterflyKeepsRecodingWhenPartialResultsFillCache) {
  EXPECT_GE(measure_butterfly({.cache_size_bytes = 32 << 20}, 0s), 0.80);
}

// The shared link then gives each client at most half of its rate. With fast reverse directions, the mixer
// could also carry whole generations from one side to the other.
TEST_F(AnswerPolicyTest, FullRankOnlyStaysBelowThreeQuartersOfTheButterflyMinCut) {
  const double share =
      measure_butterfly({.faces = {.hooks = {.edit_interest = testbed::require_full_rank}}}, 0s, 1);
  EXPECT_GE(share, 0.40);
  EXPECT_LE(share, 0.75);
}

class SharedParentTest : public RouterNetworkTest, public testing::WithParamInterface<int> {};

TEST_P(SharedParentTest, AllPathsCarryDataWithoutRankWaste) {
  const testbed::LinkParameters lossy_link = make_symmetric_link(25, 20ms, 0.05);
  const TestRouter& parent = add_router({{add_origin(150), make_symmetric_link(200, 20ms, 0.05)}});
  std::vector<Uplink> uplinks(GetParam());
  for (Uplink& uplink : uplinks) uplink = {add_router({{parent.host, lossy_link}}).host, lossy_link};
  const TestClient& client = add_client(uplinks);
  complete_fetches();
  EXPECT_LE(get_rank_waste(client), 0.005);
  for (const testbed::LinkId link : client.links) EXPECT_GE(count_copies({link}), 0.7 / GetParam());
}

INSTANTIATE_TEST_SUITE_P(PathCounts, SharedParentTest, testing::Values(1, 2, 4));

TEST_F(AnswerPolicyTest, TwoPathsToOneRouterHaveNoRankWaste) {
  const TestRouter& router = add_router({{add_origin(80), kAccessLink}}, {.worker_count = 4});
  const TestClient& client = add_client({{router.host, make_symmetric_link(50, 20ms, 0.03)},
                                         {router.host, make_symmetric_link(30, 60ms, 0.06)}});
  complete_fetches();
  EXPECT_LE(get_rank_waste(client), 0.005);
}

TEST_F(AnswerPolicyTest, TwoPathsToASaturatedRouterMakeItFetchOnlyTheirShare) {
  const testbed::HostId origin = add_origin(200);
  const TestRouter& saturated = add_router({{origin, make_symmetric_link(15, 10ms)}});
  const testbed::LinkParameters slow_link = make_symmetric_link(10, 20ms, 0.03);
  const TestClient& client = add_client(
      {{saturated.host, slow_link}, {saturated.host, slow_link}, {add_router({{origin}}).host, kAccessLink}});
  complete_fetches();
  EXPECT_GE(count_copies({client.links[0], client.links[1]}), 0.85 * count_copies(saturated.links));
  EXPECT_LE(get_rank_waste(client), 0.005);
}

TEST_F(AnswerPolicyTest, HundredClientsPullOneCopy) {
  const TestRouter& router = add_router({{add_origin(12)}}, {.worker_count = 4});
  for (int index = 0; index < 100; ++index)
    add_client({{router.host, make_symmetric_link(20 + index, 20ms, 0.03)}});
  complete_fetches();
  EXPECT_LE(count_copies(router.links), 1.15);
  EXPECT_EQ(router.get_metric("rankcast_pit_entries"), 0);
}

TEST_F(AnswerPolicyTest, BacklogDoesNotMakeBothParentsFetchEachGeneration) {
  const testbed::HostId origin = add_origin(100);
  const TestRouter& left = add_router({{origin}});
  const TestRouter& right = add_router({{origin}});
  const testbed::LinkParameters link = make_symmetric_link(100, 20ms);
  ProbeNode& probe = add_probe(add_router({{left.host, link}, {right.host, link}}));
  for (GenerationIndex index = 0; index < 100; ++index) probe.send_interest({get_key(index)});
  network.run_for(2s);
  const double copy_count = count_copies({left.links[0], right.links[0]});
  EXPECT_GE(copy_count, 1);
  EXPECT_LE(copy_count, 1.35);
}

TEST_F(AnswerPolicyTest, SaturatedRoutersInSeriesCarryOnlyTheirShare) {
  const testbed::HostId origin = add_origin(100);
  const testbed::LinkParameters link = make_symmetric_link(15, 20ms);
  const TestRouter& first = add_router({{origin, link}});
  const TestRouter& second = add_router({{first.host, link}});
  const TestClient& client = add_client({{second.host, link}, {add_router({{origin}}).host, kAccessLink}});
  complete_fetches();
  EXPECT_GT(first.get_metric("rankcast_pit_partial_answers_total"), 0);
  EXPECT_LE(count_copies(first.links), 1.5 * count_copies({client.links[0]}));
  EXPECT_LE(get_rank_waste(client), 0.005);
}

TEST_F(AnswerPolicyTest, ASmallCacheKeepsTheShareThatItsClientsRequest) {
  const testbed::HostId origin = add_origin(160);
  const TestRouter& fibre_edge = add_router({{origin}});
  const TestRouter& hotspot_edge = add_router({{origin}}, {.cache_size_bytes = 28 << 20});
  for (const int hotspot_mbps : {12, 16, 12}) {
    add_client(
        {{fibre_edge.host, kAccessLink}, {hotspot_edge.host, make_symmetric_link(hotspot_mbps, 40ms)}});
    complete_fetches();
    network.run_for(6s);
  }
  EXPECT_LE(count_copies(hotspot_edge.links), 0.45);
}

TEST_F(AnswerPolicyTest, PartialEntriesExpireAfterLastFetch) {
  const testbed::HostId origin = add_origin(80);
  const TestRouter& left = add_router({{origin, make_symmetric_link(20, 20ms)}});
  const TestRouter& right = add_router({{origin, make_symmetric_link(20, 20ms)}});
  add_client({{left.host, kAccessLink}, {right.host, kAccessLink}});
  complete_fetches();
  EXPECT_GT(left.get_metric("rankcast_pit_partial_answers_total"), 0);
  EXPECT_GT(left.get_metric("rankcast_pit_entries"), 0);
  network.run_for(10s);
  EXPECT_EQ(left.get_metric("rankcast_pit_entries"), 0);
  EXPECT_LE(left.get_metric("rankcast_cache_used_bytes"),
            left.get_metric("rankcast_cache_generations") * 1.02 * kGenerationBytes);
}

}  // namespace
}  // namespace rankcast
