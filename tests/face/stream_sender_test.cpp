#include "face/udp/stream_sender.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

TEST(StreamSenderTest, RetransmittedChunkTravelsInEveryPacketUntilItIsAcknowledged) {
  constexpr Duration kTimeout = 100ms;
  StreamSender sender(kMaxChunkBytes, kMaxChunkBytes);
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
  ASSERT_TRUE(sender.handle_ack(now, {.next_number = 1}));
  EXPECT_EQ(count_copies(20), 0);
}

TEST(StreamSenderTest, AcknowledgedChunkDoesNotDisplaceTheCopyOfAnEarlierOne) {
  StreamSender sender(2 * kMaxChunkBytes, 2 * kMaxChunkBytes);
  const auto take_chunks = [&] {
    size_t budget_bytes = kMaxChunkBytes;
    return sender.take_chunks(TimePoint{1s}, 100ms, budget_bytes, 500);
  };
  for (int index = 0; index < 2; ++index) {
    sender.write_record(Bytes(300));
    take_chunks();
  }
  for (int index = 0; index < 3; ++index) take_chunks();
  StreamAck ack;
  ack.received[1] = true;
  ASSERT_TRUE(sender.handle_ack(TimePoint{1s}, ack));
  EXPECT_EQ(take_chunks().size(), 1);
}

}  // namespace
}  // namespace rankcast
