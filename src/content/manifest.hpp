// The publisher's signed statement that binds a name to a content.
#pragma once

#include "base/serialization.hpp"
#include "content/embargo.hpp"
#include "content/generation_set.hpp"
#include "content/keys.hpp"
#include "content/name.hpp"

namespace rankcast {

inline constexpr size_t kMaxManifestBytes = 800;

/// Tells a client how to interpret the bytes. Routers and origins ignore it.
enum class ContentFormat : uint8_t { kFile, kTree };

/// The Embargo::release_time of a release that waits for no clock.
inline constexpr uint64_t kImmediateRelease = 0;

/// Describes the key of an encrypted content.
struct Embargo {
  Digest salt{};  ///< See derive_release_key().
  Digest key_digest{};
  std::optional<uint64_t> release_time;  ///< Microseconds since the Unix epoch.

  /// An origin adds it at the release time. It is not signed, but must match `key_digest`.
  std::optional<ReleaseKey> key;

  bool operator==(const Embargo&) const = default;
};

/// Returns "under embargo", followed by any release time.
std::string describe_embargo(const Embargo& embargo);

/// Identical bytes have one content ID under all of their names, so a publication is identified by the pair
/// (name, content_id).
struct Manifest {
  std::string name;
  uint64_t timestamp = 0;  ///< Microseconds since the Unix epoch, on the publisher's clock.
  uint64_t size_bytes = 0;
  Digest content_hash{};  ///< SHA-256 of the content.
  Digest tree_root{};
  PublicKey publisher_key;
  Signature signature{};
  ContentId content_id;  ///< Derived from size_bytes, content_hash and tree_root; not encoded.
  ContentFormat format = ContentFormat::kFile;
  std::optional<Embargo> embargo;  ///< Set if the content is encrypted, also after its release.

  /// Set in an *alias*, by which a version keeps these generations of an earlier content. An alias does not
  /// resolve, and nodes store and serve no other data for it.
  std::optional<GenerationSet> alias_generations;

  [[nodiscard]] bool is_alias() const { return alias_generations.has_value(); }

  /// Returns the data generations that the manifest publishes. Every manifest also publishes the hash pages.
  [[nodiscard]] GenerationSet get_generations() const;
  [[nodiscard]] bool omits_generation(GenerationIndex index) const;
  [[nodiscard]] bool is_embargoed() const { return embargo && !embargo->key; }
  [[nodiscard]] bool has_key_digest_of(const ReleaseKey& key) const {
    return embargo && embargo->key_digest == compute_key_digest(key);
  }
  [[nodiscard]] std::optional<uint64_t> get_scheduled_time() const {
    return embargo && embargo->release_time != kImmediateRelease ? embargo->release_time : std::nullopt;
  }
  [[nodiscard]] std::optional<ReleaseKey> get_release_key() const {
    return embargo ? embargo->key : std::nullopt;
  }
  bool operator==(const Manifest&) const = default;
};

ContentId compute_content_id(uint64_t size_bytes, const Digest& content_hash, const Digest& tree_root);

/// Returns `manifest` with publisher_key, signature and content_id filled in.
Manifest sign_manifest(Manifest manifest, const PrivateKey& private_key);

/// Checks the signature against the embedded key only. TrustStore::verify_manifest() also checks the key.
bool has_valid_signature(const Manifest& manifest);

/// Returns the key of an encrypted content if it is released, or if `private_key` has published it.
std::optional<ReleaseKey> find_release_key(const Manifest& manifest, const PrivateKey& private_key);

/// Returns whether `manifest` has the name of `reference` and, if that is pinned, its content ID.
bool matches_reference(const Manifest& manifest, const ContentReference& reference);

inline ContentReference get_reference(const Manifest& manifest) {
  return {manifest.name, manifest.content_id};
}

/// The encoding is self-delimiting and at most kMaxManifestBytes.
void write_manifest(ByteWriter& writer, const Manifest& manifest);
Bytes encode_manifest(const Manifest& manifest);

/// Checks the version, name, size and release key, but not the signature. A failure invalidates `reader`.
Manifest read_manifest(ByteReader& reader);

}  // namespace rankcast
