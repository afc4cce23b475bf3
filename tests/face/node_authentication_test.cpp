// The TLS exchange between nodes, with real certificates.
#include "face/secure/secure_channel.hpp"
#include "tests/face/face_fixture.hpp"

namespace rankcast {
namespace {

IdentityPointer enroll_named_node(std::string_view name, Role role) {
  return parse_identity(enroll_node({}, name, role, {compute_sha256(as_byte_span(name))})).value();
}

class NodeAuthenticationTest : public FaceTest {
 protected:
  void connect_node(Role claimed_role, const IdentityPointer& identity,
                    const testbed::LinkParameters& link = testbed::make_symmetric_link(50, 20ms)) {
    link_ = network_.add_link(initiator_host_, responder_host_, link);
    restart_responder();
    initiator_ =
        std::make_unique<RecordingNode>(FaceTableOptions{.role = claimed_role, .identity = identity});
    initiator_->face_id = initiator_->faces.open_face(network_.get_uplink_path(link_));
    network_.start_node(initiator_host_, initiator_->faces);
    network_.run_for(1s);
  }

  void expect_refusal(HandshakeError expected_error, size_t expected_session_count = 0) {
    network_.run_for(2s);
    EXPECT_EQ(initiator_->get_info().handshake_error, expected_error);
    EXPECT_EQ(initiator_->up_count, expected_session_count);
    EXPECT_EQ(responder_->up_count, expected_session_count);
    EXPECT_EQ(responder_->down_count, expected_session_count);
  }

  IdentityPointer edge_identity_ = enroll_named_node("edge", Role::kRouter);
};

TEST_F(NodeAuthenticationTest, BothSidesLearnTheLongestName) {
  const std::string initiator_name(kMaxNodeNameBytes, 'a');
  const std::string responder_name(kMaxNodeNameBytes, 'b');
  responder_options_.identity = enroll_named_node(responder_name, Role::kRouter);
  connect_node(Role::kPublisher, enroll_named_node(initiator_name, Role::kPublisher));
  ASSERT_EQ(initiator_->up_count, 1);
  EXPECT_EQ(initiator_->get_info().remote_certificate->name, responder_name);
  EXPECT_EQ(responder_->get_info().remote_certificate->name, initiator_name);
}

TEST_F(NodeAuthenticationTest, RouterCannotConnectAsAPublisher) {
  connect_node(Role::kPublisher, edge_identity_);
  expect_refusal(HandshakeError::kRevoked);
}

TEST_F(NodeAuthenticationTest, RouterCannotAnswerAsAnOrigin) {
  responder_options_.role = Role::kOrigin;
  connect_node(Role::kRouter, edge_identity_);
  expect_refusal(HandshakeError::kPeerRevoked);
}

TEST_F(NodeAuthenticationTest, ConfirmCannotReplaceTheTlsExchange) {
  Challenge challenge;
  HmacContext hmac;
  network_.set_packet_filter([&](testbed::SentPacket& packet) {
    if (const auto parsed = parse_challenge(packet.datagram)) challenge = *parsed;
    if (const auto request = parse_tls_request(packet.datagram)) {
      challenge.timestamp_echo = request->confirm.hello.timestamp;
      challenge.cookie = request->confirm.cookie;
      SecureChannel channel(HandshakeSide::kInitiator, request->confirm,
                            derive_session_keys(hmac, request->confirm.hello, challenge, edge_identity_));
      ControlPacket control;
      Bytes sealed_control;
      channel.seal_control_packet(control, sealed_control);
      packet.datagram = encode_confirm(request->confirm);
      ByteWriter(packet.datagram).write_bytes(sealed_control);
    }
    return true;
  });
  connect_node(Role::kRouter, edge_identity_);
  expect_refusal(HandshakeError::kNone);
}

TEST_F(NodeAuthenticationTest, RevokedInitiatorReturnsOnlyUnderANewName) {
  connect_node(Role::kRouter, edge_identity_);
  responder_->faces.add_revocation(make_node_revocation({}, "other"));
  network_.run_for(100ms);
  EXPECT_EQ(responder_->down_count, 0);
  responder_->faces.add_revocation(make_node_revocation({}, "edge"));
  expect_refusal(HandshakeError::kRevoked, 1);
  initiator_->faces.set_identity(enroll_named_node("edge-2", Role::kRouter));
  EXPECT_TRUE(network_.run_until([&] { return initiator_->up_count == 2; }, 1s));
}

TEST_F(NodeAuthenticationTest, InitiatorLeavesARevokedResponder) {
  responder_options_.identity = enroll_named_node("core", Role::kRouter);
  connect_node(Role::kRouter, edge_identity_);
  initiator_->faces.add_revocation(make_node_revocation({}, "core"));
  expect_refusal(HandshakeError::kPeerRevoked, 1);
}

TEST_F(NodeAuthenticationTest, RevocationDuringTheLastRoundPreventsTheSession) {
  responder_options_.identity = enroll_named_node("core", Role::kRouter);
  network_.schedule_action(testbed::kNetworkStartTime + 50ms,
                           [&] { initiator_->faces.add_revocation(make_node_revocation({}, "core")); });
  connect_node(Role::kRouter, edge_identity_);
  EXPECT_EQ(responder_->up_count, 1);
  EXPECT_EQ(initiator_->up_count, 0);
}

TEST_F(NodeAuthenticationTest, ControlPacketReplacesTheLastReply) {
  network_.set_packet_filter([](testbed::SentPacket& packet) {
    const auto reply = parse_tls_reply(packet.datagram);
    return !reply || reply->flight.round_index != kLastTlsRoundIndex;
  });
  connect_node(Role::kRouter, edge_identity_);
  EXPECT_EQ(initiator_->up_count, 1);
  EXPECT_EQ(responder_->up_count, 1);
}

TEST_F(NodeAuthenticationTest, ReconnectsWithinASecondOfARestartInAnyHandshakePhaseUnderBurstLoss) {
  connect_node(Role::kRouter, edge_identity_, testbed::make_symmetric_link(50, 40ms, 0.1, 8));
  for (Duration delay = 0ms; delay < 100ms; delay += 2ms) {
    restart_responder();
    ASSERT_TRUE(
        network_.run_until([&] { return initiator_->get_info().state == FaceState::kConnecting; }, 10s));
    network_.run_for(delay);
    restart_responder();
    ASSERT_TRUE(network_.run_until(
        [&] { return responder_->up_count == 1 && initiator_->get_info().state == FaceState::kUp; }, 1s))
        << delay / 1ms;
  }
}

}  // namespace
}  // namespace rankcast
