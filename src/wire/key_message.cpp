#include "wire/key_message.hpp"

#include "base/extension_fields.hpp"

namespace rankcast {

Bytes encode_key_message(const GenerationKey& key) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_bytes(key.content_id.bytes);
  writer.write_varint(key.index);
  return message;
}

std::optional<GenerationKey> parse_key_message(ByteSpan message) {
  ByteReader reader(message);
  const GenerationKey key{{reader.read_array<kDigestBytes>()}, reader.read_varint<GenerationIndex>()};
  skip_extensions(reader);
  return reader.accept_if_complete(key);
}

}  // namespace rankcast
