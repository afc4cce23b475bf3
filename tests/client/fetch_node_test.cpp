// Timeouts, errors, pausing and restarts of a fetch, with payload bytes, in virtual time.
#include "client/disk_tasks.hpp"
#include "client/file_output.hpp"
#include "tests/client/fetch_fixture.hpp"

namespace rankcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint64_t kSizeBytes = 10'000'000;

class FetchNodeTest : public FetchFixture {
 public:
  FetchNodeTest() : FetchFixture(kSizeBytes, PayloadMode::kIncluded) {}

  /// Kills the running fetch, if there is one.
  void start_file_fetch() {
    network.stop_node(client_host);
    file_output.reset();
    file_output = open_file_output(disk, network.get_executor(client_host), "/output").value();
    start_fetch(file_output.get());
  }

  void wait_for_verified_bytes(uint64_t size_bytes) {
    ASSERT_TRUE(network.run_until([&] { return fetch->get_progress().verified_bytes >= size_bytes; }, 60s));
  }

  testbed::SimulatedFileSystem disk;
  std::unique_ptr<FileOutput> file_output;
};

TEST_F(FetchNodeTest, LeavesNoOutputIfAllSourcesStopAt90PercentAndResumesLater) {
  const Server& server = add_path();
  options.paths[0].label = "home";
  start_file_fetch();
  wait_for_verified_bytes(9'000'000);
  network.block_link(server.link);
  const TimePoint outage_time = network.get_time();
  const Error error = wait_for_error();
  EXPECT_NEAR(to_seconds(network.get_time() - outage_time), 5, 0.1);
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_EQ(error.message,
            "/test/patch is unavailable: no progress for 5 s (--timeout)\n"
            "  via home: no response\n"
            "  9.2 of 10.0 MB is verified; run the same command to resume");
  EXPECT_FALSE(disk.read_file("/output"));

  const uint64_t verified_bytes = fetch->get_progress().verified_bytes;
  const uint64_t sent_bytes = get_sent_bytes(server);
  network.unblock_link(server.link);
  start_file_fetch();
  EXPECT_TRUE(wait_for_result());
  EXPECT_EQ(fetch->get_progress().resumed_bytes, verified_bytes);
  EXPECT_LT(get_sent_bytes(server) - sent_bytes, 1.1 * (kSizeBytes - verified_bytes));
}

TEST_F(FetchNodeTest, CompletesDespiteRepeatedKillsAndPowerLosses) {
  add_path(20, 20ms, 0.05);
  add_path(10, 60ms, 0.05);
  Random random(1);
  for (uint64_t attempt = 0; attempt < 12; ++attempt) {
    start_file_fetch();
    network.run_for(from_seconds(0.6 * random.sample_uniform()));
    if (attempt % 4 == 0) disk.cut_power(attempt);
    EXPECT_FALSE(disk.read_file("/output"));
  }
  // The random attempts since the last power loss can all be too short to verify a generation.
  start_file_fetch();
  network.run_for(1s);
  start_file_fetch();
  ASSERT_TRUE(wait_for_result());
  EXPECT_GT(fetch->get_progress().resumed_bytes, 0);
  EXPECT_EQ(compute_sha256(disk.read_file("/output").value()), fetch->get_manifest()->content_hash);
}

TEST_F(FetchNodeTest, PowerLossDiscardsOnlyTheLastSecond) {
  add_path(10);
  start_file_fetch();
  wait_for_verified_bytes(8'000'000);
  disk.cut_power();
  start_file_fetch();
  ASSERT_TRUE(wait_for_result());
  EXPECT_GT(fetch->get_progress().resumed_bytes, 6'000'000);
}

TEST_F(FetchNodeTest, SendsNothingAndDoesNotTimeOutWhilePaused) {
  add_path();
  start_fetch();
  wait_for_verified_bytes(kSizeBytes / 2);
  fetch->pause_fetch();
  network.run_for(100ms);
  EXPECT_THAT(measure_rates(60s), ElementsAre(0));
  fetch->resume_fetch();
  EXPECT_TRUE(wait_for_result());
}

