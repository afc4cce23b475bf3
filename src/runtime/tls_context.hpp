// The TLS configuration of connections between clients and routers. TLS lets them cross middleboxes. As over
// UDP, a client does not authenticate its router, and relies on the signed manifest.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>

#include "base/result.hpp"

namespace rankcast {

/// Threads may share one.
using TlsContext = std::shared_ptr<SSL_CTX>;

TlsContext make_client_tls_context();

/// Generates a key and a self-signed certificate.
TlsContext make_server_tls_context();

/// `path` is a PEM file with a certificate chain and its unencrypted private key.
Result<TlsContext> load_server_tls_context(const std::filesystem::path& path);

}  // namespace rankcast
