// Converts keys and PEM text to and from OpenSSL objects. Only sources that call OpenSSL include it.
#pragma once

#include <openssl/evp.h>

#include <functional>

#include "content/keys.hpp"

namespace rankcast {

template <auto kFree>
struct OpensslDeleter {
  void operator()(auto* object) const { kFree(object); }
};

template <class Object, auto kFree>
using OpensslHandle = std::unique_ptr<Object, OpensslDeleter<kFree>>;

using KeyHandle = OpensslHandle<EVP_PKEY, EVP_PKEY_free>;
using BufferHandle = OpensslHandle<BIO, BIO_free>;

KeyHandle import_key(const PrivateKey& key);
KeyHandle import_key(const PublicKey& key);

/// Fails unless `key` is an Ed25519 key.
Result<PublicKey> export_public_key(const EVP_PKEY* key);

/// Returns a buffer with a copy of `text`, without a byte order mark or surrounding whitespace.
BufferHandle open_pem_text(std::string_view text);

/// A passphrase callback for reading PEM. The default one would prompt on the terminal.
inline int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*user_data*/) {
  return -1;
}

/// Returns what `write_object` writes to a buffer.
std::string write_pem(const std::function<int(BIO*)>& write_object);

}  // namespace rankcast
