// The router's limits: memory, waiting Interests, and fairness when they are reached.
#include "tests/forwarder/router_network.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kSmallCacheBytes = uint64_t{4} << 20;

using OverloadTest = RouterNetworkTest;

TEST_F(OverloadTest, ScatteredClientsCompleteWithinMinimumCache) {
  const TestRouter& router =
      add_router({{add_origin(20)}}, {.worker_count = 2, .cache_size_bytes = kMinCacheSizeBytes});
  for (int index = 0; index < 8; ++index) {
    add_client({{router.host, kAccessLink}});
    network.run_for(200ms);
    EXPECT_LE(router.get_metric("rankcast_cache_used_bytes"), 1.05 * kMinCacheSizeBytes);
  }
  complete_fetches();
}

TEST_F(OverloadTest, FaceThatPinsAllMemoryIsShed) {
  const TestRouter& router = add_router({{add_origin(80)}}, {.cache_size_bytes = kSmallCacheBytes});
  ProbeNode& greedy_probe = add_probe(router);
  greedy_probe.limit_rate(1);
  for (GenerationIndex index = 40; index < 80; ++index) greedy_probe.send_interest({get_key(index)});
  network.run_for(200ms);
  EXPECT_GE(router.get_metric("rankcast_cache_used_bytes"), 0.9 * kSmallCacheBytes);
  EXPECT_LE(router.get_metric("rankcast_cache_used_bytes"), kSmallCacheBytes);
  add_client({{router.host, kAccessLink}});
  complete_fetches(6s);  // The link alone needs 3.6 s.
  EXPECT_GT(router.get_drop_count("pinned_memory"), 0);
}

TEST_F(OverloadTest, FaceThatDelaysOnlyItselfIsNotShed) {
  const TestRouter& router = add_router({{add_origin(40)}}, {.cache_size_bytes = kSmallCacheBytes});
  ProbeNode& probe = add_probe(router);
  probe.limit_rate(1);
  for (GenerationIndex index = 0; index < 40; ++index) probe.send_interest({get_key(index)});
  network.run_for(2s);
  EXPECT_GT(router.get_metric("rankcast_pit_queued_entries"), 0);
  EXPECT_EQ(router.get_drop_count("pinned_memory"), 0);
}

TEST_F(OverloadTest, ManySlowReadersDoNotStarveMisses) {
  const TestRouter& router =
      add_router({{add_origin(80)}}, {.worker_count = 2, .cache_size_bytes = kSmallCacheBytes});
  std::vector<ProbeNode*> probes(32);
  for (ProbeNode*& probe : probes) probe = &add_probe(router);
  Random random(1);
  for (ProbeNode* probe : probes) {
    probe->limit_rate(20);
    for (int count = 0; count < 100; ++count) probe->send_interest({get_key(random.sample_below(80))});
  }
  add_client({{router.host, kAccessLink}});
  complete_fetches(6s);  // The link alone needs 3.6 s.
}

TEST_F(OverloadTest, QueuedEntriesOfOneFaceDoNotDelayAnother) {
  const TestRouter& router =
      add_router({{add_origin(100), kAccessLink}}, {.cache_size_bytes = kSmallCacheBytes});
  ProbeNode& greedy_probe = add_probe(router);
  ProbeNode& probe = add_probe(router);
  for (GenerationIndex index = 0; index < 99; ++index) greedy_probe.send_interest({get_key(index)});
  network.run_for(100ms);
  const ProbeNode::Request& request = probe.send_interest({get_key(99)});
  network.run_for(1s);
  EXPECT_EQ(request.verified_slice_count, kGenerationSize * kStripeCount);
  EXPECT_GT(router.get_metric("rankcast_pit_queued_entries"), 50);
}

TEST_F(OverloadTest, WithdrawnInterestsDoNotUseAdmissionTurns) {
  const TestRouter& router =
      add_router({{add_origin(100), kAccessLink}}, {.cache_size_bytes = kSmallCacheBytes});
  ProbeNode& greedy_probe = add_probe(router);
  ProbeNode& probe = add_probe(router);
  for (GenerationIndex index = 0; index < 99; ++index) greedy_probe.send_interest({get_key(index)});
  network.run_for(100ms);
  for (int count = 0; count < 60; ++count) {
    const ProbeNode::Request& cancelled_request = probe.send_interest({get_key(99)});
    network.run_for(5ms);
    probe.cancel_request(cancelled_request);
    network.run_for(5ms);
  }
  const ProbeNode::Request& request = probe.send_interest({get_key(99)});
  network.run_for(1s);
  EXPECT_EQ(request.verified_slice_count, kGenerationSize * kStripeCount);
  EXPECT_GT(router.get_metric("rankcast_pit_queued_entries"), 40);
}

