#include "content/manifest.hpp"

#include "base/message_fields.hpp"
#include "base/timestamp.hpp"

namespace rankcast {
namespace {

/// Version 1 has no format and no embargo. It remains the encoding of an unencrypted file. Version 3 is an
/// alias.
uint8_t get_version(const Manifest& manifest) {
  if (manifest.is_alias()) return 3;
  return manifest.format == ContentFormat::kFile && !manifest.embargo ? 1 : 2;
}

/// Keeps a signature on a manifest from being valid for any other kind of message.
constexpr std::string_view kSignatureContext = "rankcast manifest";

void write_embargo(ByteWriter& writer, const Embargo& embargo) {
  writer.write_bytes(embargo.salt);
  writer.write_bytes(embargo.key_digest);
  write_optional(writer, embargo.release_time, std::mem_fn(&ByteWriter::write_integer<uint64_t>));
}

Embargo read_embargo(ByteReader& reader) {
  return {.salt = reader.read_array<kDigestBytes>(),
          .key_digest = reader.read_array<kDigestBytes>(),
          .release_time = read_optional(reader, std::mem_fn(&ByteReader::read_integer<uint64_t>))};
}

void write_signed_fields(ByteWriter& writer, const Manifest& manifest) {
  writer.write_integer(get_version(manifest));
  writer.write_string(manifest.name);
  writer.write_integer(manifest.timestamp);
  writer.write_integer(manifest.size_bytes);
  writer.write_bytes(manifest.content_hash);
  writer.write_bytes(manifest.tree_root);
  writer.write_bytes(manifest.publisher_key.bytes);
  if (get_version(manifest) == 1) return;
  write_enumerator(writer, manifest.format);
  write_optional(writer, manifest.embargo, write_embargo);
  if (manifest.is_alias()) write_generation_set(writer, *manifest.alias_generations);
}

Bytes encode_signed_message(const Manifest& manifest) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_string(kSignatureContext);
  write_signed_fields(writer, manifest);
  return message;
}

}  // namespace

GenerationSet Manifest::get_generations() const {
  return alias_generations.value_or(
      GenerationSet{{0, ContentLayout(size_bytes).get_data_generation_count()}});
}

bool Manifest::omits_generation(GenerationIndex index) const {
  return is_alias() && !alias_generations->contains(index) && !ContentLayout(size_bytes).is_hash_page(index);
}

std::string describe_embargo(const Embargo& embargo) {
  if (embargo.release_time <= kImmediateRelease) return "under embargo";
  return "under embargo until " + format_timestamp(*embargo.release_time);
}

ContentId compute_content_id(uint64_t size_bytes, const Digest& content_hash, const Digest& tree_root) {
  Bytes fields;
  ByteWriter writer(fields);
  writer.write_integer(size_bytes);
  writer.write_bytes(content_hash);
  writer.write_bytes(tree_root);
  return {compute_sha256(fields)};
}

Manifest sign_manifest(Manifest manifest, const PrivateKey& private_key) {
  manifest.publisher_key = derive_public_key(private_key);
  manifest.signature = sign_message(private_key, encode_signed_message(manifest));
  manifest.content_id = compute_content_id(manifest.size_bytes, manifest.content_hash, manifest.tree_root);
  return manifest;
}

bool has_valid_signature(const Manifest& manifest) {
  return is_signature_valid(manifest.publisher_key, encode_signed_message(manifest), manifest.signature);
}

std::optional<ReleaseKey> find_release_key(const Manifest& manifest, const PrivateKey& private_key) {
  if (!manifest.is_embargoed()) return manifest.get_release_key();
  const ReleaseKey key = derive_release_key(private_key, manifest.name, manifest.embargo->salt);
  if (!manifest.has_key_digest_of(key)) return std::nullopt;
  return key;
}

bool matches_reference(const Manifest& manifest, const ContentReference& reference) {
  return manifest.name == reference.name &&
         (!reference.content_id || *reference.content_id == manifest.content_id);
}

void write_manifest(ByteWriter& writer, const Manifest& manifest) {
  write_signed_fields(writer, manifest);
  writer.write_bytes(manifest.signature);
  if (!manifest.embargo) return;
  write_flag(writer, manifest.embargo->key.has_value());
  if (manifest.embargo->key) writer.write_bytes(manifest.embargo->key->bytes);
}

Bytes encode_manifest(const Manifest& manifest) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_manifest(writer, manifest);
  return bytes;
}

Manifest read_manifest(ByteReader& reader) {
  const size_t available_bytes = reader.get_remaining_size();
  const auto version = reader.read_integer<uint8_t>();
  Manifest manifest{.name = reader.read_string(),
                    .timestamp = reader.read_integer<uint64_t>(),
                    .size_bytes = reader.read_integer<uint64_t>(),
                    .content_hash = reader.read_array<kDigestBytes>(),
                    .tree_root = reader.read_array<kDigestBytes>(),
                    .publisher_key = {reader.read_array<kKeyBytes>()}};
  if (version > 1) {
    manifest.format = reader.read_enum(ContentFormat::kTree);
    manifest.embargo = read_optional(reader, read_embargo);
  }
  if (version > 2 && manifest.size_bytes <= kMaxContentBytes) {
    manifest.alias_generations =
        read_generation_set(reader, ContentLayout(manifest.size_bytes).get_data_generation_count());
  }
  manifest.signature = reader.read_array<kSignatureBytes>();
  if (manifest.embargo && read_flag(reader)) {
    manifest.embargo->key = ReleaseKey{reader.read_array<kDigestBytes>()};
    if (!manifest.has_key_digest_of(*manifest.embargo->key)) reader.set_invalid();
  }
  if (version != get_version(manifest) || available_bytes - reader.get_remaining_size() > kMaxManifestBytes)
    reader.set_invalid();
  if (!validate_name(manifest.name) || manifest.size_bytes > kMaxContentBytes) reader.set_invalid();
  if (!reader.is_valid()) return {};
  manifest.content_id = compute_content_id(manifest.size_bytes, manifest.content_hash, manifest.tree_root);
  return manifest;
}

}  // namespace rankcast
