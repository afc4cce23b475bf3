// A FaceTable against a peer from a later release, which is written out byte by byte.
#include "face/secure/handshake.hpp"
#include "tests/face/face_fixture.hpp"
#include "wire/control_packet.hpp"

namespace rankcast {
namespace {

Bytes concatenate_bytes(std::initializer_list<Bytes> parts) {
  Bytes bytes;
  for (const Bytes& part : parts) ByteWriter(bytes).write_bytes(part);
  return bytes;
}

Bytes prefix_size(const Bytes& bytes) {
  Bytes output;
  ByteWriter(output).write_sized_bytes(bytes);
  return output;
}

/// Appends an empty extension field of type 60, and one of type 1,000 with three bytes.
Bytes extend_fields(const Bytes& fields) {
  return concatenate_bytes({fields, {60, 0, 0xE8, 0x07, 3, 1, 2, 3}});
}

/// The parameter is the role of the table. The later peer has the other role.
class LaterPeerTest : public testing::TestWithParam<Role>, public DatagramSink {
 public:
  MutableByteSpan allocate_datagrams(const NetworkPath& /*path*/, size_t size_bytes, size_t count) override {
    return datagrams_.emplace_back(size_bytes * count);
  }

 protected:
  void start_session(const Bytes& parameters) {
    if (GetParam() == Role::kClient) {
      accept_session(extend_fields(parameters));
    } else {
      initiate_session(extend_fields(parameters));
    }
  }

  /// Sends the first Control packet. It has an unknown flag and unknown extension fields.
  void send_records(const std::vector<Bytes>& frames, const std::vector<Bytes>& messages) {
    Bytes packet;
    ByteWriter writer(packet);
    write_packet_header(writer, PacketType::kControl, token_);
    writer.write_varint(0);
    writer.write_varint(0x10 | 0x100 | 0x4000 | (uint64_t{1} << 40));
    write_timestamp(writer, 0);
    for (const auto& records : {frames, messages}) {
      Bytes chunk;
      for (const Bytes& record : records) ByteWriter(chunk).write_sized_bytes(record);
      writer.write_bytes(concatenate_bytes({{1, 0}, prefix_size(chunk)}));
    }
    writer.write_sized_bytes(extend_fields({}));
    packet.resize(packet.size() + kChecksumBytes);
    PacketProtection(ProtectionMode::kChecksum, key_).seal_packet(packet, 0);
    exchange_datagrams(concatenate_bytes({confirm_, packet}));
  }

  RecordingNode node_{
      {.role = GetParam(),
       .identity = GetParam() == Role::kClient ? nullptr : enroll_self(NetworkKey{}, GetParam())}};

 private:
  static constexpr TimePoint kNow{1000s};

  /// Returns the first reply.
  Bytes exchange_datagrams(const Bytes& datagram) {
    datagrams_.clear();
    node_.faces.handle_datagram(kNow, {}, datagram);
    node_.faces.poll(kNow, *this);
    return datagrams_.empty() ? Bytes{} : datagrams_[0];
  }

  void initiate_session(const Bytes& parameters) {
    const Hello hello{.initiator_token = SessionToken{7}, .parameters = parameters};
    const Challenge challenge =
        parse_challenge(exchange_datagrams(encode_hello(hello))).value_or(Challenge{});
    key_ = derive_session_keys(hmac_, hello, challenge, {}).initiator_key;
    token_ = get_responder_token({hello, challenge.cookie});
    confirm_ = encode_confirm({hello, challenge.cookie});
  }

  void accept_session(const Bytes& parameters) {
    node_.faces.open_face({});
    const Bytes unknown_packet{100, 0, 0, 0, 0, 0};
    const Hello hello = parse_hello(exchange_datagrams(unknown_packet)).value_or(Hello{});
    Challenge challenge{.initiator_token = hello.initiator_token,
                        .timestamp_echo = hello.timestamp,
                        .parameters = parameters};
    const SessionKeys keys = derive_session_keys(hmac_, hello, challenge, {});
    challenge.proof = keys.proof;
    key_ = keys.responder_key;
    token_ = hello.initiator_token;
    exchange_datagrams(encode_challenge(challenge));
  }

  std::vector<Bytes> datagrams_;
  HmacContext hmac_;
  Digest key_{};
  SessionToken token_{};
  Bytes confirm_;
};

INSTANTIATE_TEST_SUITE_P(Roles, LaterPeerTest, testing::Values(Role::kClient, Role::kRouter),
                         [](const auto& test) { return std::string(to_string(test.param)); });

TEST_P(LaterPeerTest, SkipsUnknownParametersFlagsFieldsFramesAndChannels) {
  start_session({});
  const Bytes unknown_record{200, 0xFF, 0xFF};
  const Bytes interest_with_unknown_flag{1, 0, 9, 0x80, 0x40, 0, 1};
  send_records({unknown_record, extend_fields(interest_with_unknown_flag)}, {unknown_record, {1, 42}});
  EXPECT_EQ(node_.interest_ids, std::vector{RequestId{9}});
  EXPECT_EQ(node_.messages, std::vector<Bytes>{{42}});
  EXPECT_EQ(node_.up_count, 1);
  EXPECT_EQ(node_.down_count, 0);
}

TEST_P(LaterPeerTest, EndsTheSessionAtATruncatedExtensionField) {
  start_session({});
  send_records({{2, 0, 9, 60, 5, 1}}, {});
  EXPECT_EQ(node_.down_count, 1);
}

TEST_P(LaterPeerTest, ObservesTheAnnouncedInterestLimit) {
  start_session({1, 1, 10});
  send_records({}, {});
  size_t request_count = 0;
  while (node_.faces.send_interest(node_.face_id, {.counts = {1}}, 0)) ++request_count;
  EXPECT_EQ(request_count, 5);
}

TEST_F(FaceTest, NodesAnnounceTheirParametersInBothDirections) {
  start_nodes(Role::kRouter);
  EXPECT_EQ(initiator_->get_info().remote_parameters, kAuthenticatedParameters);
  EXPECT_EQ(responder_->get_info().remote_parameters, kAuthenticatedParameters);
}

TEST_F(FaceTest, AnIdleClientPingsAsRarelyAsTheRouterAllows) {
  responder_options_.client_parameters.idle_timeout = 50s;
  start_nodes(Role::kClient);
  network_.run_for(1s);
  const uint64_t initial_count = initiator_->get_info().packets_sent;
  network_.run_for(100s);
  EXPECT_LE(initiator_->get_info().packets_sent - initial_count, 10);
  EXPECT_EQ(responder_->down_count, 0);
}

}  // namespace
}  // namespace rankcast
