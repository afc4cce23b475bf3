#include "content/manifest.hpp"

#include "content/hash_tree.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kManifestVersion = 1;

/// Keeps a signature on a manifest from being valid for any other kind of message.
constexpr std::string_view kSignatureContext = "rankcast manifest";

void write_signed_fields(ByteWriter& writer, const Manifest& manifest) {
  writer.write_integer(kManifestVersion);
  writer.write_string(manifest.name);
  writer.write_integer(manifest.timestamp);
  writer.write_integer(manifest.size_bytes);
  writer.write_bytes(manifest.content_hash);
  writer.write_bytes(manifest.tree_root);
  writer.write_bytes(manifest.publisher_key.bytes);
}

Bytes encode_signed_message(const Manifest& manifest) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_string(kSignatureContext);
  write_signed_fields(writer, manifest);
  return message;
}

}  // namespace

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

Manifest make_manifest(std::string name, uint64_t timestamp, ByteSpan content,
                       const PrivateKey& private_key) {
  return sign_manifest({.name = std::move(name),
                        .timestamp = timestamp,
                        .size_bytes = content.size(),
                        .content_hash = compute_sha256(content),
                        .tree_root = build_hash_tree(compute_generation_hashes(content)).root},
                       private_key);
}

bool has_valid_signature(const Manifest& manifest) {
  return is_signature_valid(manifest.publisher_key, encode_signed_message(manifest), manifest.signature);
}

bool matches_reference(const Manifest& manifest, const ContentReference& reference) {
  return manifest.name == reference.name &&
         (!reference.content_id || *reference.content_id == manifest.content_id);
}

void write_manifest(ByteWriter& writer, const Manifest& manifest) {
  write_signed_fields(writer, manifest);
  writer.write_bytes(manifest.signature);
}

Bytes encode_manifest(const Manifest& manifest) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_manifest(writer, manifest);
  return bytes;
}

Manifest read_manifest(ByteReader& reader) {
  if (reader.read_integer<uint8_t>() != kManifestVersion) reader.set_invalid();
  Manifest manifest{.name = reader.read_string(),
                    .timestamp = reader.read_integer<uint64_t>(),
                    .size_bytes = reader.read_integer<uint64_t>(),
                    .content_hash = reader.read_array<kDigestBytes>(),
                    .tree_root = reader.read_array<kDigestBytes>(),
                    .publisher_key = {reader.read_array<kKeyBytes>()},
                    .signature = reader.read_array<kSignatureBytes>()};
  if (!validate_name(manifest.name) || manifest.size_bytes > kMaxContentBytes) reader.set_invalid();
  if (!reader.is_valid()) return {};
  manifest.content_id = compute_content_id(manifest.size_bytes, manifest.content_hash, manifest.tree_root);
  return manifest;
}

std::optional<Manifest> parse_manifest(ByteSpan bytes) {
  ByteReader reader(bytes);
  Manifest manifest = read_manifest(reader);
  if (!reader.is_complete()) return std::nullopt;
  return manifest;
}

}  // namespace rankcast
