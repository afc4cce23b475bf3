// Initializes the private copy of OpenSSL when the library loads. An application's own OpenSSL stays
// untouched.
#include <openssl/crypto.h>
#include <openssl/decoder.h>
#include <openssl/evp.h>

namespace rankcast {
namespace {

/// The first fetch of each operation type registers all its algorithms. OpenSSL never repeats that after a
/// failed allocation, so it must not happen in a call that the application makes while memory is exhausted.
[[gnu::constructor(102)]] void register_openssl_algorithms() {
  // The host's configuration names providers and engines of another copy of OpenSSL.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
  EVP_MD_free(EVP_MD_fetch(nullptr, "SHA256", nullptr));
  EVP_CIPHER_free(EVP_CIPHER_fetch(nullptr, "AES-256-CTR", nullptr));
  EVP_MAC_free(EVP_MAC_fetch(nullptr, "HMAC", nullptr));
  EVP_RAND_free(EVP_RAND_fetch(nullptr, "CTR-DRBG", nullptr));
  EVP_KEYMGMT_free(EVP_KEYMGMT_fetch(nullptr, "ED25519", nullptr));
  EVP_SIGNATURE_free(EVP_SIGNATURE_fetch(nullptr, "ED25519", nullptr));
  EVP_KEYEXCH_free(EVP_KEYEXCH_fetch(nullptr, "X25519", nullptr));
  OSSL_DECODER_free(OSSL_DECODER_fetch(nullptr, "ED25519", nullptr));
}

}  // namespace
}  // namespace rankcast
