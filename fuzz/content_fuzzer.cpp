// Parses the input as each text and binary format of src/content. Accepted values must round-trip.
#include "base/timestamp.hpp"
#include "content/layout.hpp"
#include "content/name_record.hpp"
#include "content/sealed_key.hpp"
#include "content/trust_file.hpp"
#include "testbed/import/in_memory_manifest.hpp"

namespace rankcast {
namespace {

void check_text_formats(std::string_view text) {
  if (const auto reference = parse_content_reference(text)) {
    RANKCAST_ASSERT(parse_content_reference(to_string(*reference)).value() == *reference);
  }
  if (const auto prefix = parse_name_prefix(text)) RANKCAST_ASSERT(*prefix == "/" || validate_name(*prefix));
  if (const auto timestamp = parse_timestamp(text)) format_timestamp(*timestamp);
  if (const auto key = parse_network_key(text))
    RANKCAST_ASSERT(parse_network_key(format_network_key(*key)).value() == *key);
  if (const auto key = parse_public_key_pem(text))
    RANKCAST_ASSERT(parse_public_key_pem(format_public_key_pem(*key)).value() == *key);
  if (const auto file = parse_trust_file(text))
    RANKCAST_ASSERT(file->publisher_key || !file->root_keys.empty());
  if (const auto key = parse_private_key_pem(text)) {
    RANKCAST_ASSERT(parse_private_key_pem(format_private_key_pem(*key)).value().bytes == key->bytes);
  }
}

void check_binary_formats(ByteSpan bytes) {
  if (const std::optional<Manifest> manifest = parse_manifest(bytes)) {
    RANKCAST_ASSERT(parse_manifest(encode_manifest(*manifest)) == manifest);
    const ContentLayout layout(manifest->size_bytes);
    RANKCAST_ASSERT(manifest->size_bytes == 0 ||
                    !layout.get_hash_location(layout.get_generation_count() - 1));
    RANKCAST_ASSERT(manifest->get_generations().count_bytes(manifest->size_bytes) <= manifest->size_bytes);
    std::ignore = parse_alias_owner(manifest->name);
    has_valid_signature(*manifest);
    if (manifest->embargo) describe_embargo(*manifest->embargo);
  }
  ByteReader reader(bytes);
  const Tombstone tombstone = read_tombstone(reader);
  if (reader.is_complete()) has_valid_signature(tombstone);
  decrypt_frame({}, bytes);
  if (bytes.size() == kSealedKeyBytes) open_sealed_key(ByteReader(bytes).read_array<kSealedKeyBytes>(), {});
}

/// Also orders consecutive records.
void check_name_records(ByteSpan bytes) {
  RecordSet records;
  for (ByteReader reader(bytes);;) {
    const auto record = std::make_shared<const NameRecord>(read_name_record(reader));
    if (!reader.is_valid()) return;
    Bytes encoded;
    ByteWriter writer(encoded);
    write_name_record(writer, *record);
    ByteReader encoded_reader(encoded);
    RANKCAST_ASSERT(read_name_record(encoded_reader) == *record && encoded_reader.is_complete());
    records.add_record(record);
  }
}

}  // namespace
}  // namespace rankcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  rankcast::check_text_formats(rankcast::as_string_view({data, size}));
  rankcast::check_binary_formats({data, size});
  rankcast::check_name_records({data, size});
  return 0;
}
