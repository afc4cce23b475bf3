// When a fetch uses its mirror. wait_test.cpp has the cases of a full port.
#include "client/path_set.hpp"
#include "entitlement/credentials.hpp"
#include "tests/client/simulated_mirror.hpp"

namespace rankcast {
namespace {

class MirrorSetTest : public FetchFixture {
 public:
  static constexpr uint64_t kSizeBytes = 100'000'000;

  MirrorSetTest() : FetchFixture(kSizeBytes) {}

  /// Each renewal takes 2 s. With `is_login_up`, each one after the first gives a token that the mirror
  /// accepts.
  void add_credentials(bool is_login_up) {
    options.credentials = std::make_shared<Credentials>(ConsoleKey{{1}});
    options.credentials->set_renewal_handler([this, is_login_up] {
      network.schedule_action(network.get_time() + 2s, [this, is_login_up] {
        if (++renewal_count > 1 && is_login_up) mirror.token_error.reset();
        options.credentials->finish_renewal(
            IssuerKey({}).issue_token("/", options.credentials->get_public_key(), 1));
      });
    });
  }

  size_t renewal_count = 0;
  Server& server = add_path(50, 100ms, 0.05);
  SimulatedMirror& mirror = SimulatedMirror::add_path(*this);
};

TEST_F(MirrorSetTest, SendsNoRequestWhileARouterDelivers) {
  start_fetch();
  EXPECT_TRUE(wait_for_result());
  EXPECT_EQ(mirror.get_sent_bytes(), 0);
}

TEST_F(MirrorSetTest, SuppliesEverythingAtItsRateWithoutRouters) {
  network.block_link(server.link);
  start_fetch();
  EXPECT_TRUE(wait_for_result());
  EXPECT_EQ(fetch->get_progress().mirror_bytes, kSizeBytes);
  EXPECT_EQ(fetch->get_path_statistics(1).bytes_received, kSizeBytes);
  EXPECT_LT(network.get_elapsed_time(), 22s);
}

TEST_F(MirrorSetTest, MovesTheRequestsOfASlowMirrorToAnIdleOne) {
  network.block_link(server.link);
  mirror.rate_bps = 1e5;
  SimulatedMirror::add_path(*this);
  start_fetch();
  EXPECT_TRUE(wait_for_result());
  EXPECT_LT(network.get_elapsed_time(), 25s);
}

TEST_F(MirrorSetTest, TwoSlowMirrorsDoNotCancelEachOtherForever) {
  network.block_link(server.link);
  options.timeout = 60s;  // A SimulatedMirror shows no progress within a generation.
  SimulatedMirror& other_mirror = SimulatedMirror::add_path(*this);
  start_fetch();
  network.run_for(8s);
  mirror.rate_bps = other_mirror.rate_bps = 1e6;
  EXPECT_TRUE(wait_for_result());
  EXPECT_EQ(fetch->get_progress().mirror_bytes, kSizeBytes);
}

TEST_F(MirrorSetTest, BridgesAnOutageAndThenStops) {
  start_fetch();
  network.run_for(3s);
  network.block_link(server.link);
  network.run_for(8s);
  network.unblock_link(server.link);
  network.run_for(2s);
  const uint64_t mirror_bytes = fetch->get_progress().mirror_bytes;
  EXPECT_GT(mirror_bytes, 20'000'000);
  EXPECT_TRUE(wait_for_result());
  EXPECT_EQ(fetch->get_progress().mirror_bytes, mirror_bytes);
}

TEST_F(MirrorSetTest, DoesNotCommitAfterItsRecordHasExpired) {
  network.block_link(server.link);
  mirror.expiry_time = network.get_time() + 10s;
  start_fetch();
  EXPECT_THAT(wait_for_error().message, testing::HasSubstr("have not confirmed that the record is current"));
}

TEST_F(MirrorSetTest, RenewsATokenThatExpiresDuringTheFetch) {
  network.block_link(server.link);
  add_credentials(/*is_login_up=*/true);
  mirror.rate_bps = 8e6;
  start_fetch();
  network.run_for(10s);
  mirror.token_error = ErrorCode::kNotEntitled;
  EXPECT_TRUE(wait_for_result());
  EXPECT_EQ(renewal_count, 2);
}

TEST_F(MirrorSetTest, RenewsATokenOfAnotherIssuer) {
  network.block_link(server.link);
  add_credentials(/*is_login_up=*/true);
  mirror.rate_bps = 8e6;
  start_fetch();
  network.run_for(10s);
  mirror.token_error = ErrorCode::kNotFound;
  EXPECT_TRUE(wait_for_result());
}

TEST_F(MirrorSetTest, FailsAfterOneRenewalOfAnExpiredToken) {
  network.block_link(server.link);
  add_credentials(/*is_login_up=*/false);
  mirror.token_error = ErrorCode::kNotEntitled;
  start_fetch();
  EXPECT_EQ(wait_for_error().code, ErrorCode::kNotEntitled);
  EXPECT_LE(renewal_count, 2);
}

TEST_F(MirrorSetTest, DoesNotCommitAfterItsRecordHasExpiredDuringASuspend) {
  network.block_link(server.link);
  start_fetch();
  network.run_for(10s);
  mirror.clock_offset += 2h;
  mirror.expiry_time = network.get_time();
  EXPECT_THAT(wait_for_error().message, testing::HasSubstr("have not confirmed that the record is current"));
}

TEST_F(MirrorSetTest, FollowsTheRateLimitAndAPause) {
  network.block_link(server.link);
  options.rate_limit_bps = 4e6;
  start_fetch();
  network.run_for(41s);
  EXPECT_NEAR(static_cast<double>(mirror.get_received_bytes()), 20e6 / kMirrorTrafficFactor, 5e5);
  fetch->pause_fetch();
  network.wake_node(client_host);
  network.run_for(1ms);
  const std::pair traffic(mirror.get_received_bytes(), mirror.get_sent_bytes());
  network.run_for(100s);
  EXPECT_EQ(std::pair(mirror.get_received_bytes(), mirror.get_sent_bytes()), traffic);
  fetch->resume_fetch();
  network.wake_node(client_host);
  EXPECT_TRUE(wait_for_result());
}

TEST_F(MirrorSetTest, OutlastsTheTimeoutAtTheLowestRateLimit) {
  network.block_link(server.link);
  options.rate_limit_bps = 1e5;
  start_fetch();
  network.run_for(100s);
  EXPECT_FALSE(fetch->get_result());
}

}  // namespace
}  // namespace rankcast
