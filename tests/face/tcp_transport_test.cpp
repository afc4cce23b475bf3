#include <gmock/gmock.h>

#include "face/egress_limiter.hpp"
#include "testbed/tcp_model/tcp_model_node.hpp"
#include "tests/face/face_fixture.hpp"

namespace rankcast {
namespace {

using testbed::make_symmetric_link;

class TcpTransportTest : public FaceTest {
 protected:
  void start_router() {
    network_.stop_node(responder_host_);
    responder_ = std::make_unique<RecordingNode>(responder_options_);
    network_.start_node(responder_host_, router_stack_.emplace(responder_->faces));
  }

  /// Returns whether the face has come up.
  bool connect_client(testbed::LinkParameters parameters = make_symmetric_link(50, 20ms)) {
    parameters.is_udp_blocked = true;
    link_ = network_.add_link(initiator_host_, responder_host_, parameters);
    start_router();
    initiator_ = std::make_unique<RecordingNode>(FaceTableOptions{});
    initiator_->face_id = initiator_->faces.open_face(
        network_.get_uplink_path(link_).copy_with_protocol(TransportProtocol::kTcp));
    network_.start_node(initiator_host_, client_stack_.emplace(initiator_->faces));
    return network_.run_until([&] { return initiator_->up_count > 0; }, 5s);
  }

  double measure_goodput_mbps(size_t generation_count) {
    const TimePoint start_time = network_.get_time();
    request_generations(generation_count);
    EXPECT_TRUE(wait_for_generations(generation_count, 60s));
    return 8e-6 * static_cast<double>(generation_count * kGenerationBytes) /
           to_seconds(network_.get_time() - start_time);
  }

