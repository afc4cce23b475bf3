// RSA-2048 signatures with PKCS #1 v1.5 and SHA-256. A verification takes a sixth of the time of Ed25519.
#pragma once

#include <memory>

#include "base/bytes.hpp"

struct evp_pkey_st;
struct evp_pkey_ctx_st;

namespace rankcast {

/// It is thread-safe.
class RsaSigner {
 public:
  /// Generates a key, which takes about 0.1 s.
  RsaSigner();

  /// Returns an RSAPublicKey in DER.
  [[nodiscard]] const Bytes& get_public_key() const { return public_key_; }
  [[nodiscard]] Bytes sign_message(ByteSpan message) const;

 private:
  std::shared_ptr<evp_pkey_st> key_;
  Bytes public_key_;
};

class RsaVerifier {
 public:
  /// With a malformed `public_key`, or one of another size, no signature is valid.
  explicit RsaVerifier(ByteSpan public_key);
  bool is_signature_valid(ByteSpan message, ByteSpan signature);

 private:
  std::shared_ptr<evp_pkey_ctx_st> context_;
};

}  // namespace rankcast
