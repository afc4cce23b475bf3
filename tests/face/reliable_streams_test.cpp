#include "face/udp/reliable_streams.hpp"

#include <gtest/gtest.h>

#include "wire/frame_type.hpp"

namespace rankcast {
namespace {

constexpr Duration kStreamTimeout = 2ms;

/// Returns the retransmissions of one second, in which the neighbor responds without acknowledging.
int count_retransmissions(ReliableStreams& streams, TimePoint& now) {
  int count = 0;
  for (const TimePoint end_time = now + 1s; now < end_time; now += 1ms) {
    streams.reset_backoff(now);
    if (streams.get_retransmission_time(kStreamTimeout) > now) continue;
    streams.take_sections(now, kStreamTimeout, kMaxChunkBytes, 0);
    streams.pause_after_retransmission(now);
    ++count;
  }
  return count;
}

TEST(ReliableStreamsTest, ClientThatNeverAcknowledgesGetsFewRetransmissionsUntilItDoes) {
  for (const bool is_incoming_client : {false, true}) {
    ReliableStreams streams(kAnonymousLimits, is_incoming_client);
    TimePoint now{100s};
    for (int index = 0; index < 2; ++index) {
      streams.write_record(kMessageStream, Bytes(100));
      streams.take_sections(now, kStreamTimeout, kMaxChunkBytes, 0);
    }
    EXPECT_GT(count_retransmissions(streams, now), 30);
    EXPECT_EQ(count_retransmissions(streams, now), is_incoming_client ? 2 : 500);
    EXPECT_EQ(streams.is_ignored(), is_incoming_client);
    ASSERT_TRUE(streams.handle_ack(now, kMessageStream, {.next_number = 1}));
    EXPECT_FALSE(streams.is_ignored());
    EXPECT_GT(count_retransmissions(streams, now), 30);
  }
}

}  // namespace
}  // namespace rankcast