 private:
  std::optional<testbed::TcpModelNode> router_stack_;
  std::optional<testbed::TcpModelNode> client_stack_;
};

TEST_F(TcpTransportTest, DeliversEverySliceOnceOverALossyLink) {
  responder_options_.node_id = NodeId{7};
  ASSERT_TRUE(connect_client(make_symmetric_link(50, 20ms, 0.08)));
  EXPECT_EQ(initiator_->get_info().remote_node_id, NodeId{7});
  EXPECT_GT(measure_goodput_mbps(60), 39);
  EXPECT_EQ(initiator_->late_slice_count, 0);
  EXPECT_EQ(responder_->faces.get_open_interest_count(responder_->face_id), 0);
  EXPECT_NEAR(initiator_->faces.get_link_estimate(initiator_->face_id).delivery_rate_pps, 4500, 1500);
}

TEST_F(TcpTransportTest, DeliversMessagesOfTheLargestSizeInOrder) {
  ASSERT_TRUE(connect_client());
  const std::vector<Bytes> messages{Bytes(kMaxMessageBytes, 1), {}, Bytes(1230, 2), Bytes(1231, 3)};
  for (const Bytes& message : messages)
    responder_->faces.send_message(responder_->face_id, MessageChannel::kDirectory, message);
  network_.run_for(1s);
  EXPECT_EQ(initiator_->messages, messages);
}

TEST_F(TcpTransportTest, EndsTheSessionOfAClientThatBreaksAMessageRule) {
  ASSERT_TRUE(connect_client());
  initiator_->faces.send_message(initiator_->face_id, MessageChannel::kRouting, Bytes(1));
  network_.run_for(1s);
  initiator_->faces.send_message(initiator_->face_id, MessageChannel::kDirectory,
                                 Bytes(kMaxClientMessageBytes + 1));
  network_.run_for(1s);
  EXPECT_EQ(responder_->down_count, 2);
  EXPECT_TRUE(responder_->messages.empty());
}

TEST_F(TcpTransportTest, StopsACancelledRequestThatIsStillQueued) {
  ASSERT_TRUE(connect_client());
  initiator_->faces.cancel_request(initiator_->face_id, request_generations(10));
  network_.run_for(2s);
  EXPECT_EQ(initiator_->slice_count, 9 * kSlicesPerGeneration);
  EXPECT_THAT(initiator_->nack_reasons, testing::ElementsAre(NackReason::kCancelled));
}

TEST_F(TcpTransportTest, DefersTheFramesOfAClientThatKeepsCancelling) {
  ASSERT_TRUE(connect_client());
  responder_->is_answering = false;
  for (int count = 0; count < 700; ++count)
    initiator_->faces.abandon_request(initiator_->face_id, request_generations(1));
  network_.run_for(1s);
  EXPECT_LT(responder_->cancel_count, 600);
  network_.run_for(4s);
  EXPECT_EQ(responder_->cancel_count, 700);
}

TEST_F(TcpTransportTest, ObeysTheRateLimitOfTheClient) {
  ASSERT_TRUE(connect_client());
  initiator_->faces.set_receive_rate_limit(initiator_->face_id, 500);
  EXPECT_NEAR(measure_goodput_mbps(10), 500 * kSliceBytes * 8e-6, 0.1);
}

TEST_F(TcpTransportTest, ObeysTheEgressLimitOfTheRouter) {
  responder_options_.egress_limiter = std::make_shared<EgressLimiter>(10e6);
  ASSERT_TRUE(connect_client());
  EXPECT_NEAR(measure_goodput_mbps(20), 10 / 1.046, 0.2);
}

TEST_F(TcpTransportTest, UsesSmallSegmentsIfLargeOnesAreLost) {
  testbed::LinkParameters parameters = make_symmetric_link(50, 20ms);
  parameters.downlink.mtu_bytes = 576;
  ASSERT_TRUE(connect_client(parameters));
  EXPECT_GT(measure_goodput_mbps(20), 35);
  EXPECT_EQ(responder_->faces.list_faces().size(), 1);
}

TEST_F(TcpTransportTest, ReconnectsAfterARestartAndAfterAnOutage) {
  ASSERT_TRUE(connect_client());
  start_router();
  request_generations(1);
  EXPECT_TRUE(network_.run_until([&] { return initiator_->up_count == 2; }, 500ms));

  network_.block_link(link_);
  request_generations(1);
  EXPECT_TRUE(network_.run_until([&] { return initiator_->get_info().state == FaceState::kSilent; }, 1200ms));
  network_.run_for(30s);
  EXPECT_TRUE(responder_->faces.list_faces().empty());
  network_.unblock_link(link_);
  EXPECT_TRUE(network_.run_until([&] { return initiator_->up_count == 3; }, 2s));
}

TEST_F(TcpTransportTest, DetectsSilenceInTimeAfterDelayedPongs) {
  ASSERT_TRUE(connect_client());
  request_generations(100);
  network_.run_for(300ms);
  network_.block_link(link_);
  network_.run_for(1s);
  network_.unblock_link(link_);
  ASSERT_TRUE(network_.run_until([&] { return initiator_->get_info().smoothed_rtt > 85ms; }, 2s));
  network_.block_link(link_);
  EXPECT_TRUE(network_.run_until([&] { return initiator_->get_info().state == FaceState::kSilent; }, 1s));
}

TEST_F(TcpTransportTest, OutlastsALossBurstOnTheUplinkWithoutANewSession) {
  ASSERT_TRUE(connect_client());
  network_.set_packet_filter([this, packet_count = 0](const testbed::SentPacket& packet) mutable {
    return packet.destination == initiator_host_ || ++packet_count > 30;
  });
  request_generations(1);
  EXPECT_TRUE(wait_for_generations(1, 900ms));
  EXPECT_EQ(initiator_->down_count, 0);
}

TEST_F(TcpTransportTest, ReconnectsDuringALongLossBurst) {
  ASSERT_TRUE(connect_client());
  network_.set_packet_filter([this, packet_count = 0](const testbed::SentPacket& packet) mutable {
    return packet.destination != initiator_host_ || (initiator_->down_count > 0 && ++packet_count > 45);
  });
  request_generations(1);
  EXPECT_TRUE(network_.run_until([&] { return initiator_->up_count == 2; }, 10s));
}

TEST_F(TcpTransportTest, ConnectsDuringALongLossBurstAfterARefusal) {
  const size_t max_client_faces = std::exchange(responder_options_.max_client_faces, 0);
  ASSERT_FALSE(connect_client());
  responder_options_.max_client_faces = max_client_faces;
  start_router();
  network_.set_packet_filter([this, packet_count = 0](const testbed::SentPacket& packet) mutable {
    return packet.destination != initiator_host_ || ++packet_count > 60;
  });
  EXPECT_TRUE(network_.run_until([&] { return initiator_->up_count == 1; }, 12s));
}

TEST_F(TcpTransportTest, FinishesAHandshakeOfSeveralSeconds) {
  EXPECT_TRUE(connect_client(make_symmetric_link(50, 1500ms)));
}

TEST_F(TcpTransportTest, BacksOffAfterARefusal) {
  responder_options_.max_client_faces = 0;
  ASSERT_FALSE(connect_client());
  size_t syn_count = 0;
  network_.set_packet_filter([&](const testbed::SentPacket& packet) {
    const auto segment = testbed::parse_segment(packet.datagram);
    if (segment && segment->kind == testbed::Segment::Kind::kHandshake && segment->packet_number == 0)
      ++syn_count;
    return true;
  });
  network_.run_for(3500ms);
  network_.set_packet_filter({});
  EXPECT_EQ(syn_count, 4);
}

TEST_F(TcpTransportTest, ReportsAFullFaceTable) {
  responder_options_.max_client_faces = 0;
  EXPECT_FALSE(connect_client());
  EXPECT_EQ(initiator_->get_info().handshake_error, HandshakeError::kOverloaded);
}

}  // namespace
}  // namespace rankcast