TEST_F(OverloadTest, FirstMissOfEachFacePrecedesLaterMisses) {
  const TestRouter& router = add_router({{add_origin(100), kAccessLink}});
  const std::array probes{&add_probe(router), &add_probe(router), &add_probe(router)};
  std::vector<const ProbeNode::Request*> first_requests;
  GenerationIndex index = 0;
  for (const GenerationIndex end_index : {25, 55, 100}) {
    ProbeNode& probe = *probes.at(first_requests.size());
    first_requests.push_back(&probe.send_interest({get_key(index++)}));
    while (index < end_index) probe.send_interest({get_key(index++)});
  }
  network.run_for(700ms);  // The upstream link carries about 14 generations in this time.
  for (const ProbeNode::Request* request : first_requests) {
    EXPECT_EQ(request->verified_slice_count, kGenerationSize * kStripeCount);
  }
}

TEST_F(OverloadTest, AnsweredMissPrecedesLaterHits) {
  ProbeNode& probe = add_probe(add_router({{add_origin(20)}}));
  for (GenerationIndex index = 1; index < 20; ++index) probe.send_interest({get_key(index)});
  network.run_for(2s);
  probe.limit_rate(1000);
  const ProbeNode::Request& miss = probe.send_interest({get_key(0)});
  for (GenerationIndex index = 1; index < 20; ++index) probe.send_interest({get_key(index)});
  network.run_for(500ms);
  EXPECT_EQ(miss.verified_slice_count, kGenerationSize * kStripeCount);
}

TEST_F(OverloadTest, FaceLimitRejectsFurtherMisses) {
  const TestRouter& router =
      add_router({{add_origin(5)}}, {.pit_limits = {.max_demands_per_client_face = 4}});
  ProbeNode& probe = add_probe(router);
  for (GenerationIndex index = 0; index < 4; ++index) probe.send_interest({get_key(index)});
  const ProbeNode::Request& request = probe.send_interest({get_key(4)});
  network.run_for(1s);
  EXPECT_EQ(request.nack_reason, NackReason::kOverloaded);
  EXPECT_EQ(router.get_drop_count("face_miss_limit"), 1);
}

TEST_F(OverloadTest, AddressLimitAppliesPerAddress) {
  const TestRouter& router = add_router({{add_origin(5)}}, {.pit_limits = {.max_demands_per_address = 4}});
  for (ProbeNode* probe : {&add_probe(router), &add_probe(router)}) {
    for (GenerationIndex index = 0; index < 5; ++index) probe->send_interest({get_key(index)});
  }
  network.run_for(1s);
  EXPECT_EQ(router.get_drop_count("address_miss_limit"), 2);
}

TEST_F(OverloadTest, FullPitShedsHeaviestFace) {
  const TestRouter& router = add_router({{add_origin(9), kAccessLink}}, {.pit_limits = {.max_demands = 8}});
  ProbeNode& heavy_probe = add_probe(router);
  ProbeNode& light_probe = add_probe(router);
  for (GenerationIndex index = 0; index < 7; ++index) heavy_probe.send_interest({get_key(index)});
  const ProbeNode::Request& heavy_request = heavy_probe.send_interest({get_key(7)});
  network.run_for(10ms);
  const ProbeNode::Request& light_request = light_probe.send_interest({get_key(8)});
  network.run_for(2s);
  EXPECT_EQ(heavy_request.nack_reason, NackReason::kOverloaded);
  EXPECT_EQ(light_request.verified_slice_count, kGenerationSize * kStripeCount);
}

