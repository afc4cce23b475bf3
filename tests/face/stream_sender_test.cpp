#include "face/udp/stream_sender.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

TEST(StreamSenderTest, RetransmittedChunkTravelsInEveryPacketUntilItIsAcknowledged) {
  constexpr Duration kTimeout = 100ms;
  StreamSender sender(kMaxChunkBytes);
  TimePoint now{1s};
  const auto count_copies = [&](int packet_count) {
    size_t copy_count = 0;
    for (int index = 0; index < packet_count; ++index) {
      size_t budget_bytes = kMaxChunkBytes;
      copy_count += sender.take_chunks(now, kTimeout, budget_bytes).size();
    }
    return copy_count;
  };
  sender.write_record(Bytes{1});
  EXPECT_EQ(count_copies(20), 3);
  now += kTimeout;
  EXPECT_EQ(count_copies(20), 20);
  ASSERT_TRUE(sender.handle_ack({.next_number = 1}));
  EXPECT_EQ(count_copies(20), 0);
}

}  // namespace
}  // namespace rankcast
