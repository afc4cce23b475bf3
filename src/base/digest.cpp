#include "base/digest.hpp"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "base/openssl_check.hpp"

namespace rankcast {
namespace {

/// OpenSSL's exit handler would run before the destructors of the application's globals, which can still own
/// a running fetch. The priority precedes their constructors.
[[gnu::constructor(101)]] void disable_openssl_exit_handler() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

// An explicit fetch avoids a provider lookup, under a global lock, for each digest.
const EVP_MD* get_sha256_algorithm() {
  // After an exception, the next call repeats the initialization.
  static const EVP_MD* const kAlgorithm = [] {
    const EVP_MD* algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
    check_openssl_call(algorithm != nullptr);
    return algorithm;
  }();
  return kAlgorithm;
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
