#include "content/sealed_key.hpp"

#include <openssl/err.h>

#include "base/openssl_check.hpp"
#include "base/serialization.hpp"
#include "content/key_handles.hpp"

namespace rankcast {
namespace {

KeyHandle import_exchange_key(decltype(&EVP_PKEY_new_raw_public_key) import_raw_key, ByteSpan bytes) {
  KeyHandle handle(import_raw_key(EVP_PKEY_X25519, nullptr, bytes.data(), bytes.size()));
  check_openssl_call(handle != nullptr);
  return handle;
}

std::optional<ReleaseKey> derive_wrapping_key(const ExchangeKey& own_key, const SealingKey& peer_key) {
  const std::optional<Digest> shared_secret = own_key.derive_shared_secret(peer_key);
  if (!shared_secret) return std::nullopt;
  return ReleaseKey{compute_hmac(*shared_secret, as_byte_span("rankcast sealed key"))};
}

}  // namespace

ExchangeKey::ExchangeKey(const Digest& private_key)
    : key_(import_exchange_key(EVP_PKEY_new_raw_private_key, private_key)) {
  size_t size_bytes = public_key_.bytes.size();
  check_openssl_call(EVP_PKEY_get_raw_public_key(key_.get(), public_key_.bytes.data(), &size_bytes) == 1);
}

std::optional<Digest> ExchangeKey::derive_shared_secret(const SealingKey& peer_key) const {
  const KeyHandle peer_handle = import_exchange_key(EVP_PKEY_new_raw_public_key, peer_key.bytes);
  const OpensslHandle<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(EVP_PKEY_CTX_new(key_.get(), nullptr));
  check_openssl_call(context && EVP_PKEY_derive_init(context.get()) == 1);
  Digest shared_secret{};
  size_t size_bytes = shared_secret.size();
  if (EVP_PKEY_derive_set_peer(context.get(), peer_handle.get()) != 1 ||
      EVP_PKEY_derive(context.get(), shared_secret.data(), &size_bytes) != 1) {
    ERR_clear_error();
    return std::nullopt;
  }
  return shared_secret;
}

SealingKey derive_sealing_key(const Digest& private_key) { return ExchangeKey(private_key).get_public_key(); }

std::optional<SealedKey> seal_release_key(const ReleaseKey& key, const SealingKey& recipient_key) {
  // The ephemeral key is as secret as the key that it protects, so it needs no random source.
  const ExchangeKey ephemeral_key(
      compute_hmac(compute_hmac(key.bytes, as_byte_span("rankcast ephemeral key")), recipient_key.bytes));
  const std::optional<ReleaseKey> wrapping_key = derive_wrapping_key(ephemeral_key, recipient_key);
  if (!wrapping_key) return std::nullopt;
  SealedKey sealed_key{};
  std::ranges::copy(ephemeral_key.get_public_key().bytes, sealed_key.begin());
  std::ranges::copy(encrypt_frame(*wrapping_key, key.bytes), sealed_key.begin() + kKeyBytes);
  return sealed_key;
}

std::optional<ReleaseKey> open_sealed_key(const SealedKey& sealed_key, const Digest& private_key) {
  ByteReader reader(sealed_key);
  const std::optional<ReleaseKey> wrapping_key =
      derive_wrapping_key(ExchangeKey(private_key), {reader.read_array<kKeyBytes>()});
  if (!wrapping_key) return std::nullopt;
  const std::optional<Bytes> plaintext = decrypt_frame(*wrapping_key, reader.read_remainder());
  if (!plaintext) return std::nullopt;
  return ReleaseKey{ByteReader(*plaintext).read_array<kDigestBytes>()};
}

}  // namespace rankcast
