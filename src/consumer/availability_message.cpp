#include "consumer/availability_message.hpp"

#include "base/extension_fields.hpp"
#include "wire/key_message.hpp"

namespace rankcast {

// Each kind but kPosition is an extension field of the key message, and its value is the field's type.
Bytes encode_availability_message(const AvailabilityMessage& message) {
  Bytes bytes = encode_key_message(message.key);
  if (message.kind == AvailabilityMessage::Kind::kPosition) return bytes;
  Bytes field;
  ByteWriter field_writer(field);
  if (message.kind == AvailabilityMessage::Kind::kAvailability) {
    field_writer.write_varint(
        static_cast<uint64_t>(std::min(message.upstream_latency, kMaxUpstreamLatency) / 1ms));
    field_writer.write_varint(message.upstream_rate_pps);
    field_writer.write_varint(message.is_cache_scarce ? 1 : 0);
    write_generation_set(field_writer, message.cached);
    write_generation_set(field_writer, message.pending);
    write_generation_set(field_writer, message.upstream);
  }
  ByteWriter writer(bytes);
  writer.write_varint(static_cast<uint64_t>(message.kind));
  writer.write_sized_bytes(field);
  return bytes;
}

std::optional<AvailabilityMessage> parse_availability_message(ByteSpan bytes) {
  using Kind = AvailabilityMessage::Kind;
  ByteReader reader(bytes);
  AvailabilityMessage message{
      .key = {{reader.read_array<kDigestBytes>()}, reader.read_varint<GenerationIndex>()}};
  read_extensions(reader, [&](uint64_t type, ByteReader& field_reader) {
    if (type > static_cast<uint64_t>(Kind::kSelectingQuery) || message.kind != Kind::kPosition) return;
    message.kind = static_cast<Kind>(type);
    if (message.kind != Kind::kAvailability) return;
    message.upstream_latency = field_reader.read_varint<uint16_t>(kMaxUpstreamLatency / 1ms) * 1ms;
    message.upstream_rate_pps = field_reader.read_varint<uint32_t>();
    message.is_cache_scarce = field_reader.read_varint<uint8_t>(1) == 1;
    for (GenerationSet* generations : {&message.cached, &message.pending, &message.upstream}) {
      *generations = read_generation_set(field_reader, UINT32_MAX);
      if (generations->get_ranges().size() > kMaxAvailableRangeCount) field_reader.set_invalid();
    }
  });
  return reader.accept_if_complete(message);
}

}  // namespace rankcast
