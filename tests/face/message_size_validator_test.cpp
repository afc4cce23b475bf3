#include "face/udp/message_size_validator.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

class MessageSizeValidatorTest : public testing::Test {
 protected:
  /// Sends and reports one burst. A message above `max_segment_count` is lost. Returns whether it was one.
  bool send_burst(uint32_t packet_count, uint32_t max_segment_count = UINT32_MAX) {
    const bool is_segmented = validator_.begin_burst(next_number_, packet_count);
    next_number_ += packet_count;
    const bool is_lost = is_segmented && packet_count > max_segment_count;
    validator_.handle_loss_report(is_lost ? LossReportFrame{.run_lengths = {0, packet_count}}
                                          : LossReportFrame{.run_lengths = {packet_count}});
    return is_segmented;
  }

  MessageSizeValidator validator_;
  uint64_t next_number_ = 0;
};

TEST_F(MessageSizeValidatorTest, OnlyProbesExceedTheLimitOfThePath) {
  int lost_burst_count = 0;
  for (uint32_t index = 0; index < 10'000; ++index) {
    EXPECT_TRUE(send_burst(2, 2));
    lost_burst_count += send_burst(3 + (index % 20), 2) ? 1 : 0;
  }
  EXPECT_LE(lost_burst_count, 20);
}

TEST_F(MessageSizeValidatorTest, OffloadResumesSoonAfterAnOutage) {
  while (send_burst(10, 0)) {
  }
  for (int index = 0; index < 7; ++index) send_burst(10);
  for (int index = 0; index < 100; ++index) EXPECT_TRUE(send_burst(10));
}

TEST_F(MessageSizeValidatorTest, BurstsOfWhichOnePacketArrivesKeepOffload) {
  for (uint64_t number = 0; number < 1000; number += 10) {
    EXPECT_TRUE(validator_.begin_burst(number, 10));
    validator_.handle_loss_report({.run_lengths = {0, 4}});
    validator_.handle_loss_report({.run_lengths = {1, 5}});
  }
}

}  // namespace
}  // namespace rankcast
