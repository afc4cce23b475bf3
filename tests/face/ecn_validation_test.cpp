// Paths that pass, drop or bleach ECN-capable packets.
#include "tests/face/face_fixture.hpp"

namespace rankcast {
namespace {

enum class EcnTreatment : uint8_t { kPass, kDrop, kBleach };

/// A middlebox in front of a face table.
struct EcnMiddlebox final : Node {
  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    if (path.ecn != EcnCodepoint::kNotEct) {
      ++(is_data_packet(datagram) ? capable_count : capable_control_count);
      if (treatment == EcnTreatment::kDrop) return;
    } else if (!is_data_packet(datagram)) {
      ++plain_control_count;
    }
    faces->handle_datagram(
        now, treatment == EcnTreatment::kBleach ? path.copy_with_ecn(EcnCodepoint::kNotEct) : path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override { return faces->poll(now, sink); }

  FaceTable* faces = nullptr;
  EcnTreatment treatment = EcnTreatment::kPass;
  size_t capable_count = 0;
  size_t capable_control_count = 0;
  size_t plain_control_count = 0;
};

class EcnValidationTest : public FaceTest {
 protected:
  /// They take 4.4 s at the link's rate.
  static constexpr size_t kGenerationCount = 40;

  void start_transfer(EcnTreatment treatment, double loss_rate = 0) {
    start_nodes(Role::kClient, testbed::make_symmetric_link(20, 20ms, loss_rate, 4));
    middlebox_.faces = &initiator_->faces;
    middlebox_.treatment = treatment;
    network_.stop_node(initiator_host_);
    network_.start_node(initiator_host_, middlebox_);
    request_generations(kGenerationCount);
  }

  EcnMiddlebox middlebox_;
};

TEST_F(EcnValidationTest, NearlyAllDataIsEcnCapableDespiteBurstLoss) {
  start_transfer(EcnTreatment::kPass, 0.1);
  ASSERT_TRUE(wait_for_generations(kGenerationCount, 10s));
  EXPECT_GT(middlebox_.capable_count, initiator_->slice_count * 9 / 10);
}

TEST_F(EcnValidationTest, AcknowledgementsHaveTheCodepointOfTheirBurstExceptAfterTheLastSlice) {
  start_transfer(EcnTreatment::kPass);
  ASSERT_TRUE(wait_for_generations(10, 2s));
  middlebox_.capable_control_count = middlebox_.plain_control_count = 0;
  ASSERT_TRUE(wait_for_generations(30, 3s));
  EXPECT_GT(middlebox_.capable_control_count, 50);
  EXPECT_LT(middlebox_.plain_control_count, 5);
  middlebox_.plain_control_count = 0;
  network_.run_for(3s);
  EXPECT_GT(middlebox_.plain_control_count, 0);
}

TEST_F(EcnValidationTest, APathThatBleachesRunsAtFullRate) {
  start_transfer(EcnTreatment::kBleach);
  EXPECT_TRUE(wait_for_generations(kGenerationCount, 4800ms));
}

TEST_F(EcnValidationTest, APathThatDropsEcnCapablePacketsLosesOnlyProbes) {
  start_transfer(EcnTreatment::kDrop);
  EXPECT_TRUE(wait_for_generations(kGenerationCount, 4800ms));
  EXPECT_GT(middlebox_.capable_count, 0);
  EXPECT_LE(middlebox_.capable_count, 10);
  EXPECT_EQ(middlebox_.capable_control_count, 0);
}

TEST_F(EcnValidationTest, ATransferContinuesWhenItsPathStartsToDropEcnCapablePackets) {
  start_transfer(EcnTreatment::kPass);
  network_.run_for(1s);
  middlebox_.treatment = EcnTreatment::kDrop;
  EXPECT_TRUE(wait_for_generations(kGenerationCount, 4500ms));
  EXPECT_EQ(initiator_->down_count, 0);
}

}  // namespace
}  // namespace rankcast
