// Cached content stays fetchable while no origin is reachable.
#include "tests/forwarder/router_network.hpp"

namespace rankcast {
namespace {

constexpr const char* kRecordsPath = "/cache/rankcast-cache.records";

/// `warm_router` has the content in both tiers, and its parent has only the last generations.
class OriginOutageTest : public RouterNetworkTest {
 public:
  OriginOutageTest() {
    add_client({{warm_router.host}});
    complete_fetches();
    network.run_for(2s);
  }

  void stop_origin() {
    network.stop_node(origin);
    network.run_for(2s);
  }

  testbed::HostId origin = add_origin(30);
  TestRouter& parent = add_router({{origin}}, {.cache_size_bytes = 3 << 20});
  TestRouter& warm_router = add_router(
      {{parent.host}}, {.disk_cache = DiskCacheOptions{.directory = "/cache", .capacity_bytes = 16 << 20}});
};

TEST_F(OriginOutageTest, NewRoutersFindACopyThreeHopsAway) {
  for (int count = 0; count < 5; ++count) add_router({{parent.host}});
  stop_origin();
  add_client({{add_router({{add_router({{parent.host}}).host}}).host, kAccessLink}});
  complete_fetches(5s);
}

TEST_F(OriginOutageTest, ARestartedRouterServesItsDiskTierWithoutAnyNeighbor) {
  stop_origin();
  network.stop_node(parent.host);
  for (int count = 0; count < 2; ++count) {
    restart_router(warm_router);
    add_client({{warm_router.host, kAccessLink}});
    complete_fetches(5s);
  }
}

TEST_F(OriginOutageTest, AnAlteredOrUntrustedStoredRecordIsNotServed) {
  stop_origin();
  network.stop_node(parent.host);
  const auto expect_no_name = [&] {
    network.run_for(3s);
    EXPECT_EQ(warm_router.get_metric("rankcast_catalog_names"), 0);
  };
  Bytes contents = router_disk.read_file(kRecordsPath).value();
  restart_router(warm_router, make_trust_store("/other"));
  expect_no_name();
  contents.back() ^= 1;
  for (const size_t size_bytes : {contents.size(), contents.size() / 2}) {
    ASSERT_TRUE(router_disk.write_file(kRecordsPath, ByteSpan(contents).first(size_bytes)));
    restart_router(warm_router);
    expect_no_name();
  }
}

TEST_F(RouterNetworkTest, TwoParentsWithHalfOfAContentEachSupplyAllOfItDuringAnOutage) {
  const testbed::HostId origin = add_origin(40);
  const TestRouter& left = add_router({{origin}});
  const TestRouter& right = add_router({{origin}});
  const std::array probes{&add_probe(left), &add_probe(right)};
  for (GenerationIndex index = 0; index <= 40; ++index) probes[index % 2]->send_interest({get_key(index)}, 1);
  network.run_for(1s);
  for (GenerationIndex index = 0; index < 40; ++index) probes[index % 2]->send_interest({get_key(index)});
  network.run_for(1s);
  network.stop_node(origin);
  add_client({{add_router({{left.host}, {right.host}}).host, kAccessLink}});
  complete_fetches(4s);
}

TEST_F(RouterNetworkTest, ASearchInAMeshWithoutACopyEndsWithNoRoute) {
  const testbed::HostId origin = add_origin(4);
  std::vector<const TestRouter*> routers{&add_router({{origin}})};
  std::vector<Uplink> uplinks;
  while (routers.size() < 8) {
    uplinks.push_back({routers.back()->host});
    routers.push_back(&add_router(uplinks));
  }
  ProbeNode& probe = add_probe(*routers.back());
  network.stop_node(origin);
  network.run_for(3s);
  const ProbeNode::Request& request = probe.send_interest({get_key(0)});
  network.run_for(500ms);
  EXPECT_EQ(request.nack_reason, NackReason::kNoRoute);
  network.run_for(6s);
  for (const TestRouter* router : routers) {
    // Each of its 7 neighbors is asked for the generation and its hash page, some in several parts.
    EXPECT_LE(router->get_metric("rankcast_interests_sent_total"), 50);
    EXPECT_EQ(router->get_metric("rankcast_pit_entries"), 0);
  }
}

TEST_F(RouterNetworkTest, RouterServesTheHashPageThatOnlyItselfHasNeeded) {
  const testbed::HostId origin = add_origin(8);
  const TestRouter& router = add_router({{origin}});
  ProbeNode& probe = add_probe(router);
  for (GenerationIndex index = 0; index < 8; ++index) probe.send_interest({get_key(index)});
  network.run_for(1s);
  network.stop_node(origin);
  add_client({{router.host, kAccessLink}});
  complete_fetches(7s);
}

TEST_F(RouterNetworkTest, NewFacesDoNotProlongTheWaitForAConfirmation) {
  const testbed::HostId origin = add_origin(8);
  const TestRouter& router = add_router({{origin}});
  add_client({{router.host, kAccessLink}});
  complete_fetches();
  network.stop_node(origin);
  network.run_for(3s);
  FetchNode& fetch = *add_client({{router.host, kAccessLink}}).node;
  for (uint16_t port = 1; port <= 16 && !fetch.get_result(); ++port) {
    fetch.add_path({.routers = {{.remote = {network.get_address(origin).ip, port}}}});
    network.run_for(400ms);
  }
  complete_fetches(1ms);
}

}  // namespace
}  // namespace rankcast
