#include "io/bbr_restarter.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

/// From a connection at 10% loss, whose start-up had ended at 13 of 100 Mbit/s.
constexpr BbrSample kEarlyExitSample{.has_unsent_bytes = true,
                                     .smoothed_rtt = 41ms,
                                     .min_rtt = 40ms,
                                     .sent_segment_count = 1464,
                                     .retransmitted_segment_count = 204};

TEST(BbrRestarterTest, RepeatsAStartUpThatLossHasEndedUpToThreeTimes) {
  BbrRestarter restarter;
  BbrSample startup_sample = kEarlyExitSample;
  startup_sample.is_in_startup = true;
  for (int count = 0; count < 5; ++count) {
    EXPECT_FALSE(restarter.add_sample(startup_sample));
    EXPECT_EQ(restarter.add_sample(kEarlyExitSample), count < 3);
  }
}

TEST(BbrRestarterTest, StopsAfterAQueueOrALossFreeStartUp) {
  BbrSample queued_sample = kEarlyExitSample;
  queued_sample.smoothed_rtt = 78ms;
  BbrSample loss_free_sample = kEarlyExitSample;
  loss_free_sample.retransmitted_segment_count = 0;
  for (const BbrSample& sample : {queued_sample, loss_free_sample}) {
    BbrRestarter restarter;
    EXPECT_FALSE(restarter.add_sample(sample));
    EXPECT_FALSE(restarter.add_sample(kEarlyExitSample));
  }
}

TEST(BbrRestarterTest, WaitsWhileTheRouterPacesTheConnection) {
  BbrRestarter restarter;
  BbrSample paced_sample = kEarlyExitSample;
  paced_sample.has_unsent_bytes = false;
  EXPECT_FALSE(restarter.add_sample(paced_sample));
  EXPECT_TRUE(restarter.add_sample(kEarlyExitSample));
}

}  // namespace
}  // namespace rankcast
