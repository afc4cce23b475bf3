#include "content/channel_pointer.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kChannelPointerVersion = 1;

void write_signed_fields(ByteWriter& writer, const ChannelPointer& pointer) {
  writer.write_integer(kChannelPointerVersion);
  writer.write_string(pointer.name);
  write_content_reference(writer, pointer.target);
  writer.write_varint(pointer.target_sequence_number);
  writer.write_integer(pointer.timestamp);
  writer.write_bytes(pointer.publisher_key.bytes);
}

Bytes encode_signed_message(const ChannelPointer& pointer) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_string("rankcast channel");
  write_signed_fields(writer, pointer);
  return message;
}

}  // namespace

ChannelPointer sign_channel_pointer(ChannelPointer pointer, const PrivateKey& private_key) {
  pointer.publisher_key = derive_public_key(private_key);
  pointer.signature = sign_message(private_key, encode_signed_message(pointer));
  return pointer;
}

bool has_valid_signature(const ChannelPointer& pointer) {
  return is_signature_valid(pointer.publisher_key, encode_signed_message(pointer), pointer.signature);
}

bool matches_reference(const ChannelPointer& pointer, const ContentReference& reference) {
  return pointer.name == reference.name &&
         (!reference.content_id || reference.content_id == pointer.target.content_id);
}

void write_channel_pointer(ByteWriter& writer, const ChannelPointer& pointer) {
  write_signed_fields(writer, pointer);
  writer.write_bytes(pointer.signature);
}

ChannelPointer read_channel_pointer(ByteReader& reader) {
  if (reader.read_integer<uint8_t>() != kChannelPointerVersion) reader.set_invalid();
  ChannelPointer pointer{.name = reader.read_string(),
                         .target = read_content_reference(reader),
                         .target_sequence_number = reader.read_varint(),
                         .timestamp = reader.read_integer<uint64_t>(),
                         .publisher_key = {reader.read_array<kKeyBytes>()},
                         .signature = reader.read_array<kSignatureBytes>()};
  if (!validate_name(pointer.name) || !pointer.target.content_id || pointer.target.name == pointer.name)
    reader.set_invalid();
  return pointer;
}

}  // namespace rankcast
