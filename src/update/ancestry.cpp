#include "update/ancestry.hpp"

#include "base/serialization.hpp"
#include "update/version_names.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kIndirectBasesFlag = 1;
constexpr uint64_t kDroppedProgramFlag = 2;

/// Precedes Ancestry::secondary_hashes in the text, unless there are none.
constexpr char kSecondaryHashesSeparator = '+';

std::string format_hash_set(const std::set<ShortHash>& hashes) {
  std::string text;
  for (const ShortHash& hash : hashes) text += format_hex(hash);
  return text;
}

std::set<ShortHash> read_hash_set(ByteReader& reader) {
  std::set<ShortHash> hashes;
  while (reader.is_valid() && reader.get_remaining_size() > 0)
    hashes.insert(reader.read_array<kShortHashBytes>());
  return hashes;
}

}  // namespace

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
  writer.write_varint((ancestry.has_indirect_bases ? kIndirectBasesFlag : 0) |
                      (ancestry.has_dropped_program ? kDroppedProgramFlag : 0));
  writer.write_bytes(ancestry.version_hash);
  std::string text = format_hex(bytes) + format_hash_set(ancestry.base_hashes);
  if (ancestry.secondary_hashes.empty()) return text;
  return text + kSecondaryHashesSeparator + format_hash_set(ancestry.secondary_hashes);
}

std::optional<Ancestry> parse_ancestry(std::string_view text) {
  const size_t separator_offset = text.find(kSecondaryHashesSeparator);
  const Bytes bytes = parse_hex(text.substr(0, separator_offset)).value_or(Bytes());
  ByteReader reader(bytes);
  const uint64_t flags = reader.read_varint(kIndirectBasesFlag | kDroppedProgramFlag);
  Ancestry ancestry{.has_indirect_bases = (flags & kIndirectBasesFlag) != 0,
                    .has_dropped_program = (flags & kDroppedProgramFlag) != 0};
  ancestry.version_hash = reader.read_array<kShortHashBytes>();
  ancestry.base_hashes = read_hash_set(reader);
  if (separator_offset != std::string_view::npos) {
    const Bytes secondary_bytes = parse_hex(text.substr(separator_offset + 1)).value_or(Bytes());
    ByteReader secondary_reader(secondary_bytes);
    ancestry.secondary_hashes = read_hash_set(secondary_reader);
    if (!secondary_reader.is_valid()) return std::nullopt;
  }
  return reader.is_valid() ? std::optional(std::move(ancestry)) : std::nullopt;
}

}  // namespace rankcast
