#include "wire/mismatch_report.hpp"

#include "base/serialization.hpp"

namespace rankcast {

Bytes encode_mismatch_report(const GenerationKey& key) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_bytes(key.content_id.bytes);
  writer.write_varint(key.index);
  return message;
}

std::optional<GenerationKey> parse_mismatch_report(ByteSpan message) {
  ByteReader reader(message);
  const GenerationKey key{{reader.read_array<kDigestBytes>()}, reader.read_varint<GenerationIndex>()};
  if (!reader.is_complete()) return std::nullopt;
  return key;
}

}  // namespace rankcast
