// Fills stores without a network, for the set-up of scenarios, tests and benchmarks.
#pragma once

#include <functional>

#include "base/file_system.hpp"
#include "base/geometry.hpp"
#include "content/manifest.hpp"

namespace rankcast {

/// Fills `destination` with the content's bytes from `offset`.
using ContentReader = std::function<void(uint64_t offset, MutableByteSpan destination)>;

struct ImportTarget {
  FileSystem* file_system = nullptr;
  std::filesystem::path store_directory;  ///< Created if necessary. No origin may have it open.
  Digest random_seed{};                   ///< Determines the ID of a new store. Different for each store.
};

struct ImportRequest {
  std::string name;
  uint64_t timestamp = 1;
  uint64_t size_bytes = 0;
  ContentReader read_content;  ///< Called twice per generation. Unused with PayloadMode::kOmitted.
  ContentFormat format = ContentFormat::kFile;
};

/// Hashes and signs each content, and stores it durably in every target, as the first record of its
/// name. Returns one manifest per request.
Result<std::vector<Manifest>> import_contents(std::span<const ImportRequest> requests,
                                              std::span<const ImportTarget> targets,
                                              const PrivateKey& private_key,
                                              PayloadMode payload_mode = PayloadMode::kIncluded);

/// Returns the manifest of a content under PayloadMode::kOmitted. Its hashes
/// derive from `name`.
Manifest make_omitted_payload_manifest(const std::string& name, uint64_t timestamp, uint64_t size_bytes,
                                       const PrivateKey& private_key,
                                       ContentFormat format = ContentFormat::kFile);

}  // namespace rankcast
