// The repeats that keep a loss burst from costing a timeout, and their limits.
#include "tests/face/face_fixture.hpp"

namespace rankcast {
namespace {

using testbed::Direction;
using testbed::make_symmetric_link;

class LossBurstTest : public FaceTest {
 protected:
  /// Drops the next `packet_count` packets in `direction`.
  void start_loss_burst(Direction direction, int packet_count) {
    network_.set_packet_filter([=](const testbed::SentPacket& packet) mutable {
      return packet.direction != direction || --packet_count < 0;
    });
  }

  bool fetch_one_slice(Duration timeout) {
    const size_t slice_count = initiator_->slice_count;
    initiator_->faces.send_interest(initiator_->face_id, {.counts = {1}}, slice_count);
    return network_.run_until([&] { return initiator_->slice_count > slice_count; }, timeout);
  }
};

TEST_F(LossBurstTest, HandshakeOutlastsThirtyLostChallenges) {
  start_loss_burst(Direction::kDownlink, 30);
  start_nodes(Role::kClient);
  EXPECT_LT(network_.get_time() - testbed::kNetworkStartTime, 80ms);
}

TEST_F(LossBurstTest, HandshakeOutlastsSeventyLostHellos) {
  start_loss_burst(Direction::kUplink, 70);
  start_nodes(Role::kClient);
  EXPECT_LT(network_.get_time() - testbed::kNetworkStartTime, 150ms);
}

TEST_F(LossBurstTest, HelloBackoffStartsAfterTheDenseHellos) {
  start_loss_burst(Direction::kUplink, 82);
  start_nodes(Role::kClient);
  EXPECT_LT(network_.get_time() - testbed::kNetworkStartTime, 200ms);
}

TEST_F(LossBurstTest, LostFirstFeedbackIsRepeatedWithoutATimeout) {
  start_nodes(Role::kClient, make_symmetric_link(100, 40ms));
  network_.run_for(200ms);
  initiator_->faces.send_interest(initiator_->face_id, {.counts = {13, 13, 13, 13, 13, 13, 13}}, 0);
  ASSERT_TRUE(network_.run_until([&] { return initiator_->slice_count >= 1; }, 1s));
  start_loss_burst(Direction::kUplink, 20);
  EXPECT_TRUE(network_.run_until([&] { return initiator_->slice_count == 91; }, 145ms));
}

TEST_F(LossBurstTest, LostInterestCostsLessThanOneRoundTrip) {
  start_nodes(Role::kClient);
  network_.run_for(100ms);
  start_loss_burst(Direction::kUplink, 7);
  EXPECT_TRUE(fetch_one_slice(30ms));
}

TEST_F(LossBurstTest, TailLossIsRepairedWithoutATimeout) {
  start_nodes(Role::kClient);
  network_.run_for(100ms);
  start_loss_burst(Direction::kDownlink, 7);
  EXPECT_TRUE(fetch_one_slice(50ms));
  network_.run_for(100ms);
  start_loss_burst(Direction::kDownlink, 20);  // The first burst has made the series longer.
  EXPECT_TRUE(fetch_one_slice(55ms));
}

TEST_F(LossBurstTest, RepeatsEndWithTheBudget) {
  start_nodes(Role::kClient);
  for (int index = 0; index < 30; ++index) ASSERT_TRUE(fetch_one_slice(1s));
  const auto& counters = network_.get_link_model(link_, Direction::kDownlink).get_counters();
  const uint64_t initial_packet_count = counters.packets_sent;
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(fetch_one_slice(1s));
  EXPECT_LE(counters.packets_sent - initial_packet_count, 100 * 4);
}

TEST_F(LossBurstTest, SlowUplinkLowersTheFirstRate) {
  testbed::LinkParameters parameters = make_symmetric_link(1, 4ms);
  parameters.uplink.rate_bps = 200e3;
  parameters.downlink.buffer = 500ms;
  start_nodes(Role::kClient, parameters);
  network_.run_for(100ms);
  EXPECT_LE(initiator_->faces.get_link_estimate(initiator_->face_id).delivery_rate_pps, 200);
}

}  // namespace
}  // namespace rankcast
