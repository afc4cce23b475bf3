// A client's or a router's face table that receives arbitrary bytes inside TLS.
#include "base/result.hpp"
#include "coding/generation.hpp"
#include "face/face_table.hpp"
#include "runtime/datagram_framing.hpp"
#include "wire/tcp_packet.hpp"

namespace rankcast {
namespace {

class TcpStreamHarness final : DatagramSink, ConnectionDriver, InterestHandler, SliceHandler {
 public:
  explicit TcpStreamHarness(const FaceTableOptions& options) : faces_(options) {
    faces_.set_interest_handler(*this);
    faces_.set_slice_handler(*this);
    if (options.role == Role::kClient) faces_.open_face(path_);
    faces_.poll(now_, *this);
  }

  /// Returns false if the stream is invalid.
  bool receive_bytes(Duration delay, ByteSpan bytes) {
    now_ += delay;
    const bool is_valid = deframer_.add_bytes(bytes, [this](ByteSpan datagram) {
      RANKCAST_ASSERT(!datagram.empty() && datagram.size() <= kMaxDatagramBytes);
      faces_.handle_datagram(now_, path_, datagram);
    });
    if (faces_.get_options().role == Role::kClient) faces_.send_interest(FaceId{1}, {.counts = {1, 2}}, 0);
    faces_.poll(now_, *this);
    return is_valid;
  }

 private:
  MutableByteSpan allocate_datagrams(const NetworkPath& /*path*/, size_t size_bytes, size_t count) override {
    RANKCAST_ASSERT(size_bytes > 0 && size_bytes <= kMaxDatagramBytes && count <= kMaxBurstDatagrams);
    output_.resize(size_bytes * count);
    return output_;
  }
  ConnectionDriver* get_connections() override { return this; }
  ConnectionId open_connection(const NetworkPath& /*path*/, SegmentSize /*segment_size*/) override {
    return path_.connection_id = ConnectionId{++connection_count_};
  }
  void close_connection(ConnectionId /*connection_id*/) override {}
  size_t get_writable_bytes(ConnectionId /*connection_id*/) override { return 4 * kMaxDatagramBytes; }
  std::vector<ConnectionEvent> take_events() override { return {}; }

  void handle_interest(TimePoint /*now*/, FaceId face_id, RequestId request_id,
                       const Interest& interest) override {
    static const auto kGeneration = Generation::copy_from(Bytes(20'000));
    if (interest.key.index % 2 == 0) faces_.answer_interest(face_id, request_id, kGeneration);
  }
  void handle_cancel(TimePoint /*now*/, FaceId /*face_id*/, RequestId /*request_id*/,
                     const GenerationKey& key) override {
    RANKCAST_ASSERT(key.index % 2 == 1);
  }
  void handle_slice(TimePoint /*now*/, uint64_t /*tag*/, const ReceivedSlice& slice) override {
    RANKCAST_ASSERT(slice.stripe < 2 && slice.payload.size() == kSliceBytes);
  }
  void handle_late_slice(FaceId /*face_id*/) override {}
  void handle_request_waiting(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_request_ready(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_nack(TimePoint /*now*/, uint64_t /*tag*/, const Nack& /*nack*/) override {}

  TimePoint now_{1000s};
  NetworkPath path_{.protocol = TransportProtocol::kTcp};
  uint64_t connection_count_ = 0;
  FaceTable faces_;
  DatagramDeframer deframer_;
  Bytes output_;
};

void fuzz_tcp_stream(ByteReader reader) {
  static const FaceTableOptions kRouterOptions{.role = Role::kRouter,
                                               .identity = enroll_self({}, Role::kRouter)};
  const auto flags = reader.read_integer<uint8_t>();
  TcpStreamHarness harness((flags & 1) != 0 ? kRouterOptions : FaceTableOptions{});
  Bytes bytes;
  if ((flags & 2) != 0) append_framed_datagram(bytes, encode_tcp_packet(TcpHello{}));
  Duration delay{};
  while (harness.receive_bytes(delay, bytes) && reader.get_remaining_size() > 0) {
    delay = reader.read_integer<uint8_t>() * 16ms;
    const ByteSpan chunk = reader.read_sized_bytes();
    bytes.assign(chunk.begin(), chunk.end());
    // Mutation rarely finds the exact size of a Data packet.
    if (delay == 16ms) bytes.resize(bytes.size() + kSliceBytes);
  }
}

}  // namespace
}  // namespace rankcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  rankcast::fuzz_tcp_stream(rankcast::ByteReader({data, size}));
  return 0;
}
