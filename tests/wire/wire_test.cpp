#include <gtest/gtest.h>

#include "base/node.hpp"
#include "wire/control_packet.hpp"
#include "wire/data_packet.hpp"
#include "wire/handshake_packet.hpp"
#include "wire/key_message.hpp"
#include "wire/loss_report.hpp"
#include "wire/packet_protection.hpp"
#include "wire/transfer_frame.hpp"

namespace rankcast {
namespace {

Hello make_test_hello() {
  return {SessionToken{0x01020304},
          kWireVersion,
          {9, 8, 7},
          Role::kOrigin,
          NodeId{5},
          0xABCDEF,
          encode_session_parameters({.max_open_interests = 300})};
}

TEST(HandshakePacket, RoundTrips) {
  const Challenge challenge{SessionToken{7}, Role::kRouter, NodeId{3}, 99, {12, {1, 2}}, {3, 4}};
  const Confirm confirm{make_test_hello(), challenge.cookie};
  const Refusal refusal{SessionToken{7}, {5}, RefusalReason::kOverloaded};
  EXPECT_EQ(parse_hello(encode_hello(make_test_hello())), make_test_hello());
  EXPECT_EQ(parse_challenge(encode_challenge(challenge)), challenge);
  EXPECT_EQ(parse_refusal(encode_refusal(refusal)), refusal);
  const Refusal redirect{SessionToken{7}, {5}, RefusalReason::kRedirect, {1, 2, 3}};
  EXPECT_EQ(parse_refusal(encode_refusal(redirect)), redirect);
  Bytes datagram = encode_confirm(confirm);
  datagram.push_back(0xAB);
  ByteSpan remainder = datagram;
  EXPECT_EQ(take_confirm(remainder), confirm);
  EXPECT_EQ(format_hex(remainder), "ab");
}

TEST(HandshakePacket, ReadsAnUnknownRefusalReasonAsOverloaded) {
  EXPECT_EQ(parse_refusal(encode_refusal({.reason = RefusalReason{99}})),
            Refusal{.reason = RefusalReason::kOverloaded});
}

TEST(HandshakePacket, RejectsMalformedAndOversizedParameters) {
  EXPECT_FALSE(parse_hello(encode_hello({.parameters = {1, 0}})));
  EXPECT_TRUE(parse_hello(encode_hello({.parameters = Bytes(kMaxParameterBytes)})));
  EXPECT_FALSE(parse_hello(encode_hello({.parameters = Bytes(kMaxParameterBytes + 2)})));
}

TEST(SessionParameters, OmitsDefaultsAndClampsValues) {
  EXPECT_TRUE(encode_session_parameters({}).empty());
  EXPECT_EQ(format_hex(encode_session_parameters({300, 2s})), "0102ac020202d00f");
  EXPECT_EQ(parse_session_parameters(encode_session_parameters({0, 0s})), (SessionParameters{2, 1s}));
  EXPECT_EQ(parse_session_parameters(encode_session_parameters({SIZE_MAX, 1000h})),
            (SessionParameters{16'384, 1h}));
}

TEST(HandshakePacket, RejectsEveryBitFlipAndTruncation) {
  const Bytes packet = encode_hello(make_test_hello());
  for (size_t bit = 0; bit < 8 * packet.size(); ++bit) {
    Bytes damaged = packet;
    damaged[bit / 8] ^= 1U << (bit % 8);
    EXPECT_FALSE(parse_hello(damaged));
    EXPECT_FALSE(parse_hello(ByteSpan(packet).first(bit / 8)));
  }
}

TEST(ControlPacket, LargestHeaderRoundTripsWithinItsBound) {
  constexpr uint64_t kLarge = (uint64_t{1} << 56) - 2;
  const Bytes bytes(200, 7);
  const StreamSection section{StreamAck{kLarge, std::bitset<kStreamWindowChunks>().set(3).set(255)},
                              {{kLarge, bytes}}};
  const CongestionReport report{{2560us, 0.25, 512us, true}, LinkUse::kShared, {3, 4}, UINT32_MAX};
  const ControlPacket packet{SessionToken{1},
                             kLarge,
                             5,
                             true,
                             true,
                             true,
                             6,
                             kLarge,
                             Feedback{kLarge, UINT32_MAX, 9, report, UINT8_MAX},
                             UINT32_MAX,
                             (int64_t{1} << 50) * kTimestampUnit,
                             10,
                             11,
                             {section, section},
                             true};
  Bytes encoded;
  encode_control_packet(packet, encoded);
  EXPECT_EQ(parse_control_packet(encoded), packet);
  EXPECT_LE(encoded.size(), kMaxControlHeaderBytes + (2 * (bytes.size() + kMaxChunkHeaderBytes)));
  for (size_t size = 0; size < encoded.size(); ++size)
    EXPECT_FALSE(parse_control_packet(ByteSpan(encoded).first(size)));
}

TEST(DataPacket, HasTheDocumentedLayoutAndFitsTheMinimumMtu) {
  const DataHeader header{SessionToken{0x01020304}, 0x050607, 0x08090A, RequestId{0x0B0C}, 6, false, true};
  Bytes body(kDataHeaderBytes + get_slice_size(false, PayloadMode::kIncluded));
  write_data_header(header, body.data());
  EXPECT_EQ(format_hex(ByteSpan(body).first(13)), "960102030405060708090a0b0c");
  store_big_endian(&body[13], 0x0D0E0F10, 4);
  const DataPacket packet = parse_data_packet(body, PayloadMode::kIncluded).value_or(DataPacket{});
  EXPECT_EQ(packet.header, header);
  EXPECT_EQ(packet.slice.seed, 0x0D0E0F10);
  EXPECT_EQ(kDataHeaderBytes + get_slice_size(true, PayloadMode::kIncluded) + kGmacBytes, kMaxDatagramBytes);
  body[0] |= kDataStripeMask;
  EXPECT_FALSE(parse_data_packet(body, PayloadMode::kIncluded));
}

TEST(DataPacket, ExpandsSequenceNumbersAcrossTheWrap) {
  EXPECT_EQ(expand_truncated(2, 0xFFFFFE), 0x1000002);
  EXPECT_EQ(expand_truncated(0xFFFFFE, 0x1000002), 0xFFFFFE);
}

TEST(TransferFrame, RoundTrips) {
  const RequestId id{513};
  for (const TransferFrame& frame : std::vector<TransferFrame>{
           ContentFrame{{{1, 2, 3}}}, InterestFrame{id, {{{}, 70'000}, {5, 5, 5, 5, 5, 5, 5}}},
           InterestFrame{id, {{{}, 1}, {0, 32, 1}, 4, true, true, 31, true, 9, 300}}, CancelFrame{id},
           WaitingFrame{id}, ReadyFrame{id}, NackFrame{id, {NackReason::kOverloaded, 250ms}}}) {
    EXPECT_EQ(parse_transfer_frame(encode_transfer_frame(frame)), frame);
  }
  const LossReportFrame report{{0, 1, 300}};
  EXPECT_EQ(parse_loss_report(encode_loss_report(report)), report);
  const GenerationKey key{{{4}}, 300};
  EXPECT_EQ(parse_key_message(encode_key_message(key)), key);
}

TEST(TransferFrame, ReadsAnUnknownNackReasonAsUnavailableAndCapsTheDelay) {
  EXPECT_EQ(parse_transfer_frame(Bytes{6, 0, 1, 99, 0xFF, 0xFF, 0x7F}),
            TransferFrame(NackFrame{RequestId{1}, {NackReason::kUnavailable, kMaxRetryDelay}}));
}

TEST(TransferFrame, RejectsCountsOutOfRange) {
  EXPECT_FALSE(parse_transfer_frame(encode_transfer_frame(InterestFrame{{}, {.counts = {}}})));
  EXPECT_FALSE(parse_transfer_frame(encode_transfer_frame(InterestFrame{{}, {.counts = {33}}})));
}

TEST(PacketProtection, ComputesTheStandardCrc32c) {
  EXPECT_EQ(~compute_crc32c(as_byte_span("123456789"), UINT32_MAX), 0xE3069283);
}

TEST(PacketProtection, BindsKeyBytesAndFullSequenceNumber) {
  for (const ProtectionMode mode : {ProtectionMode::kChecksum, ProtectionMode::kGmac}) {
    PacketProtection protection(mode, {1});
    Bytes packet(100, 0x80);
    protection.seal_packet(packet, 5);
    EXPECT_TRUE(protection.verify_packet(packet, 5));
    EXPECT_FALSE(protection.verify_packet(packet, 5 + kTruncatedMask + 1));
    EXPECT_FALSE(PacketProtection(mode, {2}).verify_packet(packet, 5));
    for (uint8_t& byte : packet) {
      byte ^= 1;
      EXPECT_FALSE(protection.verify_packet(packet, 5));
      byte ^= 1;
    }
  }
}

TEST(PacketProtection, CachedPayloadChecksumGivesTheSameTagForAnyHeaderAndKey) {
  for (const ProtectionMode mode : {ProtectionMode::kChecksum, ProtectionMode::kGmac}) {
    std::atomic<uint32_t> payload_checksum = 0;
    for (uint8_t index = 0; index < 40; ++index) {
      PacketProtection protection(mode, {index});
      Bytes packet(1 + index, 0x80 | index);
      for (size_t offset = 0; offset < kSliceBytes; ++offset) packet.push_back(offset * 7 % 251);
      packet.resize(packet.size() + protection.get_tag_size());
      const uint64_t number = uint64_t{index} << 22;
      protection.seal_packet(packet, number, payload_checksum);
      EXPECT_TRUE(protection.clone().verify_packet(packet, number));
      EXPECT_EQ(payload_checksum != 0, mode == ProtectionMode::kChecksum);
    }
  }
}

// The expected tag is from `openssl mac -cipher AES-128-GCM ... GMAC`, with a zero key and the nonce 7.
TEST(PacketProtection, GmacMatchesKnownTag) {
  Bytes packet(100 + kGmacBytes);
  PacketProtection(ProtectionMode::kGmac, {}).seal_packet(packet, 7);
  EXPECT_EQ(format_hex(ByteSpan(packet).last(kGmacBytes)), "1a5aea6c16e0dac3150912695896db1c");
}

}  // namespace
}  // namespace rankcast
