#include "content/restriction.hpp"

#include "base/serialization.hpp"
#include "content/name.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kRestrictionVersion = 1;

/// A damaged prefix would otherwise restrict other names than the intended ones.
constexpr size_t kChecksumBytes = 4;

Bytes encode_restriction(const Restriction& restriction) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_integer(kRestrictionVersion);
  writer.write_string(restriction.name_prefix);
  writer.write_bytes(restriction.publisher_key.bytes);
  writer.write_bytes(restriction.issuer_key.bytes);
  const Digest checksum = compute_sha256(bytes);
  writer.write_bytes(ByteSpan(checksum).first(kChecksumBytes));
  return bytes;
}

}  // namespace

std::string format_restriction_pem(const Restriction& restriction) {
  return format_pem_block(kRestrictionPemLabel, encode_restriction(restriction));
}

Result<Restriction> parse_restriction_pem(std::string_view text) {
  const Bytes bytes = parse_pem_block(kRestrictionPemLabel, text).value_or(Bytes{});
  ByteReader reader(bytes);
  reader.read_integer<uint8_t>();
  Restriction restriction{
      reader.read_string(), {reader.read_array<kKeyBytes>()}, {reader.read_array<kKeyBytes>()}};
  if (encode_restriction(restriction) == bytes && is_name_prefix(restriction.name_prefix)) return restriction;
  return make_error(ErrorCode::kInvalidArgument,
                    "the restricted prefix is damaged, or from a later release; copy the publisher.pub of "
                    "`rankcast keygen --restrict` again");
}

}  // namespace rankcast
