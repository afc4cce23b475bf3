#include "face/secure/hello_filter.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

/// Sends 10 copies of each client's Hello at `now`.
int count_replies(HelloFilter& filter, TimePoint now, uint32_t client_count) {
  int reply_count = 0;
  for (uint32_t index = 0; index < 10 * client_count; ++index)
    reply_count += filter.admit_hello(now, SessionToken{index % client_count}) ? 1 : 0;
  return reply_count;
}

TEST(HelloFilterTest, AnswersEachClientOncePerIntervalOnlyUnderLoad) {
  HelloFilter filter;
  EXPECT_EQ(count_replies(filter, TimePoint(0ms), 500), 500);
  EXPECT_EQ(count_replies(filter, TimePoint(25ms), 500), 500);
  EXPECT_EQ(count_replies(filter, TimePoint(50ms), 5), 50);
}

}  // namespace
}  // namespace rankcast
