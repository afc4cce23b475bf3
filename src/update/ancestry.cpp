#include "update/ancestry.hpp"

#include "base/serialization.hpp"
#include "update/version_names.hpp"

namespace rankcast {

bool Ancestry::has_common_version(const Ancestry& other) const {
  return other.contains_version(version_hash) || std::ranges::any_of(base_hashes, [&](const ShortHash& hash) {
           return other.contains_version(hash);
         });
}

const NamedBase* Ancestry::find_named_base(const ShortHash& hash) const {
  const auto base = std::ranges::find(named_bases, hash, &NamedBase::version_hash);
  return base == named_bases.end() ? nullptr : &*base;
}

const NamedBase* Ancestry::find_foreign_base(std::string_view version_name) const {
  const auto base = std::ranges::find_if(
      named_bases, [&](const NamedBase& other) { return !are_numbered_alike(version_name, other.name); });
  return base == named_bases.end() ? nullptr : &*base;
}

std::string format_ancestry(const Ancestry& ancestry) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_varint(ancestry.has_indirect_bases ? 1 : 0);
  writer.write_bytes(ancestry.version_hash);
  for (const ShortHash& hash : ancestry.base_hashes) writer.write_bytes(hash);
  return format_hex(bytes);
}

std::optional<Ancestry> parse_ancestry(std::string_view text) {
  const Bytes bytes = parse_hex(text).value_or(Bytes());
  ByteReader reader(bytes);
  Ancestry ancestry{.has_indirect_bases = reader.read_varint(1) == 1};
  ancestry.version_hash = reader.read_array<kShortHashBytes>();
  while (reader.is_valid() && reader.get_remaining_size() > 0)
    ancestry.base_hashes.insert(reader.read_array<kShortHashBytes>());
  return reader.is_valid() ? std::optional(std::move(ancestry)) : std::nullopt;
}

}  // namespace rankcast