TEST_F(OverloadTest, CancelledAndAbandonedRequestsReleaseAllState) {
  const TestRouter& router = add_router({{add_origin(60), testbed::make_symmetric_link(0.2, 20ms)}},
                                        {.worker_count = 3, .cache_size_bytes = kSmallCacheBytes});
  ProbeNode& probe = add_probe(router);
  for (GenerationIndex index = 0; index < 60; ++index) {
    const ProbeNode::Request& request = probe.send_interest({get_key(index)});
    network.run_for(10ms);
    if (index % 2 == 0) probe.cancel_request(request);
  }
  network.run_for(100ms);
  EXPECT_EQ(router.get_metric("rankcast_pit_entries"), 30);
  network.set_packet_filter(
      [&](const testbed::SentPacket& packet) { return packet.link == router.links[0]; });
  network.run_for(10s);
  EXPECT_EQ(router.get_metric("rankcast_pit_entries"), 0);
  EXPECT_EQ(router.get_metric("rankcast_pit_waiting_interests"), 0);
  EXPECT_EQ(router.get_metric("rankcast_active_generations"), 0);
  EXPECT_LT(router.get_metric("rankcast_cache_used_bytes"), kGenerationBytes);
}

TEST_F(OverloadTest, StalledContentYieldsMemoryToAnother) {
  const testbed::HostId fast_origin = add_origin(20, "/test/other");
  const testbed::HostId slow_origin = add_origin(30);
  const TestRouter& router =
      add_router({{fast_origin}, {slow_origin, testbed::make_symmetric_link(0.2, 20ms)}},
                 {.cache_size_bytes = kSmallCacheBytes});
  ProbeNode& probe = add_probe(router);
  for (GenerationIndex index = 0; index < 30; ++index) probe.send_interest({get_key(index)});
  add_client({{router.host, kAccessLink}}, "/test/other");
  complete_fetches(8s);
  EXPECT_GT(router.get_metric("rankcast_pit_preemptions_total"), 0);
}

TEST_F(OverloadTest, TruncatedAnswersEndWithANackAndStayWithinTheCache) {
  const testbed::HostId origin = add_origin(96);
  for (const auto& disk_cache : {std::optional<DiskCacheOptions>(),
                                 {DiskCacheOptions{.directory = "/cache", .capacity_bytes = 64 << 20}}}) {
    const TestRouter& router = add_router(
        {{origin}}, {.worker_count = 2, .cache_size_bytes = kSmallCacheBytes, .disk_cache = disk_cache});
    std::vector<ProbeNode*> probes(48);
    for (ProbeNode*& probe : probes) probe = &add_probe(router);
    std::vector<const ProbeNode::Request*> requests;
    for (GenerationIndex index = 0; index < 96; ++index) {
      probes[index / 2]->limit_rate(200);
      requests.push_back(&probes[index / 2]->send_interest({get_key(index)}));
    }
    const auto has_ended = [](const ProbeNode::Request* request) {
      return request->nack_reason || request->verified_slice_count == kGenerationSize * kStripeCount;
    };
    for (int step = 0; step < 1000 && !std::ranges::all_of(requests, has_ended); ++step) {
      network.run_for(10ms);
      ASSERT_LE(router.get_metric("rankcast_cache_used_bytes"), 1.05 * kSmallCacheBytes);
    }
    EXPECT_TRUE(std::ranges::all_of(requests, has_ended));
    const auto is_truncated = [](const ProbeNode::Request* request) {
      return request->nack_reason == NackReason::kCancelled &&
             request->verified_slice_count % kGenerationSize == 0 && request->verified_slice_count > 0;
    };
    EXPECT_GT(std::ranges::count_if(requests, is_truncated), 10);
  }
}

TEST_F(RouterNetworkTest, LossAtMostDoublesAFetchThroughTheSmallestCache) {
  const testbed::HostId origin = add_origin(100);
  network.run_for(1s);
  const auto measure_fetch_s = [&](double loss_rate) {
    const TestRouter& router = add_router({{origin, testbed::make_symmetric_link(400, 20ms, loss_rate)}},
                                          {.cache_size_bytes = kMinCacheSizeBytes});
    network.run_for(2s);
    add_client({{router.host, testbed::make_symmetric_link(300, 200ms, loss_rate)}});
    const TimePoint start_time = network.get_time();
    complete_fetches();
    return to_seconds(network.get_time() - start_time);
  };
  const double loss_free_s = measure_fetch_s(0);
  EXPECT_LT(measure_fetch_s(0.1) / loss_free_s, 2);
}

}  // namespace
}  // namespace rankcast
