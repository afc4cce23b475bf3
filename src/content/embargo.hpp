// The key that encrypts a release under embargo. See docs/releases.md.
#pragma once

#include <optional>

#include "content/keys.hpp"

namespace rankcast {

inline constexpr size_t kFrameTagBytes = 16;

struct ReleaseKey {
  Digest bytes{};
  bool operator==(const ReleaseKey&) const = default;
};

/// Returns a public value that reveals nothing about `source_digest`. `withdrawal_time` is the timestamp of
/// the name's last unpublish, or 0. Equal arguments give the same key, so an interrupted publish can resume.
Digest make_embargo_salt(const PrivateKey& private_key, const Digest& source_digest,
                         uint64_t withdrawal_time);
uint64_t get_salt_withdrawal_time(const Digest& salt);
ReleaseKey derive_release_key(const PrivateKey& private_key, std::string_view name, const Digest& salt);

/// Returns the public value by which a manifest identifies `key`.
Digest compute_key_digest(const ReleaseKey& key);

/// Encrypts deterministically: the result is a tag of kFrameTagBytes, which is a keyed hash of `plaintext`,
/// and `plaintext` in AES-256-CTR with the tag as its initial counter.
Bytes encrypt_frame(const ReleaseKey& key, ByteSpan plaintext);

/// Returns no value unless `frame` is a result of encrypt_frame() with `key`.
std::optional<Bytes> decrypt_frame(const ReleaseKey& key, ByteSpan frame);

}  // namespace rankcast
