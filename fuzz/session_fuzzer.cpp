// A session whose neighbor seals arbitrary packets with valid tags, as any client can.
#include "base/result.hpp"
#include "coding/generation.hpp"
#include "face/session.hpp"
#include "face/udp/udp_transport.hpp"

namespace rankcast {
namespace {

class SessionHarness final : public InterestHandler, public SliceHandler, public DatagramSink {
 public:
  explicit SessionHarness(const FaceInfo& info)
      : info_(info),
        session_(context_, FaceId{1}, info_,
                 [this](TransportListener& listener) {
                   return std::make_unique<UdpTransport>(
                       now_, context_, FaceId{1}, info_,
                       SecureChannel(
                           info_.is_outgoing ? HandshakeSide::kInitiator : HandshakeSide::kResponder, {}, {}),
                       100ms, listener);
                 }),
        transport_(&dynamic_cast<UdpTransport&>(session_.get_transport())) {
    context_.interest_handler = this;
    context_.slice_handler = this;
    for (uint64_t tag = 0; tag < 4; ++tag)
      session_.get_requester().send_interest(now_, {.counts = {1, 2}}, tag);
  }

  void send_packet(Duration delay, ByteSpan body) {
    now_ += delay;
    for (int count = 0; count < 8 && transport_->get_deadline() <= now_; ++count)
      transport_->poll(now_, *this);
    Bytes packet(body.begin(), body.end());
    packet.resize(body.size() + kChecksumBytes);
    protection_.seal_packet(packet, 0);
    if (is_data_packet(packet)) {
      transport_->handle_data_packet(now_, packet, delay < 128ms ? EcnCodepoint::kEct0 : EcnCodepoint::kCe,
                                     std::nullopt);
    } else {
      transport_->handle_control_packet(now_, {.socket_index = static_cast<uint16_t>(delay / 128ms)}, packet);
    }
  }

  void handle_interest(TimePoint now, FaceId /*face_id*/, RequestId request_id,
                       const Interest& interest) override {
    if (interest.key.index % 2 == 0) {
      session_.get_responder().answer_interest(
          now, request_id,
          Generation::allocate(kGenerationBytes - (interest.key.index % kGenerationBytes),
                               PayloadMode::kOmitted));
    }
  }
  void handle_cancel(TimePoint /*now*/, FaceId /*face_id*/, RequestId /*request_id*/,
                     const GenerationKey& key) override {
    RANKCAST_ASSERT(key.index % 2 == 1);
  }
  void handle_slice(TimePoint /*now*/, uint64_t tag, const ReceivedSlice& /*slice*/) override {
    RANKCAST_ASSERT(++slice_counts_.at(tag) <= 3);
  }
  void handle_late_slice(FaceId /*face_id*/) override {}
  void handle_request_waiting(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_request_ready(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_nack(TimePoint /*now*/, uint64_t tag, const Nack& /*nack*/) override {
    slice_counts_.at(tag) = 3;
  }

  MutableByteSpan allocate_datagrams(const NetworkPath& /*path*/, size_t size_bytes, size_t count) override {
    RANKCAST_ASSERT(size_bytes <= kMaxDatagramBytes && count <= kMaxBurstDatagrams);
    output_.resize(size_bytes * count);
    return output_;
  }

 private:
  TimePoint now_{1000s};
  FaceContext context_{{.hooks = {.payload_mode = PayloadMode::kOmitted}}};
  FaceInfo info_;
  Session session_;
  UdpTransport* transport_;
  PacketProtection protection_{ProtectionMode::kChecksum, {}};
  std::array<int, 4> slice_counts_{};
  Bytes output_;
};

void fuzz_session(ByteReader reader) {
  SessionHarness harness({.is_outgoing = reader.read_integer<uint8_t>() % 2 == 0});
  while (reader.get_remaining_size() > 0) {
    const Duration delay = reader.read_integer<uint8_t>() * 1ms;
    harness.send_packet(delay, reader.read_sized_bytes());
  }
}

}  // namespace
}  // namespace rankcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  rankcast::fuzz_session(rankcast::ByteReader({data, size}));
  return 0;
}