TEST_F(FetchNodeTest, DoesNotCountItsOwnSuspensionTowardsTheTimeout) {
  add_path();
  start_fetch();
  network.run_for(1ms);
  network.pause_node(client_host);
  network.run_for(60s);
  network.resume_node(client_host);
  EXPECT_TRUE(wait_for_result());
}

TEST_F(FetchNodeTest, CountsSlicesAsProgressOnASlowPath) {
  add_path(0.5);
  options.timeout = 1s;
  options.deadline = 20s;
  start_fetch();
  const Error error = wait_for_error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_THAT(error.message, HasSubstr("not complete after 20 s (--deadline)"));
  EXPECT_EQ(network.get_elapsed_time(), 20s);
}

TEST_F(FetchNodeTest, CancellationStopsTheSender) {
  add_path();
  start_fetch();
  wait_for_verified_bytes(1);
  fetch->cancel_fetch();
  EXPECT_THAT(wait_for_error().message, HasSubstr("cancelled"));
  EXPECT_TRUE(fetch->is_cancelled());
  network.run_for(100ms);
  EXPECT_THAT(measure_rates(5s), ElementsAre(0));
}

TEST_F(FetchNodeTest, NeverReportsCancellationOfAVisibleOutput) {
  add_path(200);
  start_file_fetch();
  ASSERT_TRUE(network.run_until([&] { return fetch->is_committing(); }, 10s));
  fetch->cancel_fetch();
  EXPECT_TRUE(wait_for_result());
}

TEST_F(FetchNodeTest, RefusesUntrustedPublisher) {
  add_path();
  auto trust_store = std::make_shared<TrustStore>();
  trust_store->add_key(derive_public_key({{9}}));
  options.trust_store = trust_store;
  start_fetch();
  EXPECT_EQ(wait_for_error().code, ErrorCode::kUntrusted);
  EXPECT_EQ(fetch->get_counters().slices_received, 0);
}

TEST_F(FetchNodeTest, TimesOutIfTheOnlyPathSendsCorruptData) {
  Server& server = add_path();
  start_fetch();
  wait_for_verified_bytes(1);
  server.corruption.probability = 1;
  EXPECT_EQ(wait_for_error().code, ErrorCode::kUnavailable);
  EXPECT_LT(network.get_elapsed_time(), 7s);
}

TEST_F(FetchNodeTest, UsesBackupPathIfThePrimaryPathSendsCorruptData) {
  add_path().corruption.probability = 0.1;
  add_path();
  options.paths[1].is_backup = true;
  start_fetch();
  EXPECT_TRUE(wait_for_result());
  EXPECT_GT(fetch->get_counters().verification_failures, 0);
}

TEST_F(FetchNodeTest, UsesAlternateRouterIfTheFirstSendsCorruptData) {
  add_path().corruption.probability = 0.1;
  options.paths[0].routers.push_back(add_server().path);
  start_fetch();
  EXPECT_TRUE(wait_for_result());
  EXPECT_GT(fetch->get_counters().verification_failures, 0);
}

/// A disk on which no write ever completes.
class StalledExecutor final : public Executor {
 public:
  explicit StalledExecutor(Executor& executor) : executor_(&executor) {}

  void submit_task(size_t queue_index, std::function<void()> work,
                   std::function<void(TimePoint)> completion) override {
    if (queue_index == static_cast<size_t>(DiskQueue::kWrite)) return;
    executor_->submit_task(queue_index, std::move(work), std::move(completion));
  }

 private:
  Executor* executor_;
};

TEST_F(FetchNodeTest, StopsRequestingButDoesNotTimeOutWhileTheDiskIsStalled) {
  add_path();
  StalledExecutor executor(network.get_executor(client_host));
  file_output = open_file_output(disk, executor, "/output").value();
  start_fetch(file_output.get());
  network.run_for(60s);
  EXPECT_FALSE(fetch->get_result().has_value());
  EXPECT_THAT(fetch->get_progress().verified_bytes, testing::AllOf(testing::Gt(0), testing::Lt(7'000'000)));
}

}  // namespace
}  // namespace rankcast
