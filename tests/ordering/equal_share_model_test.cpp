#include "ordering/equal_share_model.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace rankcast {
namespace {

TEST(EqualShareModelTest, SlowLinksLeaveTheirSharesToTheOthers) {
  VirtualFetch slow{10, 1, 1000};
  VirtualFetch fast{1000, 1, 1000};
  VirtualFetch partial{1000, 0.5, 1000};
  EqualShareModel model({&fast, &slow, &partial}, 100);
  EXPECT_DOUBLE_EQ(model.compute_fair_rate(), 60);
  model.advance_time(2);
  EXPECT_DOUBLE_EQ(slow.remaining_bytes, 980);
  EXPECT_DOUBLE_EQ(partial.remaining_bytes, 880);
  EXPECT_TRUE(std::isinf(EqualShareModel({&slow}, 100).compute_fair_rate()));
}

TEST(EqualShareModelTest, EachLinkOfAFetchGetsAShare) {
  VirtualFetch one_link{1000, 1, 1000};
  VirtualFetch two_links{.max_rate = 1000, .remaining_bytes = 1000, .share_count = 2};
  EqualShareModel({&one_link, &two_links}, 90).advance_time(1);
  EXPECT_DOUBLE_EQ(one_link.remaining_bytes, 970);
  EXPECT_DOUBLE_EQ(two_links.remaining_bytes, 940);
}

TEST(EqualShareModelTest, ProjectsEachFinishWithoutChangingTheRemainders) {
  VirtualFetch small{1000, 1, 1000};
  VirtualFetch large{1000, 1, 4000};
  VirtualFetch endless{1000, 1, INFINITY};
  EqualShareModel({&small, &large, &endless}, 300).project_finish_delays();
  EXPECT_DOUBLE_EQ(small.finish_delay_s, 10);
  EXPECT_DOUBLE_EQ(large.finish_delay_s, 30);
  EXPECT_TRUE(std::isinf(endless.finish_delay_s));
  EXPECT_EQ(large.remaining_bytes, 4000);
}

}  // namespace
}  // namespace rankcast
