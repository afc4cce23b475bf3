// Routers under restarts, upstream outages, corruption and invalid requests.
#include <nlohmann/json.hpp>

#include "coding/generation.hpp"
#include "forwarder/reverifier.hpp"
#include "tables/admission_queue.hpp"
#include "tests/forwarder/router_network.hpp"

namespace rankcast {
namespace {

using RouterFaultTest = RouterNetworkTest;

TEST_F(RouterFaultTest, RestartOfEitherTierOnlyDelaysFetch) {
  TestRouter& parent = add_router({{add_origin(80)}});
  TestRouter& edge = add_router({{parent.host}}, {.worker_count = 2});
  add_client({{edge.host, kAccessLink}});
  network.run_for(1s);
  restart_router(parent);
  network.run_for(1s);
  restart_router(edge);
  complete_fetches(3s);  // The link alone needs 1.6 s more.
  EXPECT_LE(count_copies(parent.links), 1.3);
}

TEST_F(RouterFaultTest, PausedUpstreamCausesNeitherRetryStormNorPitGrowth) {
  const testbed::HostId origin = add_origin(60);
  const TestRouter& router = add_router({{origin}});
  std::vector<testbed::LinkId> links(10);
  for (testbed::LinkId& link : links) link = add_client({{router.host, kAccessLink}}).links[0];
  const auto count_packets_in_one_second = [&] {
    uint64_t packet_count = 0;
    network.set_packet_filter([&](const testbed::SentPacket& packet) {
      if (packet.direction == testbed::Direction::kUplink)
        packet_count += std::ranges::count(links, packet.link);
      return true;
    });
    network.run_for(1s);
    network.set_packet_filter({});
    return static_cast<double>(packet_count);
  };
  network.run_for(500ms);
  const double steady_packet_count = count_packets_in_one_second();
  network.pause_node(origin);
  for (int second = 0; second < 10; ++second) {
    EXPECT_LT(count_packets_in_one_second(), 1.2 * steady_packet_count) << "second " << second;
    EXPECT_LE(router.get_metric("rankcast_pit_entries"), 16);
  }
  network.resume_node(origin);
  complete_fetches(3s);
}

TEST_F(RouterFaultTest, JoiningRequestsDoNotPostponeUpstreamRetry) {
  const TestRouter& router = add_router({{add_origin(1)}});
  ProbeNode& probe = add_probe(router);
  network.block_link(router.links[0]);
  const ProbeNode::Request& first_request = probe.send_interest({get_key(0)});
  network.run_for(12ms);
  network.unblock_link(router.links[0]);
  for (int index = 0; index < 20; ++index) {
    probe.send_interest({get_key(0)});
    network.run_for(10ms);
  }
  EXPECT_GT(first_request.verified_slice_count, 0);
  EXPECT_GT(router.get_metric("rankcast_pit_merged_interests_total"), 0);
}

TEST_F(RouterFaultTest, RejectsUnknownContentAndInvalidIndex) {
  const TestRouter& router = add_router({{add_origin(2)}});
  ProbeNode& probe = add_probe(router);
  const ProbeNode::Request& unknown_request = probe.send_interest({GenerationKey{}});
  const ProbeNode::Request& invalid_request = probe.send_interest({get_key(3)});
  network.run_for(100ms);
  EXPECT_EQ(unknown_request.nack_reason, NackReason::kNoRoute);
  EXPECT_EQ(invalid_request.nack_reason, NackReason::kInvalid);
  EXPECT_EQ(router.router->get_status()["pit"]["entries"], 0);
}

TEST_F(RouterFaultTest, CloserRequesterIsServedOnlyFromCache) {
  ProbeNode& probe = add_probe(add_router({{add_origin(2)}}), Role::kRouter);
  probe.send_interest({get_key(0)});
  network.run_for(1s);
  const ProbeNode::Request& hit = probe.send_interest({.key = get_key(0), .distance = 1});
  const ProbeNode::Request& miss = probe.send_interest({.key = get_key(1), .distance = 1});
  network.run_for(1s);
  EXPECT_EQ(hit.verified_slice_count, kGenerationSize * kStripeCount);
  EXPECT_EQ(miss.nack_reason, NackReason::kNotCloser);
}

TEST_F(RouterFaultTest, LostRouteRejectsPendingInterests) {
  const TestRouter& router = add_router({{add_origin(2)}});
  ProbeNode& probe = add_probe(router);
  network.block_link(router.links[0]);
  const ProbeNode::Request& request = probe.send_interest({get_key(0)});
  network.run_for(10s);
  EXPECT_EQ(router.get_metric("rankcast_pit_interests_total"), 1);
  EXPECT_EQ(request.nack_reason, NackReason::kNoRoute);
  EXPECT_EQ(router.get_metric("rankcast_pit_entries"), 0);
}

TEST_F(RouterFaultTest, RejectedEntryKeepsItsSlicesButRequestsNoMore) {
  const TestRouter& router = add_router({{add_origin(1), testbed::make_symmetric_link(2, 20ms)}});
  ProbeNode& probe = add_probe(router);
  const ProbeNode::Request& request = probe.send_interest({get_key(0)});
  network.run_for(500ms);
  network.block_link(router.links[0]);
  ASSERT_TRUE(network.run_until([&] { return request.nack_reason.has_value(); }, 3s));
  const double slice_count = router.get_metric("rankcast_slices_received_total");
  const double interest_count = router.get_metric("rankcast_interests_sent_total");
  ASSERT_GT(slice_count, 50);
  network.unblock_link(router.links[0]);
  network.run_for(2s);
  EXPECT_EQ(router.get_metric("rankcast_interests_sent_total"), interest_count);

  const ProbeNode::Request& retry = probe.send_interest({get_key(0)});
  network.run_for(2s);
  EXPECT_EQ(retry.verified_slice_count, kGenerationSize * kStripeCount);
  EXPECT_LT(router.get_metric("rankcast_slices_received_total"), (kGenerationSize * kStripeCount) + 30);
}

TEST_F(RouterFaultTest, DemandOfSilentClientEndsLongBeforeItsSession) {
  const TestRouter& parent = add_router({{add_origin(1), testbed::make_symmetric_link(0.1, 20ms)}});
  RouterOptions options;
  options.faces.client_parameters.idle_timeout = 60s;
  const TestRouter& edge = add_router({{parent.host}}, options);
  const TestClient& client = add_client({{edge.host, kAccessLink}});
  network.run_for(8s);
  ASSERT_EQ(edge.get_metric("rankcast_pit_waiting_interests"), 1);
  ASSERT_EQ(edge.get_drop_count("silent_requester") + parent.get_drop_count("silent_requester"), 0);

  network.block_link(client.links[0]);
  network.run_for(3100ms);
  EXPECT_EQ(edge.get_drop_count("silent_requester"), 1);
  EXPECT_EQ(parent.get_metric("rankcast_pit_waiting_interests"), 0);
  network.run_for(AdmissionQueue::kIdleLifetime);
  EXPECT_EQ(edge.get_metric("rankcast_pit_entries") + parent.get_metric("rankcast_pit_entries"), 0);

  network.unblock_link(client.links[0]);
  complete_fetches();
}

TEST_F(RouterFaultTest, CorruptCachedGenerationIsReplacedAfterMismatchReport) {
  RouterOptions options{.worker_count = 2};
  options.faces.hooks.wrap_source = [is_corrupted =
                                         false](std::shared_ptr<const SliceSource> source) mutable {
    const auto generation = std::dynamic_pointer_cast<const Generation>(source);
    if (generation && generation->get_size() == kGenerationBytes && !std::exchange(is_corrupted, true)) {
      std::const_pointer_cast<Generation>(generation)->get_mutable_bytes()[100] ^= 1;
    }
    return source;
  };
  const TestRouter& router = add_router({{add_origin(4)}}, options);
  add_client({{router.host, kAccessLink}});
  complete_fetches(5s);
  EXPECT_EQ(router.get_metric("rankcast_cache_corrupt_total"), 1);
}

TEST_F(RouterFaultTest, FalseMismatchReportsAreRateLimitedAndEvictNothing) {
  const TestRouter& router = add_router({{add_origin(50)}});
  add_client({{router.host}});
  complete_fetches();
  ProbeNode& probe = add_probe(router);
  for (GenerationIndex index = 0; index < 50; ++index) probe.report_mismatch(get_key(index));
  network.run_for(500ms);
  EXPECT_EQ(router.get_metric("rankcast_reverifications_total"), Reverifier::kMaxChecksPerFacePerSecond);
  EXPECT_EQ(router.get_drop_count("mismatch_report_rate"), 50 - Reverifier::kMaxChecksPerFacePerSecond);
  EXPECT_EQ(router.get_metric("rankcast_cache_generations"), 51);
}

TEST_F(RouterFaultTest, MismatchReportBehindCorruptParentLeavesNoEntry) {
  const TestRouter& edge = add_router({{add_router({{add_origin(2)}}, make_corrupting_options()).host}});
  ProbeNode& probe = add_probe(edge);
  const ProbeNode::Request& request = probe.send_interest({get_key(0)});
  network.run_for(100ms);
  probe.report_mismatch(get_key(0));
  network.run_for(100ms);
  EXPECT_GT(edge.get_metric("rankcast_pit_entries"), 0);
  probe.cancel_request(request);
  network.run_for(10s);
  EXPECT_EQ(edge.get_metric("rankcast_pit_entries"), 0);
}

TEST_F(RouterFaultTest, CorruptParentIsQuarantinedAndLongerPathIsUsed) {
  const testbed::HostId origin = add_origin(20);
  const TestRouter& corrupt_parent = add_router({{origin}}, make_corrupting_options());
  const TestRouter& distant_parent = add_router({{add_router({{origin}}).host}});
  const TestRouter& edge = add_router({{corrupt_parent.host}, {distant_parent.host}});
  const TestClient& client = add_client({{edge.host, kAccessLink}});
  complete_fetches(5s);
  EXPECT_GE(edge.get_metric("rankcast_quarantines_total"), 1);
  EXPECT_EQ(client.node->get_counters().verification_failures, 0);
}

TEST_F(RouterFaultTest, QuarantinedParentIsUsedAgainAfterAShortFaultIfTheOtherIsSaturated) {
  const testbed::HostId origin = add_origin(200);
  const TestRouter& fast_parent = add_router({{origin}}, make_corrupting_options());
  const TestRouter& slow_parent = add_router({{origin}});
  const TestRouter& edge =
      add_router({{fast_parent.host}, {slow_parent.host, testbed::make_symmetric_link(3, 10ms)}});
  add_client({{edge.host, kAccessLink}});
  ASSERT_TRUE(network.run_until([&] { return edge.get_metric("rankcast_quarantines_total") > 0; }, 3s));
  corruption.probability = 0;
  complete_fetches(14s);  // The access link needs 8.8 s, and a quarantine lasts for 30 s.
}

TEST_F(RouterFaultTest, ParentThatKeepsCorruptingIsRetriedAtDoublingIntervals) {
  const testbed::HostId origin = add_origin(40);
  const TestRouter& fast_parent = add_router({{origin}}, make_corrupting_options());
  const TestRouter& slow_parent = add_router({{origin}});
  const TestRouter& edge =
      add_router({{fast_parent.host}, {slow_parent.host, testbed::make_symmetric_link(3, 10ms)}});
  const TestClient& client = add_client({{edge.host, kAccessLink}});
  complete_fetches(34s);  // The slow link needs 30 s.
  EXPECT_LE(edge.get_metric("rankcast_verification_failures_total"), 20);
  EXPECT_EQ(client.node->get_counters().verification_failures, 0);
}

TEST(RouterOptionsTest, RejectsValuesOutOfRange) {
  EXPECT_EQ(Router::create({.worker_count = 0}, {}).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(Router::create({.cache_size_bytes = 1}, {}).error().code, ErrorCode::kInvalidArgument);
  RouterOptions options;
  options.disk_cache = {.capacity_bytes = uint64_t{1} << 50};
  EXPECT_EQ(Router::create(options, {}).error().code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace rankcast
