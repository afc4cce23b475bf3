#include "testbed/emulator/frame_repair.hpp"

#include <gmock/gmock.h>

namespace rankcast::testbed {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr TimePoint kSendTime{100s};

std::vector<SequenceRange> list_requests(GapTracker& tracker, Duration time) {
  std::vector<SequenceRange> ranges;
  tracker.request_gaps(kSendTime + time, [&](SequenceRange range) { ranges.push_back(range); });
  return ranges;
}

TEST(GapTracker, AcceptsEachMissingFrameOnce) {
  GapTracker tracker;
  EXPECT_TRUE(tracker.accept_frame(kSendTime, {0, 2}));
  EXPECT_TRUE(tracker.accept_frame(kSendTime, {10, 11}));
  EXPECT_THAT(list_requests(tracker, 0ms), ElementsAre(SequenceRange{2, 10}));
  EXPECT_TRUE(tracker.accept_frame(kSendTime, {4, 7}));
  for (const SequenceRange duplicate : {SequenceRange{0, 2}, {4, 7}, {10, 11}})
    EXPECT_FALSE(tracker.accept_frame(kSendTime, duplicate));
  EXPECT_EQ(tracker.get_missing_count(), 5);
  EXPECT_THAT(list_requests(tracker, 1ms), IsEmpty());
  EXPECT_THAT(list_requests(tracker, 25ms), ElementsAre(SequenceRange{2, 4}, SequenceRange{7, 10}));
  EXPECT_TRUE(tracker.accept_frame(kSendTime, {2, 4}));
  EXPECT_TRUE(tracker.accept_frame(kSendTime, {7, 10}));
  EXPECT_EQ(tracker.get_missing_count(), 0);
  EXPECT_THAT(list_requests(tracker, 50ms), IsEmpty());
}

TEST(GapTracker, CountsAFrameAsLostAfterThreeRequests) {
  GapTracker tracker;
  tracker.accept_frame(kSendTime, {3, 4});
  for (const Duration time : {0ms, 25ms, 50ms}) EXPECT_EQ(list_requests(tracker, time).size(), 1);
  EXPECT_THAT(list_requests(tracker, 75ms), IsEmpty());
  EXPECT_FALSE(tracker.accept_frame(kSendTime + 80ms, {0, 3}));
  EXPECT_EQ(tracker.get_missing_count(), 3);
}

TEST(GapTracker, RequestsNoFrameThatALongQueueHasDropped) {
  GapTracker tracker;
  tracker.accept_frame(kSendTime, {3, 4}, 100ms);
  tracker.accept_frame(kSendTime, {6, 7}, 5ms);
  EXPECT_THAT(list_requests(tracker, 0ms), ElementsAre(SequenceRange{4, 6}));
  EXPECT_EQ(tracker.get_missing_count(), 5);
}

TEST(FrameHistory, ReturnsTheRecentFramesOfARange) {
  FrameHistory history;
  for (uint8_t index = 0; index < 5; ++index) {
    Bytes frame{index};
    history.add_frame(kSendTime + index * 90ms, uint64_t{10} * index, frame);
    EXPECT_THAT(frame, IsEmpty());
  }
  Bytes first_bytes;
  history.visit_frames({0, 40}, [&](ByteSpan frame) { first_bytes.push_back(frame[0]); });
  EXPECT_THAT(first_bytes, ElementsAre(2, 3));
}

}  // namespace
}  // namespace rankcast::testbed
