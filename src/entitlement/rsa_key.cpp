#include "entitlement/rsa_key.hpp"

#include <openssl/err.h>

#include "base/openssl_check.hpp"
#include "content/key_handles.hpp"

namespace rankcast {
namespace {

constexpr size_t kRsaBits = 2048;

using RsaContext = OpensslHandle<EVP_PKEY_CTX, EVP_PKEY_CTX_free>;

RsaContext make_rsa_context(EVP_PKEY* key, decltype(&EVP_PKEY_sign_init) initialize_context) {
  RsaContext context(EVP_PKEY_CTX_new(key, nullptr));
  check_openssl_call(context && initialize_context(context.get()) == 1 &&
                     EVP_PKEY_CTX_set_signature_md(context.get(), EVP_sha256()) == 1);
  return context;
}

}  // namespace

RsaSigner::RsaSigner() : key_(KeyHandle(EVP_PKEY_Q_keygen(nullptr, nullptr, "RSA", kRsaBits))) {
  check_openssl_call(key_ != nullptr);
  const int size_bytes = i2d_PublicKey(key_.get(), nullptr);
  check_openssl_call(size_bytes > 0);
  public_key_.resize(size_bytes);
  uint8_t* output = public_key_.data();
  check_openssl_call(i2d_PublicKey(key_.get(), &output) == size_bytes);
}

Bytes RsaSigner::sign_message(ByteSpan message) const {
  const Digest digest = compute_sha256(message);
  Bytes signature(kRsaBits / 8);
  size_t size_bytes = signature.size();
  check_openssl_call(EVP_PKEY_sign(make_rsa_context(key_.get(), EVP_PKEY_sign_init).get(), signature.data(),
                                   &size_bytes, digest.data(), digest.size()) == 1);
  return signature;
}

RsaVerifier::RsaVerifier(ByteSpan public_key) {
  const uint8_t* input = public_key.data();
  const KeyHandle key(d2i_PublicKey(EVP_PKEY_RSA, nullptr, &input, static_cast<int>(public_key.size())));
  ERR_clear_error();
  if (key && EVP_PKEY_get_bits(key.get()) == kRsaBits)
    context_ = make_rsa_context(key.get(), EVP_PKEY_verify_init);
}

bool RsaVerifier::is_signature_valid(ByteSpan message, ByteSpan signature) {
  const Digest digest = compute_sha256(message);
  if (context_ &&
      EVP_PKEY_verify(context_.get(), signature.data(), signature.size(), digest.data(), digest.size()) == 1)
    return true;
  ERR_clear_error();
  return false;
}

}  // namespace rankcast
