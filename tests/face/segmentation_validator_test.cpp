#include "face/udp/segmentation_validator.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

class SegmentationValidatorTest : public testing::Test {
 protected:
  /// Sends and reports bursts of `burst_packets`, and returns the number of segmented packets.
  size_t send_packets(uint64_t packet_count, bool drops_segments, size_t burst_packets = 10) {
    size_t segmented_count = 0;
    for (const uint64_t end_number = next_number_ + packet_count; next_number_ < end_number;) {
      const auto count =
          static_cast<uint32_t>(std::min(burst_packets, validator_.get_run_limit(next_number_)));
      const bool is_segmented = validator_.begin_run(next_number_, count) && count > 1;
      segmented_count += is_segmented ? count : 0;
      next_number_ += count;
      LossReportFrame report{.run_lengths = {count}};
      if (is_segmented && drops_segments) report.run_lengths = {0, count};
      validator_.handle_loss_report(report, next_number_, has_long_bursts_);
    }
    return segmented_count;
  }

  SegmentationValidator validator_;
  uint64_t next_number_ = 0;
  bool has_long_bursts_ = false;
};

TEST_F(SegmentationValidatorTest, PathThatDropsSegmentedMessagesLosesOnlyProbes) {
  EXPECT_LT(send_packets(100'000, true), 50);
}

TEST_F(SegmentationValidatorTest, OffloadResumesSoonAfterALossBurst) {
  send_packets(20, true);
  ASSERT_FALSE(validator_.is_validated());
  EXPECT_GE(send_packets(1000, false), 970);
}

TEST_F(SegmentationValidatorTest, LongBurstsDoNotDelayTheFallbackOfANewFace) {
  has_long_bursts_ = true;
  send_packets(20, true);
  EXPECT_FALSE(validator_.is_validated());
}

TEST_F(SegmentationValidatorTest, LossOfALongBurstAfterADeliveredOneKeepsOffload) {
  has_long_bursts_ = true;
  send_packets(10, false);
  send_packets(200, true);
  EXPECT_TRUE(validator_.is_validated());
}

TEST_F(SegmentationValidatorTest, SinglePacketsValidateNothing) {
  send_packets(20, true);
  send_packets(1000, true, 1);
  EXPECT_FALSE(validator_.is_validated());
}

}  // namespace
}  // namespace rankcast
