#include "face/tcp/probe_connection_policy.hpp"

#include <gtest/gtest.h>

#include "face/tcp/delay_probe_sender.hpp"

namespace rankcast {
namespace {

class ProbeConnectionPolicyTest : public testing::Test {
 protected:
  int count_open_requests(Duration duration, double rate_pps) {
    int request_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      policy_.handle_slice(now_, rate_pps);
      request_count += policy_.take_open_request(now_) ? 1 : 0;
      if (is_router_sending_ && request_count > 0) policy_.handle_probe(now_);
    }
    return request_count;
  }

  ProbeConnectionPolicy policy_;
  TimePoint now_{100s};
  bool is_router_sending_ = true;
};

TEST_F(ProbeConnectionPolicyTest, KeepsOneConnectionWhileTheFaceIsFast) {
  EXPECT_EQ(count_open_requests(10s, 30), 0);
  EXPECT_EQ(count_open_requests(60s, 1000), 1);
  EXPECT_TRUE(policy_.expects_probes(now_));
  EXPECT_FALSE(policy_.is_connection_needed(now_ + 10s));
}

TEST_F(ProbeConnectionPolicyTest, BacksOffIfTheRouterSendsNoProbes) {
  is_router_sending_ = false;
  EXPECT_NEAR(count_open_requests(60s, 1000), 5, 1);
  EXPECT_FALSE(policy_.expects_probes(now_));
}

TEST(DelayProbeSenderTest, LimitsItsConnections) {
  DelayProbeSender sender;
  EXPECT_EQ(sender.get_deadline(), kNoDeadline);
  for (uint64_t index = 1; index < 1000; ++index)
    sender.add_connection({.connection_id = ConnectionId{index}});
  EXPECT_FALSE(sender.add_connection({.connection_id = ConnectionId{1000}}));
  sender.remove_connection(ConnectionId{1});
  EXPECT_TRUE(sender.add_connection({.connection_id = ConnectionId{1000}}));
}

}  // namespace
}  // namespace rankcast
