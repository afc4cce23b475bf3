// Encrypts a release key for one origin, so that neither a router nor an observer on the path learns it.
#pragma once

#include "content/embargo.hpp"

namespace rankcast {

/// An X25519 public key. Any 32 random bytes are its private key.
struct SealingKey {
  std::array<uint8_t, kKeyBytes> bytes{};
  bool operator==(const SealingKey&) const = default;
};

inline constexpr size_t kSealedKeyBytes = kKeyBytes + kFrameTagBytes + kDigestBytes;

/// The sender's ephemeral public key, then the release key as a frame that their shared secret encrypts.
using SealedKey = std::array<uint8_t, kSealedKeyBytes>;

SealingKey derive_sealing_key(const Digest& private_key);

/// Returns no value if `recipient_key` is a point of low order.
std::optional<SealedKey> seal_release_key(const ReleaseKey& key, const SealingKey& recipient_key);

/// Returns no value unless `sealed_key` was made for the owner of `private_key`.
std::optional<ReleaseKey> open_sealed_key(const SealedKey& sealed_key, const Digest& private_key);

}  // namespace rankcast
