#include "forwarder/disk_cache_format.hpp"

#include "base/serialization.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kMagic = "RKCCACHE";

}  // namespace

Bytes encode_disk_header() {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(as_byte_span(kMagic));
  writer.write_integer(kDiskCacheVersion);
  return bytes;
}

std::optional<uint32_t> parse_disk_header(ByteSpan bytes) {
  ByteReader reader(bytes);
  const std::string_view magic = as_string_view(reader.read_bytes(kMagic.size()));
  const auto version = reader.read_integer<uint32_t>();
  if (!reader.is_complete() || magic != kMagic) return std::nullopt;
  return version;
}

Bytes encode_slot_record(const std::optional<GenerationKey>& key) {
  const GenerationKey stored_key = key.value_or(GenerationKey{});
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(stored_key.content_id.bytes);
  writer.write_integer(stored_key.index);
  return bytes;
}

std::optional<GenerationKey> parse_slot_record(ByteSpan bytes) {
  ByteReader reader(bytes);
  const GenerationKey key{{reader.read_array<kDigestBytes>()}, reader.read_integer<GenerationIndex>()};
  if (!reader.is_complete() || key.content_id == ContentId{}) return std::nullopt;
  return key;
}

}  // namespace rankcast
