#include "tests/face/face_fixture.hpp"
#include "wire/control_packet.hpp"
#include "wire/handshake_packet.hpp"
#include "wire/packet_protection.hpp"

namespace rankcast {
namespace {

using testbed::Direction;
using testbed::make_symmetric_link;

TEST_F(FaceTest, AnUnprovenAddressGetsNoStateAndAtMostThreeTimesItsBytes) {
  std::map<Direction, size_t> payload_bytes;
  network_.set_packet_filter([&](const testbed::SentPacket& packet) {
    payload_bytes[packet.direction] += packet.datagram.size();
    return packet.direction == Direction::kUplink;
  });
  start_nodes(Role::kClient);
  EXPECT_GT(payload_bytes[Direction::kDownlink], 0);
  EXPECT_LE(payload_bytes[Direction::kDownlink], 3 * payload_bytes[Direction::kUplink]);
  EXPECT_TRUE(responder_->faces.list_faces().empty());
}

TEST_F(FaceTest, ANewAddressGetsNoDataUntilItAnswersTheChallenge) {
  start_nodes(Role::kClient);
  request_generations(50);
  network_.run_for(200ms);
  network_.rebind_nat(link_);
  network_.set_packet_filter([&](const testbed::SentPacket& packet) {
    const auto control =
        parse_control_packet(ByteSpan(packet.datagram).first(packet.datagram.size() - kChecksumBytes));
    return !control || !control->path_response;
  });
  std::map<Direction, size_t> payload_bytes;
  network_.set_arrival_observer([&](TimePoint, testbed::LinkId, Direction direction, size_t size) {
    payload_bytes[direction] += size - testbed::kIpOverheadBytes;
  });
  const size_t slice_count = initiator_->slice_count;
  network_.run_for(2s);
  EXPECT_EQ(initiator_->slice_count, slice_count);
  EXPECT_GT(payload_bytes[Direction::kDownlink], 0);
  EXPECT_LE(payload_bytes[Direction::kDownlink], 3 * payload_bytes[Direction::kUplink]);
}

TEST_F(FaceTest, RefusesAPeerWithAnotherNetworkKey) {
  start_nodes(Role::kRouter, {}, NetworkKey{{1}});
  EXPECT_EQ(initiator_->get_info().handshake_error, HandshakeError::kWrongNetworkKey);
  EXPECT_EQ(initiator_->up_count + responder_->up_count, 0);
}

TEST_F(FaceTest, RefusesATlsRequestThatIsSealedWithAnotherNetworkKey) {
  network_.schedule_action(testbed::kNetworkStartTime + 15ms,
                           [&] { responder_->faces.set_identity(enroll_self({{1}}, Role::kRouter)); });
  start_nodes(Role::kRouter);
  EXPECT_EQ(initiator_->get_info().handshake_error, HandshakeError::kWrongNetworkKey);
  EXPECT_EQ(initiator_->up_count + responder_->up_count, 0);
}

TEST_F(FaceTest, EndsTheSessionOfAClientThatSendsRoutes) {
  start_nodes(Role::kClient);
  initiator_->faces.send_message(initiator_->face_id, MessageChannel::kRouting, Bytes{1});
  network_.run_for(100ms);
  EXPECT_TRUE(responder_->messages.empty());
  EXPECT_EQ(responder_->down_count, 1);
}

TEST_F(FaceTest, ReportsAnUnsupportedVersion) {
  network_.set_packet_filter([](testbed::SentPacket& packet) {
    if (auto hello = parse_hello(packet.datagram)) {
      ++hello->version;
      packet.datagram = encode_hello(*hello);
    }
    return true;
  });
  start_nodes(Role::kClient);
  EXPECT_EQ(initiator_->get_info().handshake_error, HandshakeError::kUnsupportedVersion);
}

TEST_F(FaceTest, LimitsFacesPerAddressAndAdmitsAgainAfterAClose) {
  responder_options_.max_client_faces_per_address = 1;
  start_nodes(Role::kClient);
  const FaceId second_face_id = initiator_->faces.open_face(network_.get_uplink_path(link_));
  network_.run_for(1s);
  EXPECT_EQ(initiator_->faces.find_face(second_face_id)->handshake_error, HandshakeError::kOverloaded);
  initiator_->faces.close_face(initiator_->face_id);
  network_.run_for(1s);
  EXPECT_EQ(initiator_->faces.find_face(second_face_id)->state, FaceState::kUp);
}

TEST_F(FaceTest, ShedsTheHeaviestClientSessionsOverTheMemoryLimit) {
  start_nodes(Role::kClient, {});
  responder_->is_answering = false;
  const FaceId light_face_id = responder_->face_id;
  request_generations(100);
  constexpr size_t kSessionCount = 400;
  for (size_t index = 0; index < kSessionCount; ++index) {
    const FaceId face_id = initiator_->faces.open_face(network_.get_uplink_path(link_));
    network_.run_for(2ms);
    initiator_->face_id = face_id;
    request_generations(512);
  }
  network_.run_for(100ms);
  const size_t open_count = responder_->interest_ids.size() - responder_->cancel_count;
  EXPECT_LT(open_count, kSessionCount * 512 * 4 / 5);
  EXPECT_GT(open_count, kSessionCount * 512 / 2);
  EXPECT_EQ(responder_->faces.get_open_interest_count(light_face_id), 100);
}

TEST_F(FaceTest, ReconnectsToARestartedNeighborWithinHalfASecond) {
  start_nodes(Role::kClient, make_symmetric_link(50, 20ms, 0.05));
  request_generations(50);
  network_.run_for(300ms);
  restart_responder();
  EXPECT_TRUE(network_.run_until([&] { return responder_->up_count == 1; }, 500ms));
  EXPECT_EQ(initiator_->down_count, 1);
}

TEST_F(FaceTest, CancelsTheWaitingInterestsOfAClientThatDisappears) {
  start_nodes(Role::kClient);
  responder_->is_answering = false;
  request_generations(5);
  network_.run_for(100ms);
  network_.stop_node(initiator_host_);
  network_.run_for(6s);
  EXPECT_EQ(responder_->cancel_count, 5);
  EXPECT_TRUE(responder_->faces.list_faces().empty());
}

class OneWayPartitionTest : public FaceTest, public testing::WithParamInterface<Direction> {};
INSTANTIATE_TEST_SUITE_P(Directions, OneWayPartitionTest,
                         testing::Values(Direction::kDownlink, Direction::kUplink), [](const auto& test) {
                           return test.param == Direction::kDownlink ? "downlink" : "uplink";
                         });

TEST_P(OneWayPartitionTest, SilencesBothSidesUntilItHeals) {
  start_nodes(Role::kRouter);
  const auto are_both = [&](FaceState state) {
    return initiator_->get_info().state == state && responder_->get_info().state == state;
  };
  network_.run_for(1s);
  network_.set_packet_filter(
      [](const testbed::SentPacket& packet) { return packet.direction != GetParam(); });
  ASSERT_TRUE(network_.run_until([&] { return are_both(FaceState::kSilent); }, 700ms));
  EXPECT_FALSE(network_.run_until([&] { return !are_both(FaceState::kSilent); }, 3s));
  network_.set_packet_filter({});
  EXPECT_TRUE(network_.run_until([&] { return are_both(FaceState::kUp); }, 200ms));
  EXPECT_EQ(initiator_->down_count, 0);
}

TEST_F(FaceTest, AnIdleFaceStaysUpUnderBurstLoss) {
  start_nodes(Role::kRouter, make_symmetric_link(50, 20ms, 0.1, 4));
  EXPECT_FALSE(network_.run_until([&] { return initiator_->get_info().state != FaceState::kUp; }, 120s));
}

TEST_F(FaceTest, FaceWhoseLargeChunkIsAlwaysDroppedBecomesSilent) {
  start_nodes(Role::kRouter);
  network_.run_for(1s);
  network_.set_packet_filter([](const testbed::SentPacket& packet) { return packet.datagram.size() < 900; });
  initiator_->faces.send_message(initiator_->face_id, MessageChannel::kDirectory, Bytes(950));
  EXPECT_TRUE(network_.run_until([&] { return initiator_->get_info().state == FaceState::kSilent; }, 3s));
  network_.set_packet_filter({});
  EXPECT_TRUE(network_.run_until([&] { return !responder_->messages.empty(); }, 1s));
}

}  // namespace
}  // namespace rankcast
