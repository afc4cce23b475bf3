#include "testbed/tcp_model/segment.hpp"

#include "base/serialization.hpp"
#include "testbed/link/link_parameters.hpp"
#include "wire/packet_protection.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kFragmentOverheadBytes = 18;
constexpr size_t kOmittedBytesOffset = 4;

}  // namespace

size_t Segment::get_ip_size() const {
  return kIpOverheadBytes + kFragmentOverheadBytes + payload.size() + omitted_bytes;
}

Bytes encode_segment(const Segment& segment) {
  Bytes packet{kSegmentMarker, static_cast<uint8_t>(segment.kind)};
  packet.reserve(kFragmentOverheadBytes + sizeof segment.packet_bitmap + segment.payload.size());
  ByteWriter writer(packet);
  writer.write_integer(segment.port);
  writer.write_integer(segment.omitted_bytes);
  writer.write_integer(segment.sequence_number);
  writer.write_integer(segment.packet_number);
  if (segment.kind == Segment::Kind::kAck) writer.write_integer(segment.packet_bitmap);
  writer.write_bytes(segment.payload);
  writer.write_integer(compute_crc32c(packet, UINT32_MAX));
  return packet;
}

std::optional<Segment> parse_segment(ByteSpan packet) {
  if (packet.size() <= kChecksumBytes) return std::nullopt;
  const ByteSpan body = packet.first(packet.size() - kChecksumBytes);
  if (load_big_endian(&packet[body.size()], kChecksumBytes) != compute_crc32c(body, UINT32_MAX))
    return std::nullopt;
  ByteReader reader(body.subspan(1));
  Segment segment{.kind = reader.read_enum(Segment::Kind::kReset),
                  .port = reader.read_integer<uint16_t>(),
                  .omitted_bytes = reader.read_integer<uint16_t>(),
                  .sequence_number = reader.read_integer<uint32_t>(),
                  .packet_number = reader.read_integer<uint32_t>()};
  if (segment.kind == Segment::Kind::kAck) segment.packet_bitmap = reader.read_integer<uint64_t>();
  const ByteSpan payload = reader.read_remainder();
  segment.payload.assign(payload.begin(), payload.end());
  return reader.accept_if_complete(std::move(segment));
}

size_t get_omitted_bytes(ByteSpan segment) {
  ByteReader reader(segment);
  reader.read_bytes(kOmittedBytesOffset);
  return reader.read_integer<uint16_t>();
}

}  // namespace rankcast::testbed
