// A router stops serving revoked content and erases it, and keeps all other content.
#include "tests/forwarder/router_network.hpp"

namespace rankcast {
namespace {

/// The content has 20 generations and one hash page.
class RevocationTest : public RouterNetworkTest {
 public:
  void warm_caches(const std::string& name = kContentName) {
    add_client({{router.host}}, name);
    complete_fetches();
    network.run_for(1s);
  }

  size_t count_nonzero_disk_bytes() {
    const Bytes data = router_disk.read_file("/cache/rankcast-cache.data").value();
    return data.size() - std::ranges::count(data, 0);
  }

  void expect_cached_generations(size_t memory_count, size_t disk_count) const {
    EXPECT_EQ(router.get_metric("rankcast_cache_generations"), memory_count);
    EXPECT_EQ(router.get_metric("rankcast_disk_cache_generations"), disk_count);
  }

  void expect_empty_caches() {
    network.run_for(3s);
    expect_cached_generations(0, 0);
    EXPECT_EQ(router.get_metric("rankcast_pit_entries"), 0);
    EXPECT_EQ(router.get_metric("rankcast_cache_used_bytes"), index_bytes);
    EXPECT_EQ(router.get_metric("rankcast_disk_cache_pending_erasures"), 0);
    EXPECT_EQ(count_nonzero_disk_bytes(), 0);
    EXPECT_EQ(network.get_busy_loop_count(), 0);
  }

  testbed::HostId origin = add_origin(20);
  TestRouter& router = add_router(
      {{origin, testbed::make_symmetric_link(20, 10ms)}},
      {.worker_count = 4, .disk_cache = DiskCacheOptions{.directory = "/cache", .capacity_bytes = 16 << 20}});
  double index_bytes = router.get_metric("rankcast_cache_used_bytes");
};

TEST_F(RevocationTest, EndsQueuedAnswersOnEveryWorker) {
  warm_caches();
  std::vector<ProbeNode*> probes(16);
  std::ranges::generate(probes, [&] { return &add_probe(router); });
  std::vector<const ProbeNode::Request*> requests;
  for (ProbeNode* probe : probes) {
    probe->limit_rate(50);
    requests.push_back(&probe->send_interest({.key = get_key(3)}));
  }
  network.run_for(200ms);
  router.router->set_trust_store({});
  expect_empty_caches();
  for (const ProbeNode::Request* request : requests) {
    EXPECT_GT(request->verified_slice_count, 0);
    EXPECT_EQ(request->nack_reason, NackReason::kNoRoute);
  }
  EXPECT_EQ(router.get_drop_count("content_revoked"), requests.size());
}

TEST_F(RevocationTest, EndsUpstreamFetches) {
  const TestClient& client = add_client({{router.host}});
  ASSERT_TRUE(
      network.run_until([&] { return router.get_metric("rankcast_disk_cache_generations") >= 5; }, 10s));
  ASSERT_GT(router.get_metric("rankcast_pit_entries"), 0);
  router.router->set_trust_store({});
  expect_empty_caches();
  EXPECT_LT(client.node->get_progress().verified_bytes, manifest.size_bytes / 2);
}

TEST_F(RevocationTest, EndsAnswersFromPartialResults) {
  ProbeNode& probe = add_probe(router);
  probe.limit_rate(50);
  const ProbeNode::Request* last_request = nullptr;
  for (GenerationIndex index = 0; index < 20; ++index)
    last_request = &probe.send_interest({.key = get_key(index)}, 8);
  ASSERT_TRUE(
      network.run_until([&] { return router.get_metric("rankcast_pit_partial_answers_total") >= 3; }, 10s));
  router.router->set_trust_store({});
  expect_empty_caches();
  EXPECT_EQ(last_request->nack_reason, NackReason::kNoRoute);
}

TEST_F(RevocationTest, ErasesContentThatWasRevokedWhileTheRouterWasDown) {
  warm_caches();
  restart_router(router, make_trust_store("/other"));
  expect_cached_generations(0, 21);
  expect_empty_caches();
}

TEST_F(RevocationTest, ErasesSlotsThatTheIndexDoesNotList) {
  warm_caches();
  ASSERT_TRUE(router_disk.write_file("/cache/rankcast-cache.index", Bytes()));
  restart_router(router);
  expect_empty_caches();
}

TEST_F(RevocationTest, ShortGenerationLeavesNoBytesOfTheEvictedOne) {
  router.options.disk_cache->capacity_bytes = kGenerationBytes;
  restart_router(router);
  warm_caches();
  ASSERT_GT(count_nonzero_disk_bytes(), kGenerationBytes / 2);
  restart_router(router);
  add_probe(router).send_interest({.key = get_key(20), .verified_only = true}, 1);
  network.run_for(1s);
  EXPECT_GT(count_nonzero_disk_bytes(), 0);
  EXPECT_LE(count_nonzero_disk_bytes(), 20 * kDigestBytes);
}

TEST_F(RevocationTest, KeepsContentWhileOriginsAreUnreachable) {
  warm_caches();
  network.stop_node(origin);
  network.run_for(120s);
  expect_cached_generations(21, 21);
  restart_router(router);
  network.run_for(120s);
  expect_cached_generations(0, 21);
}

TEST_F(RevocationTest, KeepsContentThatAnotherTrustedNameUses) {
  const ContentId content_id = manifest.content_id;
  router.links.push_back(network.add_link(router.host, add_origin(20, "/other/alias"), kBackboneLink));
  ASSERT_EQ(manifest.content_id, content_id);
  router.links.push_back(network.add_link(router.host, add_origin(5, "/test/unshared"), kBackboneLink));
  restart_router(router);
  warm_caches();
  warm_caches("/test/unshared");
  expect_cached_generations(27, 27);
  router.router->set_trust_store(make_trust_store("/other"));
  network.run_for(5s);
  expect_cached_generations(21, 21);
}

}  // namespace
}  // namespace rankcast
