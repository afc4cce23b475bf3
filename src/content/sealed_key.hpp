// Encrypts a release key for one origin or console, so that neither a router nor an observer on the path
// learns it.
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

/// Imports an X25519 private key once, which halves the cost of each exchange. It is thread-safe.
class ExchangeKey {
 public:
  explicit ExchangeKey(const Digest& private_key);
  [[nodiscard]] const SealingKey& get_public_key() const { return public_key_; }

  /// Returns no value if `peer_key` is a point of low order.
  [[nodiscard]] std::optional<Digest> derive_shared_secret(const SealingKey& peer_key) const;

 private:
  std::shared_ptr<evp_pkey_st> key_;
  SealingKey public_key_;
};

SealingKey derive_sealing_key(const Digest& private_key);

/// Returns no value if `recipient_key` is a point of low order.
std::optional<SealedKey> seal_release_key(const ReleaseKey& key, const SealingKey& recipient_key);

/// Returns no value unless `sealed_key` was made for the owner of `private_key`.
std::optional<ReleaseKey> open_sealed_key(const SealedKey& sealed_key, const Digest& private_key);

}  // namespace rankcast
