// Surveys, fetch reports and network-wide prefetches on real routers.
#include <gmock/gmock.h>

#include "base/version.hpp"
#include "forwarder/rollout/network_prefetch.hpp"
#include "rollout/survey_node.hpp"
#include "tests/forwarder/router_network.hpp"

namespace rankcast {
namespace {

using testbed::make_symmetric_link;

class RolloutTest : public RouterNetworkTest {
 public:
  Result<> run_surveys(testbed::HostId server, SurveyOptions options,
                       const SurveyNode::ResultHandler& handle_result) {
    const testbed::HostId host = network.add_host();
    options.addresses = {network.get_uplink_path(network.add_link(host, server, kAccessLink)).remote};
    if (!options.faces.identity) options.faces = make_face_options(Role::kPublisher);
    options.name = kContentName;
    SurveyNode node(options, handle_result);
    network.start_node(host, node);
    EXPECT_TRUE(network.run_until([&] { return node.get_result().has_value(); }, 100s));
    network.stop_node(host);
    return node.get_result().value();
  }

  SurveyResult run_survey(testbed::HostId server, const SurveyOptions& options = {}) {
    SurveyResult survey;
    EXPECT_TRUE(run_surveys(server, options, [&](TimePoint, SurveyResult result) {
      survey = std::move(result);
      return false;
    }));
    return survey;
  }

  RouterStatus get_status(const TestRouter& router) {
    const SurveyResult result = run_survey(router.host);
    const auto report = std::ranges::find(result.routers, router.options.faces.node_id,
                                          [](const RouterReport& other) { return other.node.node_id; });
    return report == result.routers.end() ? RouterStatus{} : report->status;
  }

  NetworkPrefetch::Summary prefetch_everywhere(testbed::HostId server) {
    NetworkPrefetch prefetch(kContentName, 5s);
    EXPECT_TRUE(run_surveys(server, {.starts_prefetch = true},
                            std::bind_front(&NetworkPrefetch::add_result, &prefetch)));
    return prefetch.get_summary();
  }

