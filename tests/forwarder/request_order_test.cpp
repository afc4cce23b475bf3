// Consoles request first what a router with a scarce cache or uplink has, or is fetching.
#include "consumer/availability_message.hpp"
#include "tests/forwarder/router_network.hpp"
#include "wire/key_message.hpp"

namespace rankcast {
namespace {

using testbed::make_symmetric_link;

using RequestOrderTest = RouterNetworkTest;

TEST_F(RequestOrderTest, SlowConsolesShareThePassesOfFastOnes) {
  const TestRouter& router = add_router({{add_origin(512)}}, {.cache_size_bytes = 128 * kGenerationBytes});
  for (const double rate_mbps : {50, 70, 100})
    add_client({{router.host, make_symmetric_link(rate_mbps, 10ms)}});
  for (int pass = 0; pass < 4; ++pass) {
    add_client({{router.host, make_symmetric_link(200, 10ms)}});
    network.run_for(5700ms);  // The fetch of one such console.
  }
  complete_fetches(1s);
  EXPECT_LE(count_copies(router.links), 4);
}

TEST_F(RequestOrderTest, ScatteredConsolesShareTheUplinkAfterAColdRestart) {
  TestRouter& router = add_router({{add_origin(400), make_symmetric_link(60, 20ms)}});
  for (int count = 0; count < 6; ++count) {
    add_client({{router.host, kAccessLink}});
    network.run_for(2500ms);
  }
  restart_router(router);
  complete_fetches(18s);  // The last console has 15.2 s left on its access link.
}

TEST_F(RequestOrderTest, ThinUplinksAddUpForConsolesWithDifferentShares) {
  const Uplink uplink{add_router({{add_origin(400)}}).host, make_symmetric_link(20, 20ms)};
  const testbed::HostId left = add_router({uplink}).host;
  const testbed::HostId right = add_router({uplink}).host;
  network.run_for(1s);
  const TestClient& fast_client = add_client({{left, kAccessLink}, {right, kAccessLink}});
  add_client({{left, kAccessLink}, {right, make_symmetric_link(3, 20ms)}});
  add_client({{right, kAccessLink}});
  // Both uplinks need 22 s, and one 44 s.
  const TimePoint start_time = network.get_time();
  ASSERT_TRUE(network.run_until([&] { return fast_client.node->get_result().has_value(); }, 60s));
  EXPECT_LT(to_seconds(network.get_time() - start_time), 26);
  complete_fetches();
  EXPECT_LT(get_rank_waste(fast_client), 0.005);
}

TEST_F(RequestOrderTest, EdgesAgreeOnTheParentsWhoseOriginLinksAreSaturated) {
  const testbed::HostId origin = add_origin(400);
  std::vector<Uplink> cores;
  std::vector<testbed::LinkId> origin_links;
  for (int count = 0; count < 3; ++count) {
    const TestRouter& core = add_router({{origin, make_symmetric_link(20, 20ms)}});
    cores.push_back({core.host});
    origin_links.push_back(core.links[0]);
  }
  std::array<const TestRouter*, 4> edges{};
  for (const TestRouter*& edge : edges) edge = &add_router(cores);
  for (const TestRouter* edge : edges) {
    network.run_for(1s);
    add_client({{edge->host, make_symmetric_link(100, 20ms)}});
  }
  complete_fetches();
  EXPECT_LE(count_copies(origin_links), 1.2);  // Headers cost 1.06.
}

TEST_F(RequestOrderTest, SaturatedRouterTakesWhatItsChildHasFromAnotherParent) {
  const testbed::HostId origin = add_origin(256);
  const TestRouter& left = add_router({{origin, make_symmetric_link(20, 20ms)}});
  const TestRouter& right = add_router({{origin, make_symmetric_link(20, 20ms)}});
  add_client({{add_router({{left.host}, {right.host}}).host, kAccessLink}});
  network.run_for(3s);
  add_client({{left.host, kAccessLink}});
  complete_fetches(13s);  // The access link needs 11.2 s, and one uplink 28 s.
  EXPECT_LE(count_copies({left.links[0], right.links[0]}), 1.2);
}

TEST_F(RequestOrderTest, ConsoleOfAnEarlierReleaseIsToldWhereTheOtherReadersAre) {
  const TestRouter& router = add_router({{add_origin(256)}}, {.cache_size_bytes = 64 * kGenerationBytes});
  ProbeNode& probe = add_probe(router);
  for (GenerationIndex index = 200; index < 205; ++index) probe.send_interest({get_key(index)});
  network.run_for(500ms);
  probe.request_read_position(get_key(0));
  network.run_for(500ms);
  EXPECT_EQ(probe.read_position, get_key(202));
}

TEST(AvailabilityMessageTest, SurvivesItsEncodingAndStaysAKeyMessage) {
  const AvailabilityMessage message{.key = {{{7}}, 44},
                                    .kind = AvailabilityMessage::Kind::kAvailability,
                                    .cached = {{3, 9}, {20, 40}},
                                    .pending = {{40, 44}},
                                    .upstream = {{0, 100}},
                                    .upstream_latency = 30ms,
                                    .upstream_rate_pps = 5000,
                                    .is_cache_scarce = true};
  const Bytes bytes = encode_availability_message(message);
  EXPECT_EQ(parse_availability_message(bytes), message);
  EXPECT_EQ(parse_key_message(bytes), message.key);
  EXPECT_EQ(parse_availability_message(encode_key_message(message.key)), AvailabilityMessage{message.key});
}

TEST(AvailabilityMessageTest, TooManyRangesAreInvalid) {
  AvailabilityMessage message{.kind = AvailabilityMessage::Kind::kAvailability};
  for (GenerationIndex count = 0; count <= kMaxAvailableRangeCount; ++count)
    message.pending.add_range({2 * count, (2 * count) + 1});
  EXPECT_FALSE(parse_availability_message(encode_availability_message(message)));
}

}  // namespace
}  // namespace rankcast
