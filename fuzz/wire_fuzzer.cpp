// Every wire parser: what parses must encode to something that parses to the same value.
#include "base/result.hpp"
#include "consumer/availability_message.hpp"
#include "wire/control_packet.hpp"
#include "wire/data_packet.hpp"
#include "wire/handshake_packet.hpp"
#include "wire/key_message.hpp"
#include "wire/loss_report.hpp"
#include "wire/packet_protection.hpp"
#include "wire/transfer_frame.hpp"

namespace rankcast {
namespace {

void check_round_trip(ByteSpan input, auto parse, auto encode) {
  if (const auto value = parse(input)) RANKCAST_ASSERT(parse(encode(*value)) == value);
}

void fuzz_parsers(ByteSpan input) {
  check_round_trip(input, parse_transfer_frame, encode_transfer_frame);
  check_round_trip(input, parse_loss_report, encode_loss_report);
  check_round_trip(input, parse_session_parameters, encode_session_parameters);
  check_round_trip(input, parse_key_message, encode_key_message);
  check_round_trip(input, parse_availability_message, encode_availability_message);
  check_round_trip(input, parse_control_packet, [](const ControlPacket& packet) {
    Bytes output;
    encode_control_packet(packet, output);
    return output;
  });
  if (const auto packet = parse_data_packet(input, PayloadMode::kIncluded))
    RANKCAST_ASSERT(packet->slice.payload.size() == kSliceBytes);

  Bytes handshake_packet(input.begin(), input.end());
  ByteWriter(handshake_packet).write_integer(compute_crc32c(input, UINT32_MAX));
  check_round_trip(handshake_packet, parse_hello, encode_hello);
  check_round_trip(handshake_packet, parse_challenge, encode_challenge);
  check_round_trip(
      handshake_packet, [](ByteSpan datagram) { return take_confirm(datagram); }, encode_confirm);
  check_round_trip(handshake_packet, parse_refusal, encode_refusal);
  check_round_trip(handshake_packet, parse_tls_request, encode_tls_request);
  check_round_trip(handshake_packet, parse_tls_reply, encode_tls_reply);
}

}  // namespace
}  // namespace rankcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  rankcast::fuzz_parsers({data, size});
  return 0;
}
