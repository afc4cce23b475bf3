// Fetches whose name changes while they are paused, stopped, disconnected or committing.
#include "tests/origin/release_fixture.hpp"

namespace rankcast::testbed {
namespace {

/// Verifies and commits only when the test says so.
class ManualOutput final : public FetchOutput {
 public:
  void begin_content(TimePoint /*now*/, std::shared_ptr<const Manifest> /*manifest*/,
                     FetchOutputListener& fetch_listener) override {
    listener = &fetch_listener;
  }
  void handle_generation(TimePoint /*now*/, const GenerationKey& /*key*/,
                         std::shared_ptr<const Generation> generation) override {
    generations.push_back(std::move(generation));
  }
  void commit_content(TimePoint /*now*/) override { ++commit_count; }
  [[nodiscard]] bool has_pending_work() const override { return true; }

  FetchOutputListener* listener = nullptr;
  size_t commit_count = 0;
  std::vector<std::shared_ptr<const Generation>> generations;
};

class InterruptedFetchTest : public testing::Test, public ReleaseFixture {
 protected:
  InterruptedFetchTest() : ReleaseFixture(3) {}

  void start_fetch(ResolveOptions options = {}) {
    fetch.emplace(FetchOptions{.faces = cluster.make_face_options(Role::kClient),
                               .name = kTestName,
                               .trust_store = std::make_shared<TrustStore>(make_trust_store()),
                               .paths = {path},
                               .resolve = std::move(options)},
                  output);
    network.start_node(host, *fetch);
    network.run_for(2s);
    ASSERT_NE(output.listener, nullptr);
  }

  void start_published_fetch() {
    ASSERT_THAT(cluster.publish_content(make_content(1000, 1), {0, 1}, kTestName), is_success());
    start_fetch();
  }

  void publish_embargoed_content() {
    TestPublisher& publisher = cluster.add_publisher(
        encrypt_frame(derive_release_key(kTestPrivateKey, kTestName, {}), make_content(1000)), {0, 1});
    publisher.options.embargo_salt = Digest{};
    ASSERT_THAT(cluster.finish_publish(publisher), is_success());
  }

  void start_preload_commit() {
    publish_embargoed_content();
    start_fetch({.embargo_policy = EmbargoPolicy::kAcceptAndWait});
    output.listener->handle_output_verified(network.get_time());
    ASSERT_TRUE(cluster.wait_until([&] { return fetch->is_committing(); }, 10s));
  }

  void withdraw_name(Duration later_delay = 30s) {
    network.run_for(100ms);
    ASSERT_THAT(cluster.unpublish_name({kTestName}, all_origins), is_success());
    network.run_for(later_delay);
  }

  void expect_withdrawal(size_t expected_commit_count = 0) {
    EXPECT_EQ(wait_for_manifest(*fetch).error().code, ErrorCode::kNotFound);
    EXPECT_EQ(output.commit_count, expected_commit_count);
  }

