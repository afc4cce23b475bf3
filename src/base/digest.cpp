#include "base/digest.hpp"

#include <openssl/crypto.h>
#include <openssl/decoder.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "base/openssl_check.hpp"

namespace rankcast {
namespace {

// An explicit fetch avoids a provider lookup, under a global lock, for each digest.
const EVP_MD* get_sha256_algorithm() {
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  return kAlgorithm;
}

/// Runs at load time. The priority precedes the constructors of the application's globals.
[[gnu::constructor(101)]] void initialize_openssl() {
  // OpenSSL's exit handler would run before the destructors of those globals, which can own a running fetch.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  // The first fetch of each operation type registers all its algorithms. OpenSSL never repeats that after a
  // failed allocation, so it must not happen in a call that the application makes while memory is exhausted.
  get_sha256_algorithm();
  EVP_CIPHER_free(EVP_CIPHER_fetch(nullptr, "AES-256-CTR", nullptr));
  EVP_MAC_free(EVP_MAC_fetch(nullptr, "HMAC", nullptr));
  EVP_RAND_free(EVP_RAND_fetch(nullptr, "CTR-DRBG", nullptr));
  EVP_KEYMGMT_free(EVP_KEYMGMT_fetch(nullptr, "ED25519", nullptr));
  EVP_SIGNATURE_free(EVP_SIGNATURE_fetch(nullptr, "ED25519", nullptr));
  EVP_KEYEXCH_free(EVP_KEYEXCH_fetch(nullptr, "X25519", nullptr));
  OSSL_DECODER_free(OSSL_DECODER_fetch(nullptr, "ED25519", nullptr));
}

}  // namespace

Sha256::Sha256() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  check_openssl_call(context_ && EVP_DigestInit_ex2(context_.get(), get_sha256_algorithm(), nullptr) == 1);
}

void Sha256::add_bytes(ByteSpan bytes) {
  check_openssl_call(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
}

Digest Sha256::finish_digest() {
  Digest digest{};
  check_openssl_call(EVP_DigestFinal_ex(context_.get(), digest.data(), nullptr) == 1);
  check_openssl_call(EVP_DigestInit_ex2(context_.get(), nullptr, nullptr) == 1);
  return digest;
}

Digest compute_sha256(ByteSpan bytes) {
  Sha256 hash;
  hash.add_bytes(bytes);
  return hash.finish_digest();
}

Digest compute_hmac(ByteSpan key, ByteSpan message) {
  Digest digest{};
  check_openssl_call(HMAC(get_sha256_algorithm(), key.data(), static_cast<int>(key.size()), message.data(),
                          message.size(), digest.data(), nullptr) != nullptr);
  return digest;
}

bool is_equal_constant_time(ByteSpan left, ByteSpan right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace rankcast
