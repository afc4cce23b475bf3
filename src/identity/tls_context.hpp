// The TLS 1.3 configuration between nodes. Only the sources of this directory include it.
#pragma once

#include <openssl/ssl.h>

#include "identity/x509.hpp"

namespace rankcast {

using TlsContextHandle = OpensslHandle<SSL_CTX, SSL_CTX_free>;

/// Returns a context that requires a node certificate of `root` from the peer. The application data of each
/// connection must point to a std::optional<NodeCertificate>, which receives that certificate.
TlsContextHandle make_tls_context(X509& root, const Digest& secret_seed);

void set_tls_certificate(SSL_CTX& context, X509& certificate, const PrivateKey& private_key);

}  // namespace rankcast
