// Manifests from bytes in memory, for simulations and tests. The programs hash and parse streams.
#pragma once

#include "content/hash_tree.hpp"
#include "content/manifest.hpp"

namespace rankcast {

/// Hashes and signs `content`.
inline Manifest make_manifest(std::string name, uint64_t timestamp, ByteSpan content,
                              const PrivateKey& private_key) {
  return sign_manifest({.name = std::move(name),
                        .timestamp = timestamp,
                        .size_bytes = content.size(),
                        .content_hash = compute_sha256(content),
                        .tree_root = build_hash_tree(compute_generation_hashes(content)).root},
                       private_key);
}

/// Returns nullopt unless `bytes` is exactly one manifest.
inline std::optional<Manifest> parse_manifest(ByteSpan bytes) {
  ByteReader reader(bytes);
  Manifest manifest = read_manifest(reader);
  if (!reader.is_complete()) return std::nullopt;
  return manifest;
}

}  // namespace rankcast