  static FetchSpeeds sum_fetches(const SurveyResult& result, FetchSpeeds RouterStatus::* member) {
    FetchSpeeds total;
    for (const RouterReport& router : result.routers) total.add_speeds(router.status.*member);
    return total;
  }
};

TEST_F(RolloutTest, ConsoleWithTwoLossyLinksCountsOnceInTheTotal) {
  const testbed::HostId origin = add_origin(24);
  const TestRouter& first = add_router({{origin}}, {.worker_count = 2});
  const TestRouter& second = add_router({{origin}});
  for (int index = 0; index < 8; ++index)
    add_client({{first.host, make_symmetric_link(8, 20ms, 0.05)},
                {second.host, make_symmetric_link(4, 60ms, 0.05)}});
  network.run_for(3500ms);
  SurveyResult result = run_survey(origin);
  EXPECT_EQ(sum_fetches(result, &RouterStatus::fetches).active.get_sample_count(), 16);
  const FetchSpeeds running = sum_fetches(result, &RouterStatus::primary_fetches);
  EXPECT_EQ(running.active.get_sample_count(), 8);
  EXPECT_EQ(running.completed.get_sample_count(), 0);
  EXPECT_NEAR(running.active.find_quantile(0.5).value(), 10.5e6, 2e6);

  complete_fetches();
  result = run_survey(first.host);
  const FetchSpeeds ended = sum_fetches(result, &RouterStatus::primary_fetches);
  EXPECT_EQ(ended.active.get_sample_count(), 0);
  EXPECT_EQ(ended.completed.get_sample_count(), 8);
  EXPECT_NEAR(ended.completed.find_quantile(0.5).value(), 10e6, 2e6);
  EXPECT_THAT(result.silent_nodes, testing::IsEmpty());
  FetchUsage usage;
  for (const RouterReport& router : result.routers) usage.add_usage(router.status.usage);
  EXPECT_NEAR(static_cast<double>(usage.bytes.from_routers) / (8 * 24 * kGenerationBytes), 1, 0.01);
  EXPECT_EQ(usage, FetchUsage{.bytes = {usage.bytes.from_routers}});
}

TEST_F(RolloutTest, CancelledFetchIsNeitherActiveNorCompleted) {
  const TestRouter& router = add_router({{add_origin(24)}});
  const TestClient& client = add_client({{router.host, make_symmetric_link(4, 20ms)}});
  network.run_for(2s);
  EXPECT_EQ(get_status(router).fetches.active.get_sample_count(), 1);
  client.node->cancel_fetch();
  network.run_for(200ms);
  const RouterStatus status = get_status(router);
  EXPECT_EQ(status.version, get_release_version());
  EXPECT_EQ(status.fetches, FetchSpeeds{});
  EXPECT_GT(status.usage.bytes.from_routers, 0);
  EXPECT_EQ(status.usage.failure_counts, FetchUsage().failure_counts);
  EXPECT_GT(status.cached_bytes, 0);
  EXPECT_LT(status.cached_bytes, status.size_bytes);
}

TEST_F(RolloutTest, NamesTheLimitOfEachRouter) {
  const testbed::HostId origin = add_origin(80);
  const testbed::LinkParameters slow_link = make_symmetric_link(6, 20ms);
  RouterOptions saturated;
  saturated.discovery.get_thread_cpu_time = [this] { return network.get_elapsed_time(); };
  const std::vector<std::pair<const TestRouter*, RouterLimit>> routers{
      {&add_router({{origin, make_symmetric_link(1000, 100ms)}}), RouterLimit::kNone},
      {&add_router({{origin}}, saturated), RouterLimit::kCpu},
      {&add_router({{origin}}, {.egress_limit_bps = 10e6}), RouterLimit::kEgress},
      {&add_router({{origin, slow_link}}), RouterLimit::kUplink},
      {&add_router({{origin, slow_link}}, {.cache_size_bytes = 4 << 20}), RouterLimit::kCache}};
  for (const auto& [router, limit] : routers) {
    for (int index = 0; index < 2; ++index) add_client({{router->host, make_symmetric_link(12, 20ms)}});
  }
  network.run_for(4s);
  for (const auto& [router, limit] : routers) {
    const RouterStatus status = get_status(*router);
    EXPECT_EQ(to_string(status.limit), to_string(limit))
        << +status.starved_percent << "% of the faces are starved";
    RecordProperty(fmt::format("starved_percent_{}", to_string(limit)), status.starved_percent);
  }
}

TEST_F(RolloutTest, RouterThatUsesItsCpuQuotaNamesTheCpuAsItsLimit) {
  RouterOptions options;
  options.discovery.get_thread_cpu_time = [this] { return network.get_elapsed_time() / 4; };
  options.discovery.get_quota_time = [this] { return network.get_elapsed_time(); };
  const TestRouter& router = add_router({{add_origin(80)}}, options);
  add_client({{router.host, make_symmetric_link(12, 20ms)}});
  network.run_for(4s);
  EXPECT_EQ(to_string(get_status(router).limit), to_string(RouterLimit::kCpu));
}

TEST_F(RolloutTest, ListsPausedAndCrashedRoutersUntilTheyReturn) {
  const testbed::HostId origin = add_origin(1);
  const TestRouter& parent = add_router({{origin}});
  const TestRouter& other_parent = add_router({{origin}});
  const TestRouter& paused = add_router({{parent.host}, {other_parent.host}});
  TestRouter& crashed = add_router({{parent.host}});
  add_router({{paused.host}, {other_parent.host}});
  network.run_for(2s);
  network.stop_node(crashed.host);
  network.run_for(20s);
  network.pause_node(paused.host);
  const SurveyResult result = run_survey(parent.host);
  EXPECT_EQ(result.routers.size(), 3);
  EXPECT_LT(result.elapsed_time, 1500ms);
  const auto has_id = [](const TestRouter& router) {
    return testing::Field(&NodeDescription::node_id, router.options.faces.node_id);
  };
  EXPECT_THAT(result.silent_nodes, testing::UnorderedElementsAre(has_id(paused), has_id(crashed)));

  network.resume_node(paused.host);
  restart_router(crashed);
  network.run_for(2s);
  EXPECT_THAT(run_survey(origin).silent_nodes, testing::IsEmpty());
}

TEST_F(RolloutTest, RouterCannotStartASurvey) {
  const TestRouter& router = add_router({{add_origin(1)}});
  network.run_for(2s);
  EXPECT_THAT(
      run_survey(router.host, {.faces = make_face_options(Role::kRouter), .starts_prefetch = true}).routers,
      testing::IsEmpty());
  EXPECT_EQ(router.get_drop_count("survey"), 1);
  EXPECT_EQ(get_status(router).cached_bytes, 0);
}

TEST_F(RolloutTest, PrefetchWarmsEveryRouterWithOneCopyPerLinkAndNamesTheFailures) {
  const testbed::HostId origin = add_origin(8);
  const TestRouter& parent = add_router({{origin}});
  for (int index = 0; index < 3; ++index) add_router({{parent.host, make_symmetric_link(5, 20ms)}});
  network.run_for(2s);
  NetworkPrefetch::Summary summary = prefetch_everywhere(origin);
  EXPECT_EQ(summary.complete_count, 4);
  EXPECT_THAT(summary.failures, testing::IsEmpty());
  EXPECT_LT(count_copies(parent.links), 1.15);
  for (const RouterReport& router : run_survey(origin).routers)
    EXPECT_EQ(router.status.cached_bytes, manifest.size_bytes);

  add_router({{parent.host}}, {.cache_size_bytes = kMinCacheSizeBytes});
  restart_router(add_router({{parent.host}}), make_trust_store("/other"));
  const TestRouter& paused = add_router({{parent.host}});
  network.run_for(2s);
  network.pause_node(paused.host);
  summary = prefetch_everywhere(parent.host);
  EXPECT_EQ(summary.complete_count, 4);
  const auto has_message = [](const char* text) {
    return testing::Field(&RouterPrefetchFailure::error,
                          testing::Field(&Error::message, testing::HasSubstr(text)));
  };
  EXPECT_THAT(summary.failures, testing::UnorderedElementsAre(has_message("does not fit"),
                                                              has_message("not in the router's catalog"),
                                                              has_message("does not answer")));
}

/// RANKCAST_SURVEY_ROUTER_COUNT=600 gives the size of a release.
TEST_F(RolloutTest, ThreeLossyTiersAnswerWithinTwoSeconds) {
  const char* count_text = std::getenv("RANKCAST_SURVEY_ROUTER_COUNT");  // NOLINT(concurrency-mt-unsafe)
  const size_t router_count = count_text == nullptr ? 40 : std::stoul(count_text);
  const testbed::LinkParameters link = make_symmetric_link(1000, 80ms, 0.02);
  std::vector<testbed::HostId> parents{add_origin(1)};
  for (const size_t tier_size : {size_t{4}, router_count / 10, router_count - 4 - (router_count / 10)}) {
    std::vector<testbed::HostId> tier;
    for (size_t index = 0; index < tier_size; ++index) {
      std::vector<Uplink> uplinks{{parents[index % parents.size()], link}};
      if (parents.size() > 1) uplinks.push_back({parents[(index + 1) % parents.size()], link});
      tier.push_back(add_router(uplinks).host);
    }
    parents = tier;
  }
  network.run_for(5s);
  for (const size_t paused_count : {0, 1}) {
    if (paused_count > 0) network.pause_node(parents[parents.size() / 2]);
    const TimePoint start_time = network.get_time();
    const SurveyResult result = run_survey(parents.front());
    EXPECT_EQ(result.routers.size(), router_count - paused_count);
    EXPECT_EQ(result.silent_nodes.size(), paused_count);
    EXPECT_LT(network.get_time() - start_time, 2s);
    RecordProperty(fmt::format("milliseconds_with_{}_paused", paused_count),
                   (network.get_time() - start_time) / 1ms);
  }
}

}  // namespace
}  // namespace rankcast