  HostId router = add_router(all_origins);
  HostId host = network.add_host();
  PathOptions path{
      .routers = {network.get_uplink_path(network.add_link(host, router, make_symmetric_link(50, 20ms)))}};
  ManualOutput output;
  std::optional<FetchNode> fetch;
};

TEST_F(InterruptedFetchTest, ResumedFetchAsksAgainBeforeItsCommit) {
  start_published_fetch();
  fetch->pause_fetch();
  output.listener->handle_output_verified(network.get_time());
  withdraw_name();
  fetch->resume_fetch();
  expect_withdrawal();
}

TEST_F(InterruptedFetchTest, StoppedFetchAsksAgainBeforeItsCommit) {
  start_published_fetch();
  network.pause_node(host);
  network.set_packet_filter([this](const SentPacket& packet) { return packet.destination != host; });
  output.listener->handle_output_verified(network.get_time());
  withdraw_name(3s);  // The session outlasts this.
  network.set_packet_filter({});
  network.resume_node(host);
  expect_withdrawal();
}

TEST_F(InterruptedFetchTest, FetchWithAReplacedPathAsksAgainBeforeItsCommit) {
  start_published_fetch();
  fetch->remove_path(0);
  withdraw_name();
  fetch->add_path(path);
  output.listener->handle_output_verified(network.get_time());
  expect_withdrawal();
}

TEST_F(InterruptedFetchTest, FetchWithoutAPathReportsNoConfirmation) {
  start_published_fetch();
  fetch->remove_path(0);
  network.run_for(30s);
  output.listener->handle_output_verified(network.get_time());
  ASSERT_TRUE(cluster.wait_until([&] { return fetch->is_committing(); }, 10s));
  EXPECT_FALSE(fetch->get_progress().is_confirmed_by_origins);
}

TEST_F(InterruptedFetchTest, PauseStopsTheTimeoutOfALookup) {
  start_published_fetch();
  std::optional<RecordPointer> record;
  fetch->pause_fetch();
  output.listener->look_up_name(kTestName,
                                [&](TimePoint /*now*/, const RecordPointer& result) { record = result; });
  network.run_for(30s);
  fetch->resume_fetch();
  ASSERT_TRUE(cluster.wait_until([&] { return record.has_value(); }, 10s));
  EXPECT_NE(*record, nullptr);
}

TEST_F(InterruptedFetchTest, LookupFailsOverToTheNextRouter) {
  const LinkId first_link = network.add_link(host, add_router(all_origins), make_symmetric_link(50, 20ms));
  path.routers.insert(path.routers.begin(), network.get_uplink_path(first_link));
  network.run_for(2s);
  start_published_fetch();
  network.block_link(first_link);
  std::optional<RecordPointer> record;
  output.listener->look_up_name(kTestName,
                                [&](TimePoint /*now*/, const RecordPointer& result) { record = result; });
  ASSERT_TRUE(cluster.wait_until([&] { return record.has_value(); }, 2s));
  EXPECT_NE(*record, nullptr);
}

TEST_F(InterruptedFetchTest, LookupAsksTheNextRouterAfterAnIsolatedOne) {
  const LinkId first_link = network.add_link(host, add_router({2}), make_symmetric_link(50, 20ms));
  path.routers.insert(path.routers.begin(), network.get_uplink_path(first_link));
  network.run_for(2s);
  start_published_fetch();
  cluster.stop_origin(2);
  network.run_for(30s);
  ASSERT_THAT(cluster.publish_content(make_content(1000, 2), {0, 1}, "/game/later"), is_success());
  std::optional<RecordPointer> record;
  output.listener->look_up_name("/game/later",
                                [&](TimePoint /*now*/, const RecordPointer& result) { record = result; });
  ASSERT_TRUE(cluster.wait_until([&] { return record.has_value(); }, 3s));
  EXPECT_NE(*record, nullptr);
}

TEST_F(InterruptedFetchTest, AsksAllRoutersAgainBeforeItCommitsAnotherUnconfirmedRecord) {
  const HostId second_router = add_router(all_origins);
  const LinkId second_link = network.add_link(host, second_router, make_symmetric_link(50, 20ms));
  const LinkId third_link = network.add_link(host, add_router(all_origins), make_symmetric_link(50, 20ms));
  for (const LinkId link : {second_link, third_link}) path.routers.push_back(network.get_uplink_path(link));
  std::set<HostId> isolated_routers;
  network.set_packet_filter([&](const SentPacket& packet) {
    return packet.source == host || !isolated_routers.contains(packet.destination);
  });
  network.block_link(third_link);
  start_published_fetch();
  isolated_routers.insert(router);
  withdraw_name();
  ASSERT_THAT(cluster.publish_content(make_content(12 * kGenerationBytes, 2), {0, 1}, kTestName),
              is_success());
  output.listener->handle_output_verified(network.get_time());
  ASSERT_TRUE(cluster.wait_until([&] { return fetch->get_manifest()->size_bytes > 1000; }, 10s));

  network.run_for(5s);
  output.listener->request_range(0, 12);  // Progress closes the other faces.
  network.run_for(5s);
  isolated_routers.insert(second_router);
  withdraw_name();
  network.unblock_link(third_link);
  output.listener->handle_output_verified(network.get_time());
  expect_withdrawal();
}

TEST_F(InterruptedFetchTest, RequestsAnUnavailableOptionalContentAgainForTheNextRecord) {
  ASSERT_THAT(cluster.publish_content(make_content(1000, 3), {0, 1}, "/game/delta"), is_success());
  const auto delta = std::make_shared<Manifest>(resolve_name("/game/delta", router).value());
  start_published_fetch();
  ASSERT_THAT(cluster.unpublish_name({"/game/delta"}, all_origins), is_success());
  output.listener->request_optional_generation(delta, 0);
  ASSERT_TRUE(cluster.wait_until([&] { return output.generations.size() == 1; }, 60s));
  ASSERT_EQ(output.generations.back(), nullptr);

  fetch->pause_fetch();
  withdraw_name();
  ASSERT_THAT(cluster.publish_content(make_content(1000, 3), {0, 1}, "/game/delta"), is_success());
  ASSERT_THAT(cluster.publish_content(make_content(2000, 2), {0, 1}, kTestName), is_success());
  fetch->resume_fetch();
  ASSERT_TRUE(cluster.wait_until([&] { return fetch->get_manifest()->size_bytes == 2000; }, 10s));
  output.listener->request_optional_generation(delta, 0);
  ASSERT_TRUE(cluster.wait_until([&] { return output.generations.size() == 2; }, 60s));
  EXPECT_NE(output.generations.back(), nullptr);
}

TEST_F(InterruptedFetchTest, WaitTimesOutOnceAllBudgetsAreExhausted) {
  publish_embargoed_content();
  CallbackOutput waiting_output([](GenerationIndex /*index*/, const Generation& /*generation*/) {});
  path.budget_bytes = 90'000;
  fetch.emplace(FetchOptions{.faces = cluster.make_face_options(Role::kClient),
                             .name = kTestName,
                             .trust_store = std::make_shared<TrustStore>(make_trust_store()),
                             .paths = {path},
                             .resolve = {.embargo_policy = EmbargoPolicy::kWait}},
                waiting_output);
  network.start_node(host, *fetch);
  network.run_for(2s);
  ASSERT_TRUE(fetch->get_resolution().is_waiting);
  ASSERT_TRUE(cluster.wait_until([&] { return fetch->get_result().has_value(); }, 600s));
  EXPECT_THAT(*fetch->get_result(), has_error(ErrorCode::kUnavailable, "budget is exhausted"));
}

TEST_F(InterruptedFetchTest, CancellationDuringTheCommitOfAPreloadEndsItsWait) {
  start_preload_commit();
  fetch->cancel_fetch();
  output.listener->handle_output_result(network.get_time(), {});
  EXPECT_TRUE(fetch->is_cancelled());
}

TEST_F(InterruptedFetchTest, WithdrawalDuringTheCommitOfAPreloadEndsItsWait) {
  start_preload_commit();
  withdraw_name();
  output.listener->handle_output_result(network.get_time(), {});
  expect_withdrawal(1);
}

}  // namespace
}  // namespace rankcast::testbed
