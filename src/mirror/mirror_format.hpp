// The files of a static mirror. See docs/mirrors.md.
#pragma once

#include "base/time.hpp"
#include "content/trust_store.hpp"
#include "entitlement/content_key.hpp"
#include "identity/certified_signature.hpp"
#include "mirror/generation_keys.hpp"

namespace rankcast {

inline constexpr std::string_view kMirrorRecordDirectory = "names";
inline constexpr std::string_view kMirrorContentDirectory = "content";

/// The keys of a restricted record take up to 22 kB.
inline constexpr size_t kMaxMirrorRecordBytes = 32768;

/// 16 MiB is below the object size limits of CDNs, and bounds the cost of a server that ignores ranges.
inline constexpr GenerationIndex kGenerationsPerObject = 64;

/// Bounds both the lifetime of a record and its `max_wait`.
inline constexpr Duration kMaxMirrorDuration = std::chrono::days(366);

/// States that `name_record` was current a short time before `expiry_time`.
struct MirrorRecord {
  NameRecord name_record;                             ///< A manifest or a channel pointer.
  uint64_t expiry_time = 0;                           ///< Microseconds since the Unix epoch.
  std::optional<std::chrono::milliseconds> max_wait;  ///< A longer wait for a router's port uses the mirror.
  std::optional<Digest> content_secret;  ///< Only release 0.5.0 writes it, for a restricted name.
  bool operator==(const MirrorRecord&) const = default;
};

struct SignedMirrorRecord {
  MirrorRecord record;
  CertifiedSignature signature;
  bool operator==(const SignedMirrorRecord&) const = default;
};

Bytes encode_mirror_record(const SignedMirrorRecord& signed_record);

/// Checks no signature.
std::optional<SignedMirrorRecord> parse_mirror_record(ByteSpan bytes);

/// Names a file or directory whose contents `key` encrypts.
Digest derive_path_digest(const ReleaseKey& key);

/// The file with the record of one name.
struct MirrorRecordFile {
  std::string name;
  std::optional<NameKeys> name_keys;  ///< Set for a restricted name.

  /// Is relative to the root of the mirror.
  [[nodiscard]] std::string get_path() const;

  /// No token that expires before the day of `timestamp` can decrypt the result.
  [[nodiscard]] Bytes seal_record(const MirrorRecord& record, const Identity& identity,
                                  uint64_t timestamp) const;

  /// Fails unless a publisher of a trusted network has signed the record, and it has not expired at
  /// `timestamp`. It does not check the signatures of MirrorRecord::name_record.
  [[nodiscard]] Result<MirrorRecord> open_record(ByteSpan bytes, const TrustStore& trust_store,
                                                 uint64_t timestamp) const;

  /// The same for the networks with `root_keys`.
  [[nodiscard]] Result<MirrorRecord> open_record(ByteSpan bytes, std::span<const PublicKey> root_keys,
                                                 uint64_t timestamp) const;
};

/// The files with one content. Each *object* has up to kGenerationsPerObject data generations, or one hash
/// page.
class MirrorContentFiles {
 public:
  /// `keys` is null for a public content.
  explicit MirrorContentFiles(const Manifest& content, std::shared_ptr<const GenerationKeys> keys = nullptr);

  /// `content_secret` is set for a restricted content; see derive_content_secret().
  MirrorContentFiles(const Manifest& content, const std::optional<Digest>& content_secret);

  [[nodiscard]] const ContentLayout& get_layout() const { return layout_; }

  /// Both are relative to the root of the mirror.
  [[nodiscard]] const std::string& get_directory() const { return directory_; }
  [[nodiscard]] std::string get_object_path(GenerationIndex index) const;

  /// Returns the generations of the object that has `index`.
  [[nodiscard]] GenerationRange get_object_range(GenerationIndex index) const;

  /// Returns where the generation starts in its object, and where it ends.
  [[nodiscard]] size_t get_start_offset(GenerationIndex index) const;
  [[nodiscard]] size_t get_end_offset(GenerationIndex index) const;

  /// Writes the stored form of a generation to its position in `object`. Requires any key of it.
  void store_generation(GenerationIndex index, ByteSpan bytes, Bytes& object) const;

  /// Reverses that. A damaged frame gives no bytes, and a missing key ErrorCode::kNotFound.
  Result<> decrypt_generation(GenerationIndex index, Bytes& stored_bytes) const;

 private:
  [[nodiscard]] size_t get_tag_size() const { return keys_ ? kFrameTagBytes : 0; }

  ContentLayout layout_;
  std::shared_ptr<const GenerationKeys> keys_;
  std::string directory_;
};

}  // namespace rankcast
