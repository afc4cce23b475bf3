#include "content/tombstone.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kTombstoneVersion = 1;
constexpr std::string_view kSignatureContext = "rankcast tombstone";

void write_signed_fields(ByteWriter& writer, const Tombstone& tombstone) {
  writer.write_integer(kTombstoneVersion);
  write_content_reference(writer, tombstone.reference);
  writer.write_integer(tombstone.timestamp);
  writer.write_bytes(tombstone.publisher_key.bytes);
}

Bytes encode_signed_message(const Tombstone& tombstone) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_string(kSignatureContext);
  write_signed_fields(writer, tombstone);
  return message;
}

}  // namespace

Tombstone make_tombstone(ContentReference reference, uint64_t timestamp, const PrivateKey& private_key) {
  Tombstone tombstone{.reference = std::move(reference),
                      .timestamp = timestamp,
                      .publisher_key = derive_public_key(private_key)};
  tombstone.signature = sign_message(private_key, encode_signed_message(tombstone));
  return tombstone;
}

bool has_valid_signature(const Tombstone& tombstone) {
  return is_signature_valid(tombstone.publisher_key, encode_signed_message(tombstone), tombstone.signature);
}

void write_tombstone(ByteWriter& writer, const Tombstone& tombstone) {
  write_signed_fields(writer, tombstone);
  writer.write_bytes(tombstone.signature);
}

Tombstone read_tombstone(ByteReader& reader) {
  if (reader.read_integer<uint8_t>() != kTombstoneVersion) reader.set_invalid();
  return {.reference = read_content_reference(reader),
          .timestamp = reader.read_integer<uint64_t>(),
          .publisher_key = {reader.read_array<kKeyBytes>()},
          .signature = reader.read_array<kSignatureBytes>()};
}

void write_content_reference(ByteWriter& writer, const ContentReference& reference) {
  writer.write_string(reference.name);
  writer.write_varint(reference.content_id ? 1 : 0);
  if (reference.content_id) writer.write_bytes(reference.content_id->bytes);
}

ContentReference read_content_reference(ByteReader& reader) {
  ContentReference reference{.name = reader.read_string()};
  if (reader.read_varint<uint8_t>(1) != 0)
    reference.content_id = ContentId{reader.read_array<kDigestBytes>()};
  if (!validate_name(reference.name)) reader.set_invalid();
  return reference;
}

}  // namespace rankcast
