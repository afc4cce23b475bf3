#include "base/digest.hpp"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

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

// Selecting the digest of a context is such a lookup too, and copying the context is not.
const EVP_MAC_CTX* get_hmac_template() {
  static const EVP_MAC_CTX* const kTemplate = [] {
    const std::unique_ptr<EVP_MAC, void (*)(EVP_MAC*)> algorithm(EVP_MAC_fetch(nullptr, "HMAC", nullptr),
                                                                 EVP_MAC_free);
    check_openssl_call(algorithm != nullptr);
    std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> context(EVP_MAC_CTX_new(algorithm.get()),
                                                                 EVP_MAC_CTX_free);
    std::array digest_name = std::to_array("SHA256");
    const std::array parameters{
        OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
        OSSL_PARAM_construct_end()};
    const Digest key{};  // OpenSSL copies only a context that has a key.
    check_openssl_call(context &&
                       EVP_MAC_init(context.get(), key.data(), key.size(), parameters.data()) == 1);
    return context.release();
  }();
  return kTemplate;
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

HmacContext::HmacContext() : context_(EVP_MAC_CTX_dup(get_hmac_template()), EVP_MAC_CTX_free) {
  check_openssl_call(context_ != nullptr);
}

Digest HmacContext::compute_digest(ByteSpan key, ByteSpan message) {
  Digest digest{};
  size_t size_bytes = 0;
  const uint8_t* key_bytes = key.empty() ? digest.data() : key.data();  // nullptr keeps the previous key.
  check_openssl_call(EVP_MAC_init(context_.get(), key_bytes, key.size(), nullptr) == 1 &&
                     EVP_MAC_update(context_.get(), message.data(), message.size()) == 1 &&
                     EVP_MAC_final(context_.get(), digest.data(), &size_bytes, digest.size()) == 1);
  return digest;
}

Digest compute_hmac(ByteSpan key, ByteSpan message) { return HmacContext().compute_digest(key, message); }

bool is_equal_constant_time(ByteSpan left, ByteSpan right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace rankcast
